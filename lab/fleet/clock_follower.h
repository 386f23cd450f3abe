// Keeps a run's clock with another machine's, from timed round trips. Pure arithmetic.
#pragma once

#include <algorithm>
#include <optional>

#include "lab/scenario/clock.h"

namespace toruscast::lab {

// The other clock was read at some moment of the round trip, so each trip bounds where its zero
// lies on ours, and the shortest trip bounds it best.
class ClockFollower {
 public:
  // Returns whether zero() has a new value.
  bool observe(Time asked, RunTime its_time, Time answered) {
    if (answered - asked < window_.slack * 2) {
      window_.slack = (answered - asked) / 2;
      window_.zero = asked + window_.slack - its_time;
    }
    if (!window_began_) window_began_ = answered;
    if (answered - *window_began_ < (zero_ ? kWindow : kFirstWindow)) return false;
    settle(std::exchange(window_, {}));
    window_began_ = answered;
    return true;
  }

  std::optional<Time> zero() const { return zero_; }
  // How wrong zero() can have been: when it was set best, and at its worst.
  Duration least_error() const { return least_error_; }
  Duration worst_error() const { return worst_error_; }

 private:
  static constexpr Duration kFirstWindow = 500ms;
  static constexpr Duration kWindow = 2s;

  struct Reading {
    Time zero;
    Duration slack = 1h;
  };

  // Queues lengthen one way more than the other. So a slow trip moves the clock only as far as it
  // proves it wrong.
  void settle(Reading best) {
    const Time was = zero_.value_or(best.zero);
    least_error_ = std::min(least_error_, best.slack);
    worst_error_ = std::max(worst_error_, std::chrono::abs(was - best.zero) + best.slack);
    const bool quick = best.slack <= 2 * least_error_;
    zero_ = quick ? best.zero : std::clamp(was, best.zero - best.slack, best.zero + best.slack);
  }

  Reading window_;
  std::optional<Time> window_began_;
  std::optional<Time> zero_;
  Duration least_error_ = 1h;
  Duration worst_error_{};
};

}  // namespace toruscast::lab
