// Every way to pause three nodes of a torus with six links, in the model.
#pragma once

#include <map>

#include "lab/stalls/model.h"

namespace toruscast::lab {

struct Placements {
  uint64_t count = 0;
  NodeSet first;  // the lowest, as an example
  bool operator==(const Placements&) const = default;
};

// By the number of nodes that they stall. Placements that stall none are left out.
using Census = std::map<size_t, Placements>;

// For the first entry, in the source's own trees.
struct TripleCensus {
  Census plain;
  Census healed;
  // The placements that `healed` counts. No other stalls anybody in the long run, or with spares.
  std::vector<NodeSet> stalling;
};

// 16x16x16 has 11 billion placements. This looks only at those that stall somebody without
// healing, and finds them from the victims' paths. It takes a byte for each pair of nodes.
TripleCensus count_triples(const StallModel& model, size_t jobs);

// Whom these placements stall in the long run.
Census count_among(const StallModel& model, const std::vector<NodeSet>& placements, Rule rule,
                   size_t jobs);

}  // namespace toruscast::lab
