// Which nodes are the sentinels of a shape. See docs/design/quorum.md.
#pragma once

#include <vector>

#include "torus/shape.h"

namespace toruscast {

constexpr size_t kMaxSentinels = 24;

// In rising order. They are spread evenly over the planes of every axis, so that few of them share
// a plane, a ring or a rack. All nodes must find the same set, so raise kTreeRuleVersion with any
// change to it.
std::vector<NodeId> sentinels_of(const Shape& shape);

// How many of them make a quorum. Two quorums share more sentinels than the shape's largest fault
// budget, and a quorum is left without that many. With three sides of at least 3, two quorums share
// six, and a quorum is left when a plane and one more node are off.
size_t sentinel_quorum(const Shape& shape);

}  // namespace toruscast
