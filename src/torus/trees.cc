// The woven rule. docs/design/trees.md explains it, in the same words as the names here.
#include "torus/trees.h"

#include <algorithm>

namespace toruscast {
namespace {

// Where a node lies, seen from the root. All but is_zero() and weaves() are for axes on which the
// node is not level with the root.
class Offset {
 public:
  Offset(const Shape& shape, NodeId root, NodeId node) : shape_(shape) {
    const Coordinates from = shape.coordinates(root);
    const Coordinates to = shape.coordinates(node);
    for (size_t axis = 0; axis < shape.axes(); ++axis) {
      at_[axis] = (to[axis] + shape.side(axis) - from[axis]) % shape.side(axis);
    }
  }

  bool is_zero(uint8_t axis) const { return at_[axis] == 0; }
  int8_t sign(uint8_t axis) const { return 2 * at_[axis] <= shape_.side(axis) ? +1 : -1; }
  Direction outward(uint8_t axis) const { return {axis, sign(axis)}; }
  Direction inward(uint8_t axis) const { return {axis, static_cast<int8_t>(-sign(axis))}; }

  // The nearest axes that are not zero, cyclically.
  uint8_t next(uint8_t axis) const { return nearest_nonzero(axis, 1); }
  uint8_t previous(uint8_t axis) const { return nearest_nonzero(axis, kMaxAxes - 1); }

  // Weaving takes three axes to cross in, and sides long enough to have lanes.
  bool weaves() const {
    size_t nonzero = 0;
    for (size_t axis = 0; axis < shape_.axes(); ++axis) {
      if (shape_.side(axis) > 1 && shape_.side(axis) < 5) return false;
      nonzero += at_[axis] != 0;
    }
    return nonzero >= 3;
  }

  bool is_far(uint8_t axis) const { return distance(axis) > last_lane(axis); }

  bool is_lane(uint8_t axis) const {
    const uint32_t hops = distance(axis);
    return hops == 1 || hops == last_lane(axis) || (hops % 2 == 1 && hops + 1 < last_lane(axis));
  }

 private:
  uint32_t distance(uint8_t axis) const {
    return std::min(at_[axis], shape_.side(axis) - at_[axis]);
  }
  uint32_t last_lane(uint8_t axis) const { return (shape_.side(axis) - 3) / 2; }

  uint8_t nearest_nonzero(uint8_t axis, uint8_t stride) const {
    do {
      axis = (axis + stride) % kMaxAxes;
    } while (is_zero(axis));
    return axis;
  }

  const Shape& shape_;
  Coordinates at_{};
};

// `tree` is the direction in which the tree leaves the root.
Direction step_to_parent(const Offset& node, Direction tree) {
  const uint8_t axis = tree.axis;
  if (node.is_zero(axis)) return tree;

  const bool on_own_side = tree.sign == node.sign(axis);
  if (!node.weaves()) return on_own_side ? node.inward(node.next(axis)) : node.outward(axis);

  const bool is_turner = on_own_side != node.is_far(axis);
  if (is_turner) return node.is_lane(axis) ? node.inward(node.next(axis)) : node.outward(axis);
  const uint8_t previous = node.previous(axis);
  return node.is_lane(previous) ? node.outward(previous) : node.inward(axis);
}

Tree tree_arriving(const Shape& shape, NodeId root, NodeId node, Port port) {
  if (node == root) return Tree(port.value);
  Tree tree;
  while (parent_port(shape, root, node, tree) != port) ++tree;
  return tree;
}

}  // namespace

Port parent_port(const Shape& shape, NodeId root, NodeId node, Tree tree) {
  INVARIANT(node != root && node.value < shape.nodes() && root.value < shape.nodes());
  return shape.port(step_to_parent(Offset(shape, root, node), shape.direction(Port(tree.value))));
}

Routes routes_at(const Shape& shape, NodeId root, NodeId node) {
  Routes routes;
  for (Port port; port.value < shape.links(); ++port) {
    routes.in[port.value] = tree_arriving(shape, root, node, port);
    routes.out[port.value] =
        tree_arriving(shape, root, shape.neighbour(node, port), shape.opposite(port));
  }
  return routes;
}

std::vector<NodeId> family_roots(const Shape& shape, NodeId source) {
  constexpr uint32_t kSpares = kMaxFamilies - 1;
  std::vector<NodeId> roots{source};
  for (uint32_t spare = 0; spare < kSpares; ++spare) {
    Coordinates at = shape.coordinates(source);
    for (size_t axis = 0; axis < shape.axes(); ++axis) {
      const uint32_t quarters = 1 + (spare + axis) % kSpares;
      at[axis] = (at[axis] + shape.side(axis) * quarters / kMaxFamilies) % shape.side(axis);
    }
    const NodeId root = shape.node_at(at);
    if (std::ranges::find(roots, root) == roots.end()) roots.push_back(root);
  }
  return roots;
}

}  // namespace toruscast
