// One tree of shortest paths, for what need not survive a fault. A path goes along the first axis
// as far as it must, then along the second, and so on: dimension-order routing.
#pragma once

#include <vector>

#include "torus/shape.h"

namespace toruscast {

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

ShortestPathLinks shortest_path_links(const Shape& shape, NodeId root, NodeId node);

// All nodes, each followed by its children's subtrees in their order.
std::vector<NodeId> shortest_path_preorder(const Shape& shape, NodeId root);

}  // namespace toruscast
