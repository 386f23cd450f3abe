#include "rollcall/outage.h"

#include <bit>

#include "torus/trees.h"

namespace toruscast::rollcall {
namespace {

using Trees = uint8_t;  // a bit for each

// Follows one entry as the protocol would: a node passes on each tree's copy, and once it has a
// majority it supplies every tree. Returns the trees that each node ends up supplying.
std::vector<Trees> spread(const Shape& shape, NodeId root, const Outage& outage, Trees all) {
  std::vector<Trees> supplies(shape.nodes());
  supplies[root.value] = all;
  for (std::vector<NodeId> changed{root}; !changed.empty();) {
    const NodeId node = changed.back();
    changed.pop_back();
    for (Port port; port.value < shape.links(); ++port) {
      const NodeId child = shape.neighbour(node, port);
      Trees& has = supplies[child.value];
      if (has == all || !outage.is_usable(shape, node, port)) continue;
      Tree tree;
      while (parent_port(shape, root, child, tree) != shape.opposite(port)) ++tree;
      const Trees news = supplies[node.value] & ~has & (1 << tree.value);
      if (news == 0) continue;
      has |= news;
      if (static_cast<size_t>(std::popcount(has)) >= shape.majority()) has = all;
      changed.push_back(child);
    }
  }
  return supplies;
}

}  // namespace

bool Outage::is_usable(const Shape& shape, NodeId node, Port port) const {
  const NodeId neighbour = shape.neighbour(node, port);
  return !gone[neighbour.value] && !has_port(cut[node.value], port) &&
         !has_port(cut[neighbour.value], shape.opposite(port));
}

size_t Outage::usable_links(const Shape& shape, NodeId node) const {
  size_t usable = 0;
  for (Port port; port.value < shape.links(); ++port) usable += is_usable(shape, node, port);
  return usable;
}

// A node that is stalled passes on nothing beyond its window, so in the long run it is gone too.
std::vector<NodeId> would_stall(const Shape& shape, NodeId root, Outage outage) {
  const Trees all = (1 << shape.links()) - 1;
  std::vector<NodeId> stalled;
  for (size_t before = SIZE_MAX; before != stalled.size();) {
    before = stalled.size();
    const std::vector<Trees> supplies = spread(shape, root, outage, all);
    for (NodeId node; node.value < shape.nodes(); ++node) {
      if (outage.gone[node.value] || supplies[node.value] == all) continue;
      outage.gone[node.value] = true;
      stalled.push_back(node);
    }
  }
  std::ranges::sort(stalled);
  return stalled;
}

}  // namespace toruscast::rollcall
