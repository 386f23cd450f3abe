// What any majority rule could achieve in an outage, whatever its trees.
#pragma once

#include "lab/stalls/model.h"

namespace toruscast::lab {

// Those of `nodes` that have fewer than a majority of paths from the source which share no other
// node. Fewer liars than a majority could then be all that such a node hears, so it must not
// decide. The outage has no cut cables.
NodeSet lacking_disjoint_paths(const StallModel& model, const Outage& outage, const NodeSet& nodes);

}  // namespace toruscast::lab
