#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace toruscast {

// Says when a node may take its next turn. Waking up and writing to six links costs far more than
// the bytes do, so a busy node takes one turn a millisecond, and frames gather meanwhile. On a
// machine that is short of cores it takes fewer, since more would only add to the wait for one. A
// quiet node has turns saved up, and passes an entry on at once.
class Pacer {
 public:
  explicit Pacer(std::optional<Duration> fixed_interval) : fixed_interval_(fixed_interval) {}

  // `frames` counts all that the links have brought so far. A turn without new ones is free, so
  // local clients never make a node rest.
  void begin_turn(Time now, uint64_t frames);
  Time next() const { return next_; }
  // How long a controller gathers messages for one seal.
  Duration seal_spacing() const;

  // Whether something urgent may break the rest once more.
  bool allow_interruption();
  // The rest has ended this much later than it was meant to.
  void note_lateness(Duration lateness);

 private:
  Duration interval() const;

  std::optional<Duration> fixed_interval_;
  uint64_t frames_ = 0;
  Time next_;  // the further it lies in the past, the more turns are saved up
  bool is_busy_ = false;
  Duration typical_lateness_{};
  int interruptions_ = 0;
};

}  // namespace toruscast
