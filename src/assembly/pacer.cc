#include "assembly/pacer.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace toruscast {
namespace {

constexpr int kSharesOfACore = 4;
// The limit on the interval is the first of these, plus a multiple of how long the node has lately
// had to wait for a core, up to the second.
constexpr Duration kUsualLimit = 1ms;
constexpr Duration kHighestLimit = 4ms;
constexpr int kLatenessFactor = 3;
// A link or a subscriber takes only a few times this much in one turn.
constexpr int64_t kMostBytesPerRest = 128 * KiB;
// A stretch must have room for all that a storm brings in this time.
constexpr Duration kUsualSealSpacing = 3ms;
constexpr Duration kMostSavings = 32ms;
// Turns differ in cost. The interval follows their mean, or the longest would make the tail.
constexpr int kSmoothing = 8;
constexpr int kLatenessSmoothing = 64;
// A client or a neighbour that is always urgent can cause this many short steps between two turns.
constexpr int kMostInterruptions = 8;

}  // namespace

// Rests are part of the queueing themselves, so only a fraction of it may become a rest. A storm
// leaves the rests short however it queues.
void Pacer::note_load(Time now, Duration queueing, uint64_t bytes) {
  const auto added = static_cast<int64_t>(bytes - std::min(bytes, bytes_));
  bytes_ = bytes;
  bytes_per_turn_ += (added - bytes_per_turn_) / kSmoothing;
  time_per_turn_ += (std::min<Duration>(now - last_turn_, 1s) - time_per_turn_) / kSmoothing;
  const Duration for_bytes = time_per_turn_ * kMostBytesPerRest / (bytes_per_turn_ + 1);
  for_queues_ = std::min({queueing * 3 / 5, for_bytes, kHighestLimit});
}

void Pacer::begin_turn(Time now, Duration cpu_time) {
  const Duration earned = (cpu_time - std::exchange(cpu_time_, cpu_time)) * kSharesOfACore;
  const Duration limit = std::min(kHighestLimit, kUsualLimit + kLatenessFactor * typical_lateness_);
  const Duration for_cpu = std::min(limit, interval_ + (earned - interval_) / kSmoothing);
  interval_ = fixed_interval_.value_or(std::max(for_cpu, for_queues_));
  savings_ = std::clamp(savings_ + (now - std::exchange(last_turn_, now)) - interval_, -interval_,
                        kMostSavings);
  interruptions_ = 0;
}

Duration Pacer::seal_spacing() const {
  return std::min(2 * interval_, std::max(kUsualSealSpacing, 2 * for_queues_));
}

bool Pacer::allow_interruption() { return interruptions_++ < kMostInterruptions; }

// Time that was lost is no saving, or a late turn would be followed by an early one.
void Pacer::note_lateness(Duration lateness) {
  savings_ -= lateness;
  typical_lateness_ += (std::min(lateness, kHighestLimit) - typical_lateness_) / kLatenessSmoothing;
}

}  // namespace toruscast
