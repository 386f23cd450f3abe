// Ends a revoked controller's stream at one node, before the sentinels choose its fence.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "manifest/controller.h"

namespace toruscast {

// Neighbours that learn of the revocation late, as after a pause, vote late too. An entry that was
// delivered after the sentinels' reports would lie past the fence. So each node first stops
// deciding, and then stops passing votes on, and only then do the sentinels report. Whatever was
// decided in time has its votes in their tallies, and the late neighbours get no majority back.
class DrainTimer {
 public:
  static constexpr Duration kDecidesFor = kRevokedDrainTime + 200ms;
  static constexpr Duration kQuietTime = 300ms;
  static constexpr Duration kRelaysLongerBy = 250ms;

  void start(Time now) {
    if (!has_started()) decides_until_ = now + kDecidesFor;
  }
  bool has_started() const { return decides_until_ != Time::max(); }
  // A backlog is seen through, but a stream that has ended does not open again.
  void note_backlog(Time now) {
    if (may_decide(now)) decides_until_ = std::max(decides_until_, now + kQuietTime);
  }

  bool may_decide(Time now) const { return now < decides_until_; }
  bool may_relay(Time now) const { return may_decide(now - kRelaysLongerBy); }

 private:
  Time decides_until_ = Time::max();
};

}  // namespace toruscast
