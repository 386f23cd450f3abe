// What a node has learned from opening spare trees in vain. See docs/design/spare-trees.md.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace toruscast {

// A tree that is late cannot be told from one that is broken until its copy comes. But lateness
// lasts, and it hits all sources alike. So one opening in vain teaches the timers of all of them.
// Otherwise each of hundreds would learn by firing, just when the cores are short.
class SpareBackoff {
 public:
  static constexpr Duration kHalfLife = 8s;
  static constexpr Duration kProbeSpacing = 500ms;

  // The spares were opened for a true copy, and the source's own trees decided it after `wait`.
  void note_vain_opening(Duration wait, Time now) {
    timeout_ = std::max(timeout(now), 2 * wait);
    noted_at_ = now;
  }

  // A shorter wait is probably lateness again.
  Duration timeout(Time now) const {
    const double halvings = std::chrono::duration<double>(now - noted_at_) / kHalfLife;
    return duration_cast<Duration>(timeout_ * std::exp2(-halvings));
  }
  // Whether some source may try its spares although its timers are patient.
  bool allows_probe(Time now) const { return now >= noted_at_ + kProbeSpacing; }

 private:
  Duration timeout_{};  // as of noted_at_
  Time noted_at_;
};

}  // namespace toruscast
