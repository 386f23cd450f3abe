#pragma once

#include <algorithm>

#include "base/time.h"

namespace toruscast {

// How much work a neighbour may still cause. Real traffic earns more than it costs, so only a
// neighbour that has the same work done over and over is ever held to the refill. A plain
// RateLimit cannot earn.
class TokenBucket {
 public:
  TokenBucket() = default;
  TokenBucket(double most, double refill_per_s, Time now)
      : most_(most), refill_per_s_(refill_per_s), left_(most), refilled_at_(now) {}

  bool has_some(Time now) {
    if (left_ > 0) return true;
    earn(refill_per_s_ * std::chrono::duration<double>(now - refilled_at_).count());
    refilled_at_ = now;
    return left_ > 0;
  }
  // May run into debt.
  void spend(double cost) { left_ -= cost; }
  void earn(double amount) { left_ = std::min(most_, left_ + amount); }

 private:
  double most_ = 0;
  double refill_per_s_ = 0;
  double left_ = 0;
  Time refilled_at_;
};

}  // namespace toruscast
