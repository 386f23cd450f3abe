#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/limits.h"
#include "base/result.h"

namespace toruscast {

using Coordinates = std::array<uint32_t, kMaxAxes>;

// Every node verifies its shape's trees when it starts, at a cost of nodes times height.
constexpr uint32_t kMaxSide = 4096;
constexpr uint32_t kMaxNodes = 1 << 20;

// One step along an axis.
struct Direction {
  uint8_t axis = 0;
  int8_t sign = +1;
  bool operator==(const Direction&) const = default;
};

// A torus of one to four dimensions, and how its nodes and their ports are numbered.
class Shape {
 public:
  Shape() = default;                                  // a single node
  static Result<Shape> parse(std::string_view text);  // "16x16x16"
  std::string to_string() const;
  bool operator==(const Shape&) const = default;

  size_t axes() const { return axes_; }
  uint32_t side(size_t axis) const { return sides_[axis]; }  // 1 beyond axes()
  uint32_t nodes() const;
  uint32_t diameter() const;     // the hops to the farthest node
  uint8_t longest_axis() const;  // the last, among equals
  Coordinates coordinates(NodeId node) const;
  NodeId node_at(const Coordinates& coordinates) const;

  // Links a node, which is also the number of trees.
  size_t links() const;
  size_t majority() const { return links() / 2 + 1; }
  size_t max_fault_budget() const { return links() == 0 ? 0 : (links() - 1) / 2; }
  // The neighbours that a restarting controller must hear from. Whatever was decided, a majority
  // staged, of whom all but the fault budget are honest. The answers must include one of those. Any
  // two quorums must also share an honest neighbour, or two starts could be granted the same
  // incarnation.
  size_t restart_quorum(size_t fault_budget) const {
    return std::max(links() - (majority() - fault_budget) + 1, (links() + fault_budget) / 2 + 1);
  }

  Direction direction(Port port) const;
  Port port(Direction direction) const;    // on a side of 2, both signs are one port
  Port opposite(Port port) const;          // the port at the cable's other end
  std::string port_name(Port port) const;  // "+x"
  NodeId neighbour(NodeId node, Port port) const;
  std::optional<Port> port_to(NodeId from, NodeId to) const;  // if they are neighbours

 private:
  size_t axes_ = 1;
  Coordinates sides_{1, 1, 1, 1};
};

}  // namespace toruscast
