#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace toruscast {

// Says when a controller may begin its next seal. Every entry costs every node some work, so seals
// are limited on average. A message that comes while the controller is within that average is
// sealed at once, however soon it follows the one before. See journal/commit-round.md.
//
// Where turns are long, seals are rare, and go where they save the most waiting: each message that
// waits makes the spacing pass sooner. A controller with four times the messages then seals about
// twice as often. See journal/where-an-order-waits.md.
//
// A publisher that waits for its only answer gains nothing from gathering, so its seal is hurried.
// Hurried seals have an allowance of their own, and many such publishers at most double the seals.
// See journal/dense-entries.md.
class SealPacer {
 public:
  struct Spacing {
    Duration least{};      // the mean time between seals is never less
    Duration gathering{};  // this comes on top, less what the waiting messages take off
  };

  Time next(bool is_hurried = false) const {
    return (is_hurried ? std::min(paid_until_, hurried_paid_until_) : paid_until_) - kMostSavings;
  }
  // So many messages are waiting for a seal. Those that have come since the last call count from
  // now on.
  void note_waiting(size_t messages, Time now) {
    const Duration waited = std::min(now - std::exchange(noted_at_, now), gathering_left_) *
                            static_cast<int64_t>(std::exchange(waiting_, messages));
    const Duration relief = std::min(waited / kMessagesToDoubleThePace, gathering_left_);
    gathering_left_ -= relief;
    paid_until_ -= relief;
  }
  void note_seal(Spacing spacing, Time now) {
    const bool is_hurried = now < next();
    Time& paid_until = is_hurried ? hurried_paid_until_ : paid_until_;
    // Hurried seals have few messages, which would take little off.
    paid_until = std::max(paid_until, now) + spacing.least + spacing.gathering / (1 + is_hurried);
    if (!is_hurried) gathering_left_ = spacing.gathering;
    waiting_ = 0;
  }

 private:
  static constexpr Duration kMostSavings = 16ms;
  static constexpr int kMessagesToDoubleThePace = 2;

  Time paid_until_;
  Time hurried_paid_until_;
  Duration gathering_left_{};
  size_t waiting_ = 0;
  Time noted_at_;
};

}  // namespace toruscast
