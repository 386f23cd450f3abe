#pragma once

#include <algorithm>

#include "base/time.h"

namespace toruscast {

// One unit each `interval`, of which `burst` may be saved up.
class RateLimit {
 public:
  RateLimit() = default;
  RateLimit(Duration interval, int64_t burst)
      : interval_(interval), slack_(interval * (burst - 1)) {}
  static RateLimit per_second(int64_t units, int64_t burst) {
    return {Duration(1s) / units, burst};
  }

  Time available_at() const { return paid_until_ - slack_; }

  // May run into debt.
  void spend(int64_t units, Time now) {
    paid_until_ = std::max(paid_until_, now) + interval_ * units;
  }

  // Gives units back, but never more than the burst holds.
  void refund(int64_t units) { paid_until_ = std::max(paid_until_ - interval_ * units, Time()); }

  bool try_spend(Time now) {
    if (now < available_at()) return false;
    spend(1, now);
    return true;
  }

 private:
  Duration interval_{};
  Duration slack_{};
  Time paid_until_;
};

}  // namespace toruscast
