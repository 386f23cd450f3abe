#include "broadcast/window_allocator.h"

#include <algorithm>
#include <utility>

#include "base/limits.h"

namespace toruscast {
namespace {

// Several round trips, staging included. A lane that lasts less may be holding its source back.
constexpr Duration kQuickLap = 100ms;
// Crowded time still counts, or a compromised controller could stall its stream and keep its share.
constexpr int kCrowdedSlowdown = 8;
// Narrowing a lane has its copies sent again, so it is done only for a much busier source.
constexpr int kMuchSlower = 4;
// A lane that is too narrow takes a round trip for a lap, whatever the source would send. So the
// start of a storm waits one round trip for each step, and the steps must be large.
constexpr int64_t kLeastGrowth = 2;
constexpr int64_t kMostGrowth = 8;

}  // namespace

WindowAllocator::WindowAllocator(size_t sources, size_t least_bytes, size_t total_bytes, Time now)
    : shares_(sources, Share{.bytes = least_bytes, .noted_at = now}),
      least_bytes_(least_bytes),
      spare_bytes_(total_bytes - std::min(total_bytes, sources * least_bytes)) {}

Duration WindowAllocator::Share::present_lap(Time now) const {
  return lap_when_noted + (now - noted_at) / (is_crowded ? kCrowdedSlowdown : 1);
}

std::vector<size_t> WindowAllocator::note(size_t source, Usage usage, Duration across, Time now) {
  Share& share = shares_[source];
  share.lap_when_noted = share.present_lap(now);
  share.noted_at = now;
  share.is_crowded = usage.is_crowded;
  if (usage.decided_bytes - share.lap_began_bytes < share.bytes) return {};
  const Duration lap = share.last_lap = std::exchange(share.lap_when_noted, {});
  share.lap_began_bytes = usage.decided_bytes;
  if (lap >= std::max(kQuickLap, across)) return {};

  const size_t growth = std::clamp(kQuickLap / (lap + 1us), kLeastGrowth, kMostGrowth);
  const size_t wanted = std::min(growth * share.bytes, kMaxLaneBytes) - share.bytes;
  std::vector<size_t> givers;
  while (spare_bytes_ < wanted) {
    const std::optional<size_t> giver = find_giver(lap, share.bytes, now);
    if (!giver || std::ranges::count(givers, *giver) > 0) break;
    givers.push_back(*giver);
    Share& from = shares_[*giver];
    const size_t given = from.bytes - std::max(least_bytes_, from.bytes / 2);
    from.bytes -= given;
    from.last_lap /= 2;
    spare_bytes_ += given;
  }
  const size_t taken = std::min(wanted, spare_bytes_);
  spare_bytes_ -= taken;
  share.bytes += taken;
  return givers;
}

// The slowest of those that can halve their lanes. A source that would then be short itself gives
// only down to twice the taker's present width, or a storm would take all from a source that is
// merely busy. Judged by the width that it wants, the quickest taker would get nothing.
std::optional<size_t> WindowAllocator::find_giver(Duration taker_lap, size_t taker_bytes,
                                                  Time now) const {
  std::optional<size_t> found;
  Duration slower_than = kMuchSlower * taker_lap;
  for (size_t source = 0; source < shares_.size(); ++source) {
    const Share& share = shares_[source];
    const Duration lap = std::max(share.last_lap, share.present_lap(now));
    const bool can_give = lap / 2 >= kQuickLap || share.bytes / 2 >= 2 * taker_bytes;
    if (share.bytes > least_bytes_ && can_give && lap > slower_than) {
      found = source;
      slower_than = lap;
    }
  }
  return found;
}

}  // namespace toruscast
