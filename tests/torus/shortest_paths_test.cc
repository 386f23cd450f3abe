#include "torus/shortest_paths.h"

#include <gtest/gtest.h>

#include <set>

namespace toruscast {
namespace {

uint32_t distance(const Shape& shape, NodeId a, NodeId b) {
  uint32_t hops = 0;
  for (size_t axis = 0; axis < shape.axes(); ++axis) {
    const uint32_t side = shape.side(axis);
    const uint32_t ahead = (shape.coordinates(a)[axis] + side - shape.coordinates(b)[axis]) % side;
    hops += std::min(ahead, side - ahead);
  }
  return hops;
}

TEST(ShortestPaths, ReachEveryNodeOnceAndKeepEachSubtreeTogether) {
  for (const char* text : {"2", "5", "2x2x3", "4x1x3", "4x4x3", "3x2x5x4", "16x16x16"}) {
    SCOPED_TRACE(text);
    const Shape shape = *Shape::parse(text);
    const NodeId root(shape.nodes() * 2 / 3);
    const std::vector<NodeId> order = shortest_path_preorder(shape, root);
    ASSERT_EQ(order.size(), shape.nodes());
    ASSERT_EQ(std::set(order.begin(), order.end()).size(), shape.nodes());
    EXPECT_FALSE(shortest_path_links(shape, root, root).parent);

    for (size_t place = 0; place < order.size(); ++place) {
      size_t next = place + 1;
      for (const auto& [port, nodes] : shortest_path_links(shape, root, order[place]).children) {
        const NodeId child = shape.neighbour(order[place], port);
        ASSERT_EQ(order.at(next), child);
        const ShortestPathLinks links = shortest_path_links(shape, root, child);
        ASSERT_EQ(links.parent, shape.opposite(port));
        ASSERT_EQ(links.nodes, nodes);
        ASSERT_EQ(distance(shape, root, child), distance(shape, root, order[place]) + 1);
        next += nodes;
      }
    }
  }
}

}  // namespace
}  // namespace toruscast
