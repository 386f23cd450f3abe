#pragma once

#include <algorithm>

#include "base/time.h"

namespace toruscast {

// Says when a node may take its next turn. Waking up and writing to six links costs far more than
// the bytes do, so a busy node takes one turn an interval, and frames gather meanwhile. A quiet
// node has turns saved up, and never waits.
class Pacer {
 public:
  explicit Pacer(Duration interval) : interval_(interval) {}

  Time next() const { return spent_until_ - kSavedTurns * interval_; }
  // A turn taken this early makes the one after it later.
  Time earliest() const { return next() - interval_ / 2; }
  void spend(Time now) { spent_until_ = std::max(spent_until_, now) + interval_; }

 private:
  static constexpr int kSavedTurns = 32;

  Duration interval_;
  Time spent_until_;
};

}  // namespace toruscast
