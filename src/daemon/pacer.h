#pragma once

#include <algorithm>

#include "base/time.h"

namespace toruscast {

// Says when a node may next write to its links. A write costs far more than the bytes in it, so a
// busy node writes once an interval, and frames gather meanwhile. A quiet node has writes saved up,
// and never waits.
class Pacer {
 public:
  explicit Pacer(Duration interval) : interval_(interval) {}

  Time next() const { return spent_until_ - kSavedWrites * interval_; }
  void spend(Time now) { spent_until_ = std::max(spent_until_, now) + interval_; }

 private:
  static constexpr int kSavedWrites = 32;

  Duration interval_;
  Time spent_until_;
};

}  // namespace toruscast
