#include "broadcast/source_limiter.h"

#include <algorithm>

namespace toruscast {

SourceLimiter::SourceLimiter(SourceRate rate, double share, Duration burst)
    : bytes_per_s_(share * rate.bytes_per_s),
      entries_per_s_(share * rate.entries_per_s),
      burst_(burst) {}

void SourceLimiter::charge(size_t bytes, Time now, size_t entries) {
  const auto add = [&](Time& paid_at, double cost, double largest_cost, double per_s) {
    const auto time_for = [&](double amount) {
      return std::chrono::ceil<Duration>(amount / per_s * 1.0s);
    };
    paid_at = std::min(std::max(paid_at, now - burst_) + time_for(cost),
                       now + burst_ + time_for(largest_cost));
  };
  add(bytes_paid_at_, bytes, kMaxEntryBytes, bytes_per_s_);
  add(entries_paid_at_, entries, 1, entries_per_s_);
}

}  // namespace toruscast
