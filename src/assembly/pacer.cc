#include "assembly/pacer.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <utility>

#include "base/trial.h"

namespace toruscast {
namespace {

constexpr int kLatenessSmoothing = 64;
constexpr Duration kMostSavings = 32ms;
constexpr int kMostInterruptions = 8;

Duration usual() { return 1us * TRIAL(P, 1500); }

double phase_of(const Shape& shape, NodeId node) {
  if (TRIAL(RAND, 0)) return std::random_device()() / 0x1p32;
  double phase = 0;
  for (size_t axis = 0; axis < shape.axes(); ++axis)
    phase += 1.0 * shape.coordinates(node)[axis] * (shape.side(axis) / 2) / shape.side(axis);
  return phase - std::floor(phase);
}

}  // namespace

Pacer::Pacer(const Shape& shape, NodeId self, std::optional<Duration> fixed_interval)
    : fixed_interval_(fixed_interval), diameter_(shape.diameter()), phase_(phase_of(shape, self)) {}

Duration Pacer::interval() const {
  if (fixed_interval_) return *fixed_interval_;
  Duration interval = usual();
  while (interval < TRIAL(LF, 6) * typical_lateness_ && 2 * interval <= 1us * TRIAL(MAX, 0)) interval *= 2;
  return interval;
}

void Pacer::begin_turn(Time now, WallTime wall_time, uint64_t frames) {
  interruptions_ = 0;
  const Duration each = interval();
  if (each == 0s) return;
  const bool has_frames = std::exchange(frames_, frames) != frames;
  entries_paid_until_ = std::min(std::max(entries_paid_until_, now - kMostSavings) +
                                     std::exchange(entries_, 0) * TRIAL(TPE, 4) * each, now + kMostSavings);
  is_busy_ = entries_paid_until_ > now;
  is_ticking_ = is_busy_ && !TRIAL(HYB, 0);
  if (has_frames) turns_paid_until_ = std::clamp(turns_paid_until_, now - kMostSavings, now) + each;
  if (is_ticking_ || (has_frames && (is_busy_ || turns_paid_until_ > now)))
    next_ = now + each - (wall_time.time_since_epoch() - duration_cast<Duration>(phase_ * each)) % each;
}

Duration Pacer::seal_spacing() const {
  if (TRIAL(SEAL, 0)) return 1us * TRIAL(SEAL, 0);
  return is_busy_ ? 2 * interval() : interval() / 3;
}

bool Pacer::is_deaf() const { return is_busy_ && TRIAL(DEAF, 0); }

bool Pacer::allow_interruption() { return !is_deaf() && interruptions_++ < kMostInterruptions; }

void Pacer::note_lateness(Duration lateness) {
  typical_lateness_ += (std::min(lateness, 2 * interval()) - typical_lateness_) / kLatenessSmoothing;
}

}  // namespace toruscast
