// The part of back-pressure that takes the place of the declared rate while the cluster cannot take
// that rate. See "Overload" in docs/design/back-pressure.md.
#pragma once

#include <optional>

#include "rollcall/shared_rate.h"

namespace toruscast::rollcall {

// In an overloaded cluster the slowest few nodes must be waited for too, or they would lose
// messages. But they may be lying. So they may hold a controller only to half of what the others
// have taken of its stream.
//
// While they do, nothing shows what the others could take. So the floor stands for a while, and
// then rises until the cluster is full again or the overload has proved to be over.
class OverloadFloor {
 public:
  // Between two rounds, all but the slowest few nodes have taken so many of this controller's
  // bytes. `was_full` says that they could not have taken more.
  void note_round(Time now, Duration interval, uint64_t taken_bytes, bool was_full);
  void step(Time now, Duration passed);
  void charge(size_t bytes) { bucket_.charge(bytes); }

  // Whether the controller is above the floor, so that the slowest few may hold it back.
  bool is_exceeded() const { return is_in_force_ && !bucket_.has_tokens(); }
  Duration time_until_tokens() const {
    return is_in_force_ ? bucket_.time_until_tokens() : Duration();
  }

 private:
  double bytes_per_s_ = 0;  // that the cluster has lately taken
  std::optional<Time> overload_began_;
  Time rises_at_;  // from then on it doubles every second
  Time ends_at_;
  bool was_full_ = false;  // at the last round
  bool is_in_force_ = false;
  TokenBucket bucket_{0};
};

}  // namespace toruscast::rollcall
