// Tells whether a node's streams are those that the cursor of `toruscast apply` was kept for.
#pragma once

#include "apply/cursor_file.h"
#include "base/time.h"
#include "wire/client_frames.h"

namespace toruscast::cli {

// A stream begins anew if all its disks are emptied, and an old cursor would then pass over its
// first messages. One check holds for as long as one daemon runs.
class StreamCheck {
 public:
  enum Verdict {
    kSame,
    kNotYet,    // the node has yet to fetch the cursor's anchor
    kGap,       // the log lacks the anchor, and also messages after the cursor
    kUnproven,  // the log lacks the anchor but no message
    kDiffers,
  };

  explicit StreamCheck(std::string socket) : socket_(std::move(socket)) {}

  // Throws if the node does not answer.
  Verdict check(const StreamDescription& stream, const Place& place);
  // Whether all the seqs of the gap are certain to have been left out, by a forced start or by the
  // successor of a revoked controller. It throws likewise.
  bool lacks_no_message(const reply::Gap& gap, const Place& place) const;

 private:
  std::string socket_;
  std::map<Source, Time> short_since_;  // `ready`, and yet below the cursor or its anchor
};

}  // namespace toruscast::cli
