#pragma once

#include <cstdint>

#include "base/time.h"

namespace toruscast::rollcall {

// Measures what the cluster takes of all streams together while it is overloaded. That can be seen
// only while nothing but the cluster itself holds the controller back. So a measurement expires,
// which releases the controller until the next one is made. See docs/design/back-pressure.md.
class CapacityMeter {
 public:
  // The cluster as a whole has made a message wait.
  void note_full(Time now) { full_at_ = now; }
  // A slow minority has.
  void note_backstop(Time now) { backstop_at_ = now; }
  // `taken_bytes` is all that the cluster has taken so far. It may fall back a little. Of
  // that, `own_bytes` are this controller's.
  void step(Time now, double taken_bytes, double own_bytes);

  // Until then the cluster counts as overloaded.
  Time expires_at() const { return expires_at_; }
  // The last measurement, even if it has expired, or 0.
  double bytes_per_s() const { return bytes_per_s_; }
  double own_bytes_per_s() const { return own_bytes_per_s_; }

 private:
  void end_sample(Time now, double bytes_per_s);
  Duration lifetime() const;

  Time full_at_ = Time::min();
  Time backstop_at_ = Time::min();

  // A sample begins anew whenever `is_full_` changes.
  bool is_full_ = false;
  Time sample_began_;
  double taken_before_sample_ = 0;
  double own_before_sample_ = 0;

  double bytes_per_s_ = 0;
  double own_bytes_per_s_ = 0;
  Time overload_began_;
  Time measured_at_;
  Time expires_at_ = Time::min();
};

}  // namespace toruscast::rollcall
