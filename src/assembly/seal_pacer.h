#pragma once

#include <algorithm>

#include "base/time.h"

namespace toruscast {

// Says when a controller may begin its next seal. Every entry costs every node some work, so seals
// are limited on average. A message that comes while the controller is within that average is
// sealed at once, however soon it follows the one before. See journal/commit-round.md.
class SealPacer {
 public:
  Time next() const { return paid_until_ - kMostSavings; }
  // `spacing` is the least mean time between seals.
  void note_seal(Duration spacing, Time now) { paid_until_ = std::max(paid_until_, now) + spacing; }

 private:
  static constexpr Duration kMostSavings = 16ms;

  Time paid_until_;
};

}  // namespace toruscast
