#include "assembly/pacer.h"

#include <algorithm>
#include <utility>

#include "base/trial.h"  // TRIAL

namespace toruscast {
namespace {

// Each hop waits half of this on average, so 25 hops take about half of the 25 ms that they may.
constexpr Duration kUsualInterval = 1ms;
// A client or a neighbour that is always urgent can cause this many short steps between two turns.
constexpr int kMostInterruptions = 8;

}  // namespace

Pacer::Pacer(std::optional<Duration> interval) : interval_(interval.value_or(kUsualInterval)) {}

void Pacer::begin_turn(Time now, uint64_t frames) {
  interruptions_ = 0;
  last_turn_ = now;
  if (std::exchange(frames_, frames) == frames) return;
  const Duration savings = TRIAL("SAVED", 8) * interval_;
  paid_until_ = std::clamp(paid_until_, now - savings, now) + interval_;
  next_ = std::max(paid_until_, now + 1us * TRIAL("GAP", 0));
}

void Pacer::note_decision() { next_ = std::max(next_, last_turn_ + 1us * TRIAL("AFTER", 0)); }

Duration Pacer::seal_spacing() const { return paid_until_ > last_turn_ ? 2 * interval_ : interval_ / 2; }

bool Pacer::allow_interruption() { return interruptions_++ < kMostInterruptions; }

}  // namespace toruscast
