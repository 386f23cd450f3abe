// Tells which orders may be an attacker's: those after a revocation's good seq, up to its fence.
#pragma once

#include <map>

#include "base/time.h"
#include "wire/apply_frames.h"
#include "wire/prerequisites.h"

namespace toruscast::cli {

class RevocationCheck {
 public:
  explicit RevocationCheck(std::string socket) : socket_(std::move(socket)) {}

  // Call it before orders start. It asks the node, unless it has just done so, and throws if the
  // node does not answer.
  void refresh();
  bool withholds(MessageName order) const;

 private:
  // No logged message from `first_seq` on is from before that fence.
  struct Successor {
    Index fence;
    Seq first_seq;
  };

  std::string socket_;
  Time stale_at_;
  std::vector<WithheldValues> ranges_;
  std::map<Source, Successor> successors_;
};

}  // namespace toruscast::cli
