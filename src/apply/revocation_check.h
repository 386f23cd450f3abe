// Tells which orders may be an attacker's: those after a revocation's good seq, up to its fence.
#pragma once

#include "apply/cursor_file.h"
#include "base/time.h"
#include "wire/apply_frames.h"
#include "wire/prerequisites.h"

namespace toruscast::cli {

// How far a source's latest revocation has come.
struct RevocationStep {
  Index fence;  // 0 if it has none
  bool awaits_fence = false;

  bool operator==(const RevocationStep&) const = default;
};
RevocationStep revocation_step(const reply::Streams& description, Source source);

class RevocationCheck {
 public:
  RevocationCheck(std::string socket, CursorFile& cursor)
      : socket_(std::move(socket)), cursor_(cursor) {}

  // Call it while orders wait, and before they start. It asks the node, unless it has just done so,
  // and throws if the node does not answer.
  void refresh();
  // The node has answered about state, perhaps under a revocation. The next refresh() must ask.
  void outdate() { stale_at_ = {}; }
  // Whether to refresh it even if no order is about to start.
  bool is_old() const;
  // It rises whenever the node's answer shows another step of any revocation.
  uint64_t changes() const { return changes_; }
  bool withholds(MessageName order) const;
  RevocationStep step(Source source) const { return revocation_step(description_, source); }

 private:
  std::string socket_;
  CursorFile& cursor_;
  Time stale_at_;
  Time answered_at_;
  Duration last_wait_{};
  uint64_t changes_ = 0;
  reply::Streams description_;
};

}  // namespace toruscast::cli
