// Checks a family of trees, knowing nothing of the rule that made it.
#pragma once

#include <vector>

#include "torus/shape.h"

namespace toruscast {

// parents[node][tree]; empty for the root.
using ParentTable = std::vector<std::vector<NodeId>>;

ParentTable parent_table(const Shape& shape, NodeId root);

// The height of the tallest tree, if there are as many trees as links, each spans the torus along
// its cables, and no node's paths share a node or a cable. Otherwise the first flaw found.
Result<uint32_t> verify_trees(const Shape& shape, NodeId root, const ParentTable& parents);

}  // namespace toruscast
