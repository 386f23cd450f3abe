#include "rollcall/delivery_latency.h"

#include <algorithm>

namespace toruscast::rollcall {
namespace {

constexpr size_t kMaxMarks = 1024;
// The time has 24 bits of these, so it wraps after 28 minutes.
constexpr Duration kTick = 100us;
constexpr uint32_t kTickMask = (1U << 24) - 1;
// A time up to this long before the admission comes from a slow clock, and counts as no latency.
constexpr uint32_t kMaxSkewTicks = 8min / kTick;

uint32_t ticks_of(uint64_t unix_ns) { return unix_ns / (kTick / 1ns) & kTickMask; }

}  // namespace

void AdmissionTimes::add_mark(Seq seq, uint64_t unix_ns) {
  marks_.emplace_back(seq, unix_ns);
  if (marks_.size() > kMaxMarks) marks_.pop_front();
}

uint64_t AdmissionTimes::unix_ns(Seq seq) const {
  const auto later = std::ranges::upper_bound(marks_, std::pair(seq, UINT64_MAX));
  return later == marks_.begin() ? 0 : std::prev(later)->second;
}

void add_delivery_time(Report& report, uint64_t unix_ns) {
  report.troubles |= Report::kHasTime;
  report.held = ticks_of(unix_ns) << 8 | std::min<uint32_t>(report.held, UINT8_MAX);
}

std::optional<Duration> believe_latency(std::span<const Report> versions, size_t enough,
                                        const std::function<uint64_t(Seq)>& admitted_unix_ns) {
  std::vector<uint32_t> claims;
  for (const Report& version : versions) {
    const uint64_t admitted = version.has_time() ? admitted_unix_ns(version.delivered) : 0;
    if (admitted == 0) continue;
    const uint32_t ticks = ((version.held >> 8) - ticks_of(admitted)) & kTickMask;
    claims.push_back(ticks > kTickMask - kMaxSkewTicks ? 0 : ticks);
  }
  if (claims.size() < enough) return std::nullopt;
  std::ranges::sort(claims, std::greater());
  return claims[enough - 1] * kTick;
}

}  // namespace toruscast::rollcall
