#include "broadcast/window_allocator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/limits.h"

namespace toruscast {

WindowAllocator::WindowAllocator(size_t sources, size_t least_bytes, size_t total_bytes)
    : shares_(sources, Share{least_bytes}),
      least_bytes_(least_bytes),
      total_bytes_(total_bytes),
      pool_bytes_(total_bytes - std::min(total_bytes, sources * least_bytes)) {}

bool WindowAllocator::note(size_t source, size_t decided_bytes) {
  shares_[source].recent_bytes += decided_bytes;
  if ((decided_bytes_ += decided_bytes) < least_bytes_ / 4) return false;
  const double kept = std::exp(-1.0 * std::exchange(decided_bytes_, 0) / total_bytes_);
  // A claim begins before a whole lane has been decided, or a storm would need a second loop to
  // earn it. It is capped, or a storm would leave next to nothing for a source that is merely busy.
  const auto claim = [this](const Share& share) {
    return std::clamp(share.recent_bytes - least_bytes_ / 2, 0.0, total_bytes_ / 4.0);
  };
  double claims = 1;  // so that it is never zero
  for (const Share& share : shares_) claims += claim(share);

  const bool one_was_short = std::exchange(one_is_short_, false);
  bool has_changed = false;
  for (Share& share : shares_) {
    const auto claimed = static_cast<size_t>(pool_bytes_ * claim(share) / claims);
    share.recent_bytes *= kept;
    const size_t due = std::min(least_bytes_ + claimed, kMaxLaneBytes);
    const size_t bytes = std::min(due, share.bytes + free_bytes_);
    // Each change costs frames, and narrowing a lane has its undecided copies sent again.
    const bool widens = bytes > share.bytes + std::min(share.bytes, pool_bytes_) / 8;
    const size_t extra_bytes = share.bytes - least_bytes_;
    const bool narrows = bytes - least_bytes_ < (one_was_short ? extra_bytes : extra_bytes * 2 / 3);
    one_is_short_ |= bytes < due * 2 / 3;
    if (!widens && !narrows) continue;
    free_bytes_ = free_bytes_ + std::exchange(share.bytes, bytes) - bytes;
    has_changed = true;
  }
  return has_changed;
}

}  // namespace toruscast
