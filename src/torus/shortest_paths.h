// A tree of shortest paths, for what need not survive a fault. A path goes along the first axis
// as far as it must, then along the second, and so on: dimension-order routing.
#pragma once

#include <vector>

#include "torus/shape.h"

namespace toruscast {

// The reversed tree begins with the last axis. Unless a node lies on an axis through the root, its
// paths in the two trees have no other node in common.
enum class AxisOrder { kForward, kReversed };

// One node's place in that tree.
struct ShortestPathLinks {
  struct Child {
    Port port;
    uint32_t nodes = 0;  // in its subtree, itself included
  };
  std::optional<Port> parent;  // none at the root
  std::vector<Child> children;
  uint32_t nodes = 1;  // in this node's own subtree
};

ShortestPathLinks shortest_path_links(const Shape& shape, NodeId root, NodeId node,
                                      AxisOrder order = AxisOrder::kForward);

// All nodes, each followed by its children's subtrees in their order.
std::vector<NodeId> shortest_path_preorder(const Shape& shape, NodeId root,
                                           AxisOrder order = AxisOrder::kForward);

}  // namespace toruscast
