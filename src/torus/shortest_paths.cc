#include "torus/shortest_paths.h"

#include <ranges>

namespace toruscast {
namespace {

// How far the tree reaches from the root in this direction. A tie goes to the positive one.
uint32_t reach(const Shape& shape, Direction direction) {
  const uint32_t side = shape.side(direction.axis);
  return direction.sign > 0 ? side / 2 : (side - 1) / 2;
}

// Adds the child in this direction, if the tree has any nodes that way.
void add_child(ShortestPathLinks& links, const Shape& shape, Direction direction, uint32_t nodes) {
  if (nodes == 0) return;
  links.children.push_back({shape.port(direction), nodes});
  links.nodes += nodes;
}

}  // namespace

ShortestPathLinks shortest_path_links(const Shape& shape, NodeId root, NodeId node,
                                      AxisOrder order) {
  const Coordinates from = shape.coordinates(root);
  const Coordinates to = shape.coordinates(node);
  ShortestPathLinks links;
  uint32_t nodes_per_step = 1;
  // From the path's last axis back to the one along which it arrives.
  for (size_t turn = shape.axes(); turn-- > 0;) {
    const auto axis =
        static_cast<uint8_t>(order == AxisOrder::kForward ? turn : shape.axes() - 1 - turn);
    const uint32_t side = shape.side(axis);
    const uint32_t ahead = (to[axis] + side - from[axis]) % side;
    const Direction up{axis, +1};
    const Direction down{axis, -1};
    if (ahead == 0) {
      add_child(links, shape, up, reach(shape, up) * nodes_per_step);
      add_child(links, shape, down, reach(shape, down) * nodes_per_step);
      nodes_per_step *= side;
      continue;
    }
    const bool goes_up = ahead <= reach(shape, up);
    const Direction onward = goes_up ? up : down;
    const uint32_t steps = reach(shape, onward) - (goes_up ? ahead : side - ahead);
    add_child(links, shape, onward, steps * nodes_per_step);
    links.parent = shape.port(goes_up ? down : up);
    break;
  }
  return links;
}

std::vector<NodeId> shortest_path_preorder(const Shape& shape, NodeId root, AxisOrder order) {
  std::vector<NodeId> nodes;
  for (std::vector<NodeId> stack = {root}; !stack.empty();) {
    const NodeId node = nodes.emplace_back(stack.back());
    stack.pop_back();
    const ShortestPathLinks links = shortest_path_links(shape, root, node, order);
    for (const auto& child : links.children | std::views::reverse) {
      stack.push_back(shape.neighbour(node, child.port));
    }
  }
  return nodes;
}

}  // namespace toruscast
