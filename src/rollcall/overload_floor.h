// The part of back-pressure that takes the place of the declared rate while the cluster cannot take
// that rate. See "Overload" in docs/design/back-pressure.md.
#pragma once

#include <optional>

#include "rollcall/shared_rate.h"

namespace toruscast::rollcall {

// In an overloaded cluster the slowest few nodes must be waited for too, or they would lose
// messages. But they may be lying. So they may hold the controllers only to half of what the others
// have taken. Like the declared rate, that floor is for all streams together, since their shares of
// a full cluster change from one second to the next.
//
// While the few hold the controllers back, nothing shows what the others could take. So the floor
// stands for a while, and then rises until the cluster is full again or the overload is over.
class OverloadFloor {
 public:
  struct Sample {
    Duration interval;     // between two rounds
    uint64_t taken_bytes;  // of all streams, by all but the slowest few nodes
    bool is_full;
    bool is_any_window_full;  // The floor comes into force only then.
  };

  void note_round(Time now, const Sample& sample);
  // The controller's last run ended in an overload, and what it had measured is lost.
  void resume(Time now);
  // Another controller has marked an entry as backlogged.
  void note_others_held(Time now) { others_held_at_ = now; }
  // The controller has been quiet, so its rounds could not show an overload. It takes the others'
  // word for one, and takes what they have lately sent for the capacity.
  void join_others(Time now);
  // `own_part` is as in SharedRate.
  void step(Time now, Duration passed, double own_part);
  void charge_own(size_t bytes) { floor_.charge_own(bytes); }
  void charge_other(size_t bytes) { floor_.charge_other(bytes); }

  bool is_in_force() const { return is_in_force_; }
  // Whether the streams are above the floor, so that the slowest few may hold this one back.
  bool is_exceeded() const { return is_in_force_ && !floor_.has_tokens(); }
  Duration time_until_tokens() const {
    return is_in_force_ ? floor_.time_until_tokens() : Duration();
  }

 private:
  // What the cluster has taken lately, and when it was last full.
  double recent_bytes_per_s_ = 0;
  double bytes_per_s_ = 0;
  Duration measured_for_{};  // how much time the latter is the mean of
  std::optional<Time> overload_began_;
  Time others_held_at_ = Time::min();
  Duration stand_{};
  Time rises_at_;          // from then on it doubles every second
  double rises_from_ = 0;  // bytes a second
  bool is_in_force_ = false;
  SharedRate floor_{0, 1};
};

}  // namespace toruscast::rollcall
