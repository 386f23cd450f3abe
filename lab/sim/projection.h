// Latency on a torus that is too large to rent, from the real protocol on simulated machines.
#pragma once

#include <vector>

#include "base/time.h"
#include "torus/shape.h"

namespace toruscast::lab {

// Nodes are busy enough to be paced, and no core, link or disk is saturated. A message's time then
// depends on neither its size nor the other messages, so a few small ones from one source will do.
struct Projection {
  Shape shape;
  Duration pace{};
  Duration hop{};   // the mean time from the start of a turn until a neighbour can read its frames
  Duration sync{};  // the mean time of a commit
  size_t messages = 0;
  uint64_t seed = 1;
};

// Each message's time to the last node's disk.
Result<std::vector<Duration>> project(const Projection&);

}  // namespace toruscast::lab
