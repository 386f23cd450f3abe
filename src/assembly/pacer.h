#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace toruscast {

// Says when a node may take its next turn. Waking up and writing to six links costs far more than
// the bytes do, so a busy node rests between turns, and frames gather meanwhile. It is a token
// bucket with a fixed rate: a quiet node has turns saved up, and passes an entry on at once.
class Pacer {
 public:
  explicit Pacer(std::optional<Duration> interval);

  // `frames` counts all that the links have brought so far. A turn without new ones is free, so
  // local clients never make a node rest.
  void begin_turn(Time now, uint64_t frames);
  // This turn has decided an entry.
  void note_decision();
  void note_load(Time, Duration, uint64_t) {}  // TRIAL
  void begin_turn(Time, Duration) {}  // TRIAL
  Time next() const { return next_; }
  // How long a controller gathers messages for one seal.
  Duration seal_spacing() const;

  // Whether something urgent may break the rest once more.
  bool allow_interruption();

 private:
  Duration interval_;
  uint64_t frames_ = 0;
  Time last_turn_;
  Time paid_until_;  // the turns so far would have lasted until then, at one for each interval
  Time next_;
  int interruptions_ = 0;
};

}  // namespace toruscast
