#pragma once

#include <array>
#include <optional>

#include "broadcast/status.h"

namespace toruscast {

// When things last happened to one stream. It is for the operator, and steers nothing.
class StreamStats {
 public:
  void note_outvoted(Port port) { undated_.set(port.value); }

  // At each step. `is_owed` says that the entry at `next` is known to exist.
  void date(Time now, Index next, bool is_owed) {
    if (next_ && next != *next_) moved_at_ = now;
    if (next != next_ || !is_owed) owed_since_.reset();
    if (is_owed && !owed_since_) owed_since_ = now;
    next_ = next;
    for (size_t port = 0; undated_.any(); undated_.reset(port++)) {
      if (undated_[port]) outvoted_until_[port] = now + kLately;
    }
  }

  void fill_in(SourceStatus& status, Time now) const {
    if (moved_at_) status.idle_for = now - *moved_at_;
    if (owed_since_ && now - *owed_since_ >= kStuck) status.stuck_for = now - *owed_since_;
    for (size_t port = 0; port < kMaxLinks; ++port) {
      status.outvoted_lately[port] = now < outvoted_until_[port];
    }
  }

 private:
  static constexpr Duration kStuck = 2s;

  std::optional<Index> next_;
  std::optional<Time> moved_at_;
  std::optional<Time> owed_since_;
  std::bitset<kMaxLinks> undated_;
  std::array<Time, kMaxLinks> outvoted_until_{};
};

}  // namespace toruscast
