#pragma once

#include <array>
#include <optional>

#include "base/time.h"
#include "ports/links.h"
#include "torus/shape.h"

namespace toruscast {

// The first time after `now` at which a node of this phase, from 0 to 1, has a turn.
Time next_slot(Time now, WallTime wall_time, double phase, Duration interval);

// A schedule with half of the packets and three quarters of the turns, in which a hop still takes
// half an interval as long as it keeps its direction.
//
// A node's *level* is the sum of its coordinates, modulo 4, and a period has four steps of half an
// interval each. One wave climbs the levels and another descends them:
//
//   step                           0  1  2  3
//   the level that writes its +    0  1  2  3
//   the level that writes its -    2  1  0  3
//
// Each of these turns is also one of the alternating schedule, so a neighbour need not take part.
// See journal/wave.md.
class Wave {
 public:
  // Nothing unless the levels close around each ring.
  static std::optional<Wave> of(const Shape& shape, NodeId self);

  // Returns the links that are due, which is all of them in the first turn.
  PortSet begin_turn(Time now, WallTime wall_time, Duration interval);
  Time next() const { return std::min(fronts_[0].due_at, fronts_[1].due_at); }
  // Otherwise it has two in each period.
  bool has_one_turn() const { return fronts_[0].phase == fronts_[1].phase; }

 private:
  struct Front {
    PortSet ports;
    double phase = 0;  // in the period
    Time due_at;
  };

  std::array<Front, 2> fronts_;
};

}  // namespace toruscast
