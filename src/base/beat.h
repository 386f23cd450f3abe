#pragma once

#include "base/time.h"

namespace toruscast {

// The moments at which the wall clock's seconds begin. Idle nodes do their periodic work then, so
// that one wake-up serves for many neighbours' frames. Nothing else depends on it: where the nodes'
// wall clocks differ, they only wake more often. See journal/idle-nodes.md.
class Beat {
 public:
  explicit Beat(Time any_beat) : offset_(1s - any_beat.time_since_epoch() % 1s) {}

  static Beat of_this_machine() {
    return Beat(std::chrono::steady_clock::now() -
                std::chrono::system_clock::now().time_since_epoch() % 1s);
  }

  Duration since_last(Time now) const { return (now.time_since_epoch() + offset_) % 1s; }
  Time next_after(Time now) const { return now + 1s - since_last(now); }

 private:
  Duration offset_;
};

}  // namespace toruscast
