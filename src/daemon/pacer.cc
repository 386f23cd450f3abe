#include "daemon/pacer.h"

#include <algorithm>
#include <ctime>
#include <utility>
#include "base/knob.h"

namespace toruscast {
namespace {

constexpr int kSharesOfACore = 4;
// The limit on the interval is the first of these, plus a multiple of how long the node has lately
// had to wait for a core, up to the second.
constexpr Duration kUsualLimit = 1ms;
constexpr Duration kHighestLimit = 4ms;
constexpr int kLatenessFactor = 3;
constexpr Duration kMostSavings = 32ms;
// Turns differ in cost. The interval follows their mean, or the longest would make the tail.
constexpr int kSmoothing = 8;
constexpr int kLatenessSmoothing = 64;
// A client or a neighbour that is always urgent can cause this many short steps between two turns.
constexpr int kMostInterruptions = 8;

}  // namespace

void Pacer::begin_turn(Time now, Duration cpu_time) {
  const Duration earned = (cpu_time - std::exchange(cpu_time_, cpu_time)) * kSharesOfACore;
  const Duration limit =
      std::min(kHighestLimit, 1us * KNOB("LIMIT", 1000) + KNOB("LATE", 3) * typical_lateness_);
  interval_ =
      fixed_interval_.value_or(std::min(limit, interval_ + (earned - interval_) / kSmoothing));
  savings_ = std::clamp(savings_ + (now - std::exchange(last_turn_, now)) - interval_, -interval_,
                        kMostSavings);
  interruptions_ = 0;
}

bool Pacer::allow_interruption() { return interruptions_++ < kMostInterruptions; }

// Time that was lost is no saving, or a late turn would be followed by an early one.
void Pacer::note_lateness(Duration lateness) {
  savings_ -= lateness;
  typical_lateness_ += (std::min(lateness, kHighestLimit) - typical_lateness_) / kLatenessSmoothing;
}

Duration process_cpu_time() {
  timespec used{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return 1s * used.tv_sec + 1ns * used.tv_nsec;
}

}  // namespace toruscast
