#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace toruscast {

// Says when a node may take its next turn. Waking up and writing to six links costs far more than
// the bytes do, so a busy node rests between turns, and frames gather meanwhile. Each hop waits
// half a rest, so it rests only as long as it must to keep to a quarter of a core, and at most 1
// ms. Where there are queues for cores or on the links it rests longer, since more turns and more
// packets would only add to them. A quiet node has turns saved up, and does not wait at all.
class Pacer {
 public:
  explicit Pacer(std::optional<Duration> fixed_interval) : fixed_interval_(fixed_interval) {}

  // Before a turn. Round trips spend `queueing` in queues, and `bytes` have been logged so far.
  void note_load(Time now, Duration queueing, uint64_t bytes);
  // A turn begins. `cpu_time` is all that the process has used so far.
  void begin_turn(Time now, Duration cpu_time);
  Time next() const { return last_turn_ - savings_; }
  // How long a controller gathers messages for one seal.
  Duration seal_spacing() const;

  // Whether something urgent may break the rest once more.
  bool allow_interruption();
  // The rest has ended this much later than it was meant to.
  void note_lateness(Duration lateness);

 private:
  std::optional<Duration> fixed_interval_;
  Duration interval_{};
  Duration for_queues_{};  // the least interval that the links' queues call for
  uint64_t bytes_ = 0;
  int64_t bytes_per_turn_ = 0;
  Duration time_per_turn_{};
  Duration cpu_time_{};
  Time last_turn_;
  Duration savings_{};  // negative while the node must rest
  Duration typical_lateness_{};
  int interruptions_ = 0;
};

}  // namespace toruscast
