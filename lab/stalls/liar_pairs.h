// Narrows down the pairs of liars that could add a stall to an outage.
#pragma once

#include "lab/stalls/model.h"

namespace toruscast::lab {

using NodePair = std::pair<NodeId, NodeId>;  // the lower first

// The pairs of nodes that are neither gone nor the source.
std::vector<NodePair> all_pairs(const StallModel& model, const Outage& outage);

// Those of them that need a run of the model: with any other pair gone as well, every node that
// remains decides. The outage has no cut cables.
//
// The proof is an induction that adds one node at a time to a set that is known to decide. A node's
// paths need only reach that set, so they are short, and few pairs can cut enough of them. Those
// pairs are set aside, and the node joins the set.
std::vector<NodePair> suspect_pairs(const StallModel& model, const Outage& outage);

}  // namespace toruscast::lab
