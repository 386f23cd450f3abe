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

TEST(ShortestPaths, OfTheTwoOrdersMeetOnlyOnAnAxis) {
  const Shape shape = *Shape::parse("6x5x4");
  const auto between = [&](NodeId node, AxisOrder order) {
    std::set<NodeId> nodes;
    while (const auto parent = shortest_path_links(shape, NodeId(0), node, order).parent)
      nodes.insert(node = shape.neighbour(node, *parent));
    nodes.erase(NodeId(0));
    return nodes;
  };
  for (NodeId node; node.value < shape.nodes(); ++node) {
    const Coordinates at = shape.coordinates(node);
    if ((at[0] > 0) + (at[1] > 0) + (at[2] > 0) < 2) continue;
    for (const NodeId each : between(node, AxisOrder::kReversed))
      EXPECT_FALSE(between(node, AxisOrder::kForward).contains(each)) << node.value;
  }
}

using EachOrder = testing::TestWithParam<AxisOrder>;
INSTANTIATE_TEST_SUITE_P(ShortestPaths, EachOrder,
                         testing::Values(AxisOrder::kForward, AxisOrder::kReversed));

TEST_P(EachOrder, ReachEveryNodeOnceAndKeepEachSubtreeTogether) {
  for (const char* text : {"2", "5", "2x2x3", "4x1x3", "4x4x3", "3x2x5x4", "16x16x16"}) {
    SCOPED_TRACE(text);
    const Shape shape = *Shape::parse(text);
    const NodeId root(shape.nodes() * 2 / 3);
    const std::vector<NodeId> order = shortest_path_preorder(shape, root, GetParam());
    ASSERT_EQ(order.size(), shape.nodes());
    ASSERT_EQ(std::set(order.begin(), order.end()).size(), shape.nodes());
    EXPECT_FALSE(shortest_path_links(shape, root, root, GetParam()).parent);

    for (size_t place = 0; place < order.size(); ++place) {
      size_t next = place + 1;
      for (const auto& [port, nodes] :
           shortest_path_links(shape, root, order[place], GetParam()).children) {
        const NodeId child = shape.neighbour(order[place], port);
        ASSERT_EQ(order.at(next), child);
        const ShortestPathLinks links = shortest_path_links(shape, root, child, GetParam());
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
