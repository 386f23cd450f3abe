// Tells whether a node's streams are those that the cursor of `toruscast apply` was kept for.
#pragma once

#include "apply/cursor_file.h"
#include "base/time.h"
#include "wire/apply_frames.h"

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

 private:
  std::string socket_;
  std::map<Source, Time> short_since_;  // `ready`, and yet below the cursor or its anchor
};

// Whether the log holds an unbroken chain of entries around these seqs. They are then those that
// the successor of a revoked controller has left out, and no message is missing.
bool were_never_used(const std::string& socket, Source source, Seq first, Seq last);

}  // namespace toruscast::cli
