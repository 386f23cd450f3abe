// The token buckets of back-pressure. See docs/design/back-pressure.md.
#pragma once

#include <algorithm>
#include <limits>

#include "base/bytes.h"
#include "base/time.h"

namespace toruscast::rollcall {

// Saves up at most one second of its rate. It starts full.
class TokenBucket {
 public:
  explicit TokenBucket(double bytes_per_s) : bytes_per_s_(bytes_per_s), bytes_(bytes_per_s) {}

  void set_rate(double bytes_per_s) { bytes_per_s_ = bytes_per_s; }
  // From the next refill on, it saves up no more than this either.
  void limit_burst(double bytes) { most_bytes_ = bytes; }
  void refill(Duration passed) {
    bytes_ = std::min({most_bytes_, bytes_per_s_, bytes_ + bytes_per_s_ * double(passed / 1.0s)});
  }
  void drain() { bytes_ = std::min(bytes_, 0.0); }
  // The debt is at most this one charge, so a quiet sender does not pay for an earlier storm.
  void charge(size_t bytes) { bytes_ = std::max(bytes_, 0.0) - double(bytes); }
  // The debt adds up to one second, for senders that hear of each other's bytes only later.
  void charge_with_debt(size_t bytes) { bytes_ = std::max(bytes_, -bytes_per_s_) - double(bytes); }

  double tokens() const { return bytes_; }
  bool has_tokens() const { return bytes_ > 0; }
  Duration time_until_tokens() const {
    return std::chrono::ceil<Duration>(std::max(0.0, 1 - bytes_) / bytes_per_s_ * 1.0s);
  }

 private:
  double bytes_per_s_;
  double bytes_;
  double most_bytes_ = std::numeric_limits<double>::max();
};

// A rate for all controllers together, as one of them sees it. They need not talk to each other,
// since each delivers every stream. A controller may send while all streams together are within the
// rate. It may also send its own part of the rate, so that no other stream can starve it.
class SharedRate {
 public:
  // A time for the rate of all controllers, and one for this controller's own part.
  struct Times {
    Duration all;
    Duration own;
  };

  SharedRate(double bytes_per_s, double own_part)
      : own_part_(own_part), all_(bytes_per_s), own_(bytes_per_s * own_part) {}

  void set_own_part(double own_part) { own_part_ = own_part; }  // from the next set_rate() on
  void set_rate(double bytes_per_s) {
    all_.set_rate(bytes_per_s);
    own_.set_rate(bytes_per_s * own_part_);
  }
  // `used` is how much of the time has gone to other things than this rate is charged for.
  void refill(Duration passed, Times used = {}) {
    all_.refill(passed - used.all);
    own_.refill(passed - used.own);
  }
  void limit_bursts(double all_bytes, double own_bytes) {
    all_.limit_burst(all_bytes);
    own_.limit_burst(own_bytes);
  }
  void drain() {
    all_.drain();
    own_.drain();
  }
  void charge_own(size_t bytes) {
    all_.charge_with_debt(bytes);
    own_.charge(bytes);
  }
  void charge_other(size_t bytes) { all_.charge_with_debt(bytes); }

  bool has_tokens() const { return all_.has_tokens() || own_.has_tokens(); }
  Duration time_until_tokens() const {
    return std::min(all_.time_until_tokens(), own_.time_until_tokens());
  }

 private:
  double own_part_;
  TokenBucket all_;
  TokenBucket own_;
};

}  // namespace toruscast::rollcall
