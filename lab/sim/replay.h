// Traffic at its full rate on a simulated torus, to see what the windows allow.
#pragma once

#include "lab/sim/world.h"

namespace toruscast::lab {

// Cores and links are infinitely fast, so only a window, an allowance or a delay holds a message
// back.
struct Replay {
  struct Message {
    Duration due;
    Source source;
    size_t bytes;
  };

  Shape shape;
  std::vector<NodeId> controllers;
  std::vector<Message> messages;  // sorted by due time
  Duration pace{};
  Duration hop{};   // the mean time from the start of a turn until a neighbour can read its frames
  Duration sync{};  // the mean time of a commit
};

struct ReplayOutcome {
  std::vector<Duration> times;  // by message: from when it was due to the last node's disk
  uint64_t copies = 0;          // frames, on all links
  uint64_t windows = 0;
};

Result<ReplayOutcome> replay(const Replay&);

}  // namespace toruscast::lab
