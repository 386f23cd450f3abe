// Who lied? A forged copy blames its whole path, and its accuser, who may have made it up.
#pragma once

#include "rollcall/report.h"
#include "torus/shape.h"

namespace toruscast::rollcall {

// At least one of `nodes` is faulty. If it is only one, that one is.
struct Suspicion {
  std::vector<NodeId> nodes;  // sorted
  // One cable on which it was seen.
  NodeId accuser;
  NodeId accused;
};

struct Blame {
  std::vector<Suspicion> suspicions;
  // No set of liars within the budget explains the evidence. Each suspicion is then a whole path.
  bool beyond_budget = false;
};

// `survey` is by node, as the controller at `caller` believes it. Whatever up to `budget` liars do
// or report, every suspicion holds one of them, or a controller that crashed in mid-send.
Blame assign_blame(const Shape& shape, NodeId caller, size_t budget,
                   std::span<const Report> survey);

}  // namespace toruscast::rollcall
