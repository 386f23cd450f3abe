// How much of the log one neighbour may have read on its behalf. See docs/design/work-budgets.md.
#pragma once

#include <utility>

#include "base/limits.h"
#include "base/rate_limit.h"

namespace toruscast {

// An entry counts when it is read, however little of it is then sent. There are two limits: a large
// allowance, which lets a neighbour catch up once or twice, and a share of each step, which keeps
// the others from waiting while it does. Decided entries add to both, so that live traffic waits
// for neither.
class ReadBudget {
 public:
  ReadBudget(uint64_t allowance_bytes, Time now)
      : allowance_(RateLimit::per_second(kReplayBytesPerS, allowance_bytes)),
        renewed_at_(now - kReadShareInterval) {}

  Time available_at() const {
    return std::max(allowance_.available_at(), share_ > 0 ? renewed_at_ : renewed_at_ + kReadWait);
  }

  void spend(size_t entry_bytes) {
    allowance_.spend(entry_bytes + kCostPerEntryBytes, renewed_at_);
    share_ -= static_cast<int64_t>(entry_bytes + kCostPerReadBytes);
  }

  void earn(size_t entry_bytes, size_t times) {
    allowance_.refund(times * (entry_bytes + kCostPerEntryBytes));
    share_ += times > 0 ? static_cast<int64_t>(entry_bytes + kCostPerReadBytes) : 0;
  }

  // Before each step. The share comes back with time and not with steps, since a neighbour can
  // cause steps.
  void renew(Time now) {
    constexpr auto kShare = static_cast<int64_t>(kReadShareBytes);
    const Duration passed = std::min(now - std::exchange(renewed_at_, now), 2 * kReadShareInterval);
    share_ = std::min(kShare, share_ + kShare * passed / kReadShareInterval);
  }

 private:
  RateLimit allowance_;
  int64_t share_ = 0;
  Time renewed_at_;
};

}  // namespace toruscast
