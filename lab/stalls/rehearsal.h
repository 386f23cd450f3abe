// Puts the model's question to the simulator, which runs the daemon's own code.
#pragma once

#include "lab/sim/world.h"
#include "lab/stalls/model.h"

namespace toruscast::lab {

struct Faults {
  NodeSet paused;
  NodeSet dead;
  NodeSet liars;  // they collude, and have the source's key

  NodeSet all() const;
};

class Rehearsal {
 public:
  explicit Rehearsal(const Shape& shape);

  // The healthy nodes, the source aside, that do not deliver a message published under these
  // faults. It is an error if any node delivers a wrong one, or still lacks it once they have
  // ended.
  Result<NodeSet> stalled(const Faults& faults);

 private:
  Result<> settle();

  World world_;
};

}  // namespace toruscast::lab
