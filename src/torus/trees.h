// Independent spanning trees: a node's paths to the root, one in each tree, share no other node.
#pragma once

#include <array>
#include <vector>

#include "torus/shape.h"

namespace toruscast {

// Part of the handshake. Two rules that are each valid do not mix.
constexpr uint32_t kTreeRuleVersion = 1;

// The port of `node` that leads to its parent. `node` is not the root.
Port parent_port(const Shape& shape, NodeId root, NodeId node, Tree tree);

// What one node needs to know of one root's trees: each link carries one tree in, and one out.
//
// No tree leads into the root. A link into it is given the tree that leaves by the same cable,
// which is how a controller that lost its disk is sent its own stream.
struct Routes {
  std::array<Tree, kMaxLinks> in;   // by port
  std::array<Tree, kMaxLinks> out;  // by port
};

Routes routes_at(const Shape& shape, NodeId root, NodeId node);

// The root of each family of a source's trees. The first is the source. On every axis the spares
// lie a quarter, a half and three quarters of the way round, and they take these in turn: the first
// lies at (1/4, 1/2, 3/4), and the second at (1/2, 3/4, 1/4). A small torus has fewer spares, where
// roots coincide.
std::vector<NodeId> family_roots(const Shape& shape, NodeId source);

}  // namespace toruscast
