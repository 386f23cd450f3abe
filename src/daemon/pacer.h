#pragma once

#include <optional>

#include "base/time.h"

namespace toruscast {

// Says when a node may take its next turn. Waking up and writing to six links costs far more than
// the bytes do, so a busy node rests between turns, and frames gather meanwhile. Each hop waits
// half a rest, so it rests only as long as it must to keep to a quarter of a core, and never more
// than 2 ms. A quiet node has turns saved up, and does not wait at all.
class Pacer {
 public:
  explicit Pacer(std::optional<Duration> fixed_interval) : fixed_interval_(fixed_interval) {}

  // A turn begins. `cpu_time` is all that the process has used so far.
  void spend(Time now, Duration cpu_time);

  Time next() const;
  // A turn taken this early makes the one after it later.
  Time earliest() const { return next() - interval_ / 2; }

 private:
  std::optional<Duration> fixed_interval_;
  Duration interval_{};
  Duration cpu_time_{};
  Time spent_until_;
};

Duration process_cpu_time();

}  // namespace toruscast
