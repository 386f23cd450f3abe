#include "torus/shortest_paths.h"

#include <ranges>

namespace toruscast {
namespace {

// How far the tree reaches from the root in this direction. A tie goes to the positive one.
uint32_t reach(const Shape& shape, Direction direction) {
  const uint32_t side = shape.side(direction.axis);
  return direction.sign > 0 ? side / 2 : (side - 1) / 2;
}

// Adds the child in this direction, if the tree goes on that way for any steps.
void add_child(ShortestPathLinks& links, const Shape& shape, Direction direction, uint32_t steps) {
  if (steps == 0) return;
  uint32_t nodes = steps;
  for (size_t later = direction.axis + 1; later < shape.axes(); ++later) nodes *= shape.side(later);
  links.children.push_back({shape.port(direction), nodes});
  links.nodes += nodes;
}

}  // namespace

ShortestPathLinks shortest_path_links(const Shape& shape, NodeId root, NodeId node) {
  const Coordinates from = shape.coordinates(root);
  const Coordinates to = shape.coordinates(node);
  ShortestPathLinks links;
  // From the last axis back to the one along which the path arrives.
  for (uint8_t axis = shape.axes(); axis-- > 0;) {
    const uint32_t side = shape.side(axis);
    const uint32_t ahead = (to[axis] + side - from[axis]) % side;
    const Direction up{axis, +1};
    const Direction down{axis, -1};
    if (ahead == 0) {
      add_child(links, shape, up, reach(shape, up));
      add_child(links, shape, down, reach(shape, down));
      continue;
    }
    const bool goes_up = ahead <= reach(shape, up);
    const Direction onward = goes_up ? up : down;
    add_child(links, shape, onward, reach(shape, onward) - (goes_up ? ahead : side - ahead));
    links.parent = shape.port(goes_up ? down : up);
    break;
  }
  return links;
}

std::vector<NodeId> shortest_path_preorder(const Shape& shape, NodeId root) {
  std::vector<NodeId> order;
  for (std::vector<NodeId> stack = {root}; !stack.empty();) {
    const NodeId node = order.emplace_back(stack.back());
    stack.pop_back();
    const ShortestPathLinks links = shortest_path_links(shape, root, node);
    for (const auto& child : links.children | std::views::reverse) {
      stack.push_back(shape.neighbour(node, child.port));
    }
  }
  return order;
}

}  // namespace toruscast
