#pragma once

#include <array>
#include <optional>
#include <utility>

#include "broadcast/status.h"

namespace toruscast {

// When things last happened to one stream. It is for its status, and steers no delivery.
class StreamStats {
 public:
  void note_outvoted(Port port, Time now) { outvoted_until_[port.value] = now + kLately; }

  void note_progress(Time now) {
    moved_at_ = now;
    owed_since_.reset();
  }

  // At each review. `is_owed` says that the next entry is known to exist.
  void date(Time now, bool is_owed) {
    if (!is_owed) owed_since_.reset();
    if (is_owed && !owed_since_) owed_since_ = now;
  }

  // At each review, with 0 while the stream counts as caught up.
  void note_lag(Time now, uint64_t entries) {
    if (entries == 0) {
      older_lag_ = newer_lag_ = std::nullopt;
    } else if (!newer_lag_ || now >= newer_lag_->at + kTrendPeriod) {
      older_lag_ = std::exchange(newer_lag_, Lag{now, entries});
    }
  }

  // In entries, over the last one or two periods. It is 0 until the lag has lasted for one.
  double lag_growth_per_s(Time now, uint64_t entries) const {
    if (!older_lag_) return 0;
    return (1.0 * entries - older_lag_->entries) / ((now - older_lag_->at) / 1.0s);
  }

  bool has_moved_since(Time time) const { return moved_at_ >= time; }

  void fill_in(SourceStatus& status, Time now) const {
    if (moved_at_) status.idle_for = now - *moved_at_;
    if (owed_since_ && now - *owed_since_ >= kStuck) status.stuck_for = now - *owed_since_;
    for (size_t port = 0; port < kMaxLinks; ++port) {
      status.outvoted_lately[port] = now < outvoted_until_[port];
    }
  }

 private:
  static constexpr Duration kStuck = 2s;
  static constexpr Duration kTrendPeriod = 3s;

  struct Lag {
    Time at;
    uint64_t entries;
  };

  std::optional<Time> moved_at_;
  std::optional<Time> owed_since_;
  std::optional<Lag> older_lag_;
  std::optional<Lag> newer_lag_;
  std::array<Time, kMaxLinks> outvoted_until_{};
};

}  // namespace toruscast
