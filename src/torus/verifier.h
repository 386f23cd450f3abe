// Checks a family of trees, knowing nothing of the rule that made it.
#pragma once

#include <functional>
#include <vector>

#include "torus/shape.h"

namespace toruscast {

// parents[node][tree]; empty for the root.
using ParentTable = std::vector<std::vector<NodeId>>;

ParentTable parent_table(const Shape& shape, NodeId root);

// The height of the tallest tree, if there are as many trees as links, each spans the torus along
// its cables, and no node's paths share a node or a cable. Otherwise the first flaw found.
Result<uint32_t> verify_trees(const Shape& shape, NodeId root, const ParentTable& parents);

// Checks all the families of one source: the first root is the source, no two roots are the same,
// and the trees that `trees_of` gives for each are independent.
Result<> verify_families(
    const Shape& shape, NodeId source, const std::vector<NodeId>& roots,
    const std::function<ParentTable(const Shape&, NodeId root)>& trees_of = parent_table);

}  // namespace toruscast
