#include "torus/shape.h"

#include "base/parse_number.h"

namespace toruscast {
namespace {

// On a side of 2 both directions lead to the same neighbour, and on a side of 1 to none.
size_t links_along(uint32_t side) { return side > 2 ? 2 : side - 1; }

}  // namespace

Result<Shape> Shape::parse(std::string_view text) {
  Shape shape;
  shape.axes_ = 0;
  uint64_t nodes = 1;
  for (size_t start = 0; start <= text.size();) {
    const std::string_view field = text.substr(start, text.find('x', start) - start);
    uint32_t side = 0;
    if (!parse_number(field, side) || side == 0 || side > kMaxSide || shape.axes_ == kMaxAxes) {
      return fail("\"{}\" is not a shape: give 1 to {} sides of 1 to {}, such as 16x16x16", text,
                  kMaxAxes, kMaxSide);
    }
    shape.sides_[shape.axes_++] = side;
    nodes *= side;
    start += field.size() + 1;
  }
  if (nodes > kMaxNodes) {
    return fail("the shape {} has {} nodes, and the most is {}", text, nodes, kMaxNodes);
  }
  return shape;
}

std::string Shape::to_string() const {
  return fmt::format("{}", fmt::join(sides_.begin(), sides_.begin() + axes_, "x"));
}

uint32_t Shape::nodes() const {
  uint32_t nodes = 1;
  for (uint32_t side : sides_) nodes *= side;
  return nodes;
}

uint32_t Shape::diameter() const {
  uint32_t hops = 0;
  for (uint32_t side : sides_) hops += side / 2;
  return hops;
}

uint8_t Shape::longest_axis() const {
  uint8_t longest = 0;
  for (uint8_t axis = 0; axis < axes_; ++axis) {
    if (sides_[axis] >= sides_[longest]) longest = axis;
  }
  return longest;
}

Coordinates Shape::coordinates(NodeId node) const {
  Coordinates coordinates{};
  uint32_t rest = node.value;
  for (size_t axis = 0; axis < axes_; ++axis) {
    coordinates[axis] = rest % sides_[axis];
    rest /= sides_[axis];
  }
  return coordinates;
}

NodeId Shape::node_at(const Coordinates& coordinates) const {
  uint32_t id = 0;
  for (size_t axis = axes_; axis-- > 0;) id = id * sides_[axis] + coordinates[axis];
  return NodeId(id);
}

size_t Shape::links() const {
  size_t links = 0;
  for (uint32_t side : sides_) links += links_along(side);
  return links;
}

Direction Shape::direction(Port port) const {
  INVARIANT(port.value < links());
  size_t rest = port.value;
  uint8_t axis = 0;
  while (rest >= links_along(sides_[axis])) rest -= links_along(sides_[axis++]);
  return {axis, static_cast<int8_t>(rest == 0 ? +1 : -1)};
}

Port Shape::port(Direction direction) const {
  INVARIANT(direction.axis < axes_ && sides_[direction.axis] > 1);
  Port port;
  for (size_t axis = 0; axis < direction.axis; ++axis) port = port + links_along(sides_[axis]);
  return direction.sign < 0 && sides_[direction.axis] > 2 ? port + 1 : port;
}

Port Shape::opposite(Port port) const {
  const Direction out = direction(port);
  return this->port({out.axis, static_cast<int8_t>(-out.sign)});
}

std::string Shape::port_name(Port port) const {
  const Direction out = direction(port);
  return {out.sign > 0 ? '+' : '-', "xyzw"[out.axis]};
}

NodeId Shape::neighbour(NodeId node, Port port) const {
  const auto [axis, sign] = direction(port);
  Coordinates at = coordinates(node);
  at[axis] = (at[axis] + sides_[axis] + sign) % sides_[axis];
  return node_at(at);
}

std::optional<Port> Shape::port_to(NodeId from, NodeId to) const {
  for (Port port; port.value < links(); ++port) {
    if (neighbour(from, port) == to) return port;
  }
  return std::nullopt;
}

}  // namespace toruscast
