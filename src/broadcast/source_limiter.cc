#include "broadcast/source_limiter.h"

#include <algorithm>
#include <utility>

namespace toruscast {

SourceLimiter::SourceLimiter(SourceRate rate, double share, Duration burst)
    : share_(share), burst_(burst) {
  set_rate(rate);
}

void SourceLimiter::set_rate(SourceRate rate) {
  bytes_per_s_ = share_ * rate.bytes_per_s;
  entries_per_s_ = share_ * rate.entries_per_s;
  full_entries_per_s_ = share_ * rate.full_entries_per_s();
}

void SourceLimiter::charge(size_t bytes, Time now) {
  charge_bytes(bytes, now);
  const bool is_full = std::exchange(last_entry_bytes_, bytes) + bytes > kMaxDataBytes;
  add_debt(entries_paid_at_, 1 / (is_full ? full_entries_per_s_ : entries_per_s_),
           1 / entries_per_s_, now);
}

void SourceLimiter::charge_bytes(size_t bytes, Time now) {
  add_debt(bytes_paid_at_, bytes / bytes_per_s_, std::max(bytes, kMaxEntryBytes) / bytes_per_s_,
           now);
}

void SourceLimiter::add_debt(Time& paid_at, double cost_s, double largest_cost_s, Time now) const {
  const auto time_for = [](double seconds) { return std::chrono::ceil<Duration>(seconds * 1.0s); };
  // A small entry does not cancel the debt of a large one.
  // planted: no-cap-on-a-neighbours-debt
  const Time cap = std::max(paid_at, now + burst_ + time_for(largest_cost_s));
  paid_at = std::min(std::max(paid_at, now - burst_) + time_for(cost_s), cap);
}

}  // namespace toruscast
