#include "assembly/pacer.h"

#include <algorithm>
#include <utility>

namespace toruscast {
namespace {

// Each hop waits half of this on average, so 25 hops take about half of the 25 ms that they may.
constexpr Duration kUsualInterval = 1ms;
// The interval is at least this multiple of how long the node has lately had to wait for a core.
// A machine with cores to spare wakes up to 150 microseconds late, which must not count.
constexpr int kLatenessFactor = 6;
constexpr int kLatenessSmoothing = 64;
constexpr Duration kLongestInterval = 3ms;
// A stretch must have room for all that a storm brings in this time.
constexpr Duration kLongestSealSpacing = 3ms;
// A lone entry takes about six turns, so this lets a few of them pass without a rest.
constexpr Duration kMostSavings = 32ms;
// A client or a neighbour that is always urgent can cause this many short steps between two turns.
constexpr int kMostInterruptions = 8;

}  // namespace

Duration Pacer::interval() const {
  return fixed_interval_.value_or(
      std::clamp(kLatenessFactor * typical_lateness_, kUsualInterval, kLongestInterval));
}

void Pacer::begin_turn(Time now, uint64_t frames) {
  interruptions_ = 0;
  if (std::exchange(frames_, frames) == frames) return;
  next_ = std::clamp(next_, now - kMostSavings, now) + interval();
  is_busy_ = next_ > now - kMostSavings / 2;
}

Duration Pacer::seal_spacing() const {
  return std::min(is_busy_ ? 2 * interval() : interval() / 2, kLongestSealSpacing);
}

bool Pacer::allow_interruption() { return interruptions_++ < kMostInterruptions; }

// Time that was lost is no saving, or a late turn would be followed by an early one.
void Pacer::note_lateness(Duration lateness) {
  next_ += lateness;
  typical_lateness_ +=
      (std::min(lateness, kLongestInterval) - typical_lateness_) / kLatenessSmoothing;
}

}  // namespace toruscast
