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
  enum class Load {
    kLight,
    kBusy,  // more than a few nodes lag, so they have taken all that they could
    kFull,  // that is so of the cluster as a whole
  };

  // Between two rounds, all but the slowest few have taken so many of this controller's bytes.
  void note_round(Time now, Duration interval, uint64_t taken_bytes, Load load);
  void step(Time now, Duration passed);
  void charge(size_t bytes) { bucket_.charge(bytes); }

  // Whether the controller is above the floor, so that the slowest few may hold it back.
  bool is_exceeded() const { return is_in_force_ && !bucket_.has_tokens(); }
  Duration time_until_tokens() const {
    return is_in_force_ ? bucket_.time_until_tokens() : Duration();
  }

 private:
  // What the cluster has taken in the last second, before the overload, and when it was last full.
  double recent_bytes_per_s_ = 0;
  double earlier_bytes_per_s_ = 0;
  double bytes_per_s_ = 0;
  std::optional<Time> overload_began_;
  Duration stand_{};
  Time rises_at_;  // from then on it doubles every second
  bool is_in_force_ = false;
  TokenBucket bucket_{0};
};

}  // namespace toruscast::rollcall
