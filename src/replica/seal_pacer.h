#pragma once

#include <algorithm>

#include "base/time.h"

namespace toruscast {

// Says when a controller may begin its next seal. Every entry costs every node some work, so seals
// are limited on average. A message that comes while the controller is within that average is
// sealed at once, however soon it follows the one before. See journal/commit-round.md.
//
// A publisher that waits for its only answer gains nothing from gathering, so its seal is hurried.
// Hurried seals have an allowance of their own, and many such publishers at most double the seals.
// See journal/dense-entries.md.
class SealPacer {
 public:
  Time next(bool is_hurried = false) const {
    return (is_hurried ? std::min(paid_until_, hurried_paid_until_) : paid_until_) - kMostSavings;
  }
  // `spacing` is the least mean time between seals.
  void note_seal(Duration spacing, Time now) {
    Time& paid_until = now < next() ? hurried_paid_until_ : paid_until_;
    paid_until = std::max(paid_until, now) + spacing;
  }

 private:
  static constexpr Duration kMostSavings = 16ms;

  Time paid_until_;
  Time hurried_paid_until_;
};

}  // namespace toruscast
