// The lab asks the model behind `toruscast check --without`, always about source 0: a torus looks
// the same from every node, and so do the trees.
#pragma once

#include "rollcall/outage.h"

namespace toruscast::lab {

using rollcall::Forecast;
using rollcall::Outage;
using rollcall::Rule;
using rollcall::StallModel;

using NodeSet = std::vector<NodeId>;  // sorted

constexpr NodeId kModelSource{0};

Outage outage_of(const Shape& shape, const NodeSet& faulty);

// The healthy nodes that stall in the long run. Without healing they are counted for the first
// entry, which can only flatter that rule.
NodeSet stalled_by(const StallModel& model, const NodeSet& faulty, Rule rule);

}  // namespace toruscast::lab
