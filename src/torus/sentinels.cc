#include "torus/sentinels.h"

namespace toruscast {
namespace {

// Sentinel i of n lies at the fraction (i * step mod n) / n of each axis. The steps share no factor
// with n, so every plane gets its share.
struct Lattice {
  size_t count;
  size_t may_be_off;
  Coordinates steps;
};

constexpr Lattice kUsualLattice{16, 5, {1, 3, 9, 5}};
// Across a side of 3, one plane holds a third of the sentinels. It takes 24 to spare a third and
// one more, and still have two quorums share six.
constexpr Lattice kLatticeForSidesOfThree{kMaxSentinels, 9, {1, 5, 7, 11}};

const Lattice& lattice_for(const Shape& shape) {
  for (size_t axis = 0; axis < shape.axes(); ++axis) {
    if (shape.side(axis) == 3) return kLatticeForSidesOfThree;
  }
  return kUsualLattice;
}

// Moves `place` to a free node by exchanging coordinates with other places, which keeps the number
// in each plane. Where one exchange would only put the other place on a taken node, that one is
// moved on in the same way. `tried` holds the nodes that this search has moved a place to.
bool move_to_free_node(std::vector<Coordinates>& places, size_t place,
                       std::vector<Coordinates>& tried) {
  const auto is_alone = [&](size_t each) { return std::ranges::count(places, places[each]) == 1; };
  for (const bool may_pass_on : {false, true}) {
    for (size_t other = 0; other < places.size(); ++other) {
      for (size_t axis = 0; axis < kMaxAxes; ++axis) {
        std::swap(places[place][axis], places[other][axis]);
        if (is_alone(place) && is_alone(other)) return true;
        if (may_pass_on && is_alone(place) && std::ranges::count(tried, places[other]) == 0) {
          tried.push_back(places[other]);
          if (move_to_free_node(places, other, tried)) return true;
        }
        std::swap(places[place][axis], places[other][axis]);
      }
    }
  }
  return false;
}

}  // namespace

std::vector<NodeId> sentinels_of(const Shape& shape) {
  const Lattice& lattice = lattice_for(shape);
  std::vector<NodeId> nodes;
  if (shape.nodes() <= lattice.count) {
    for (NodeId node; node.value < shape.nodes(); ++node) nodes.push_back(node);
    return nodes;
  }
  std::vector<Coordinates> places(lattice.count);
  for (size_t i = 0; i < places.size(); ++i) {
    for (size_t axis = 0; axis < shape.axes(); ++axis) {
      places[i][axis] = i * lattice.steps[axis] % lattice.count * shape.side(axis) / lattice.count;
    }
  }
  // On a small torus, several points of the lattice round to one node.
  for (size_t i = 0; i < places.size(); ++i) {
    if (std::ranges::count(places, places[i]) == 1) continue;
    std::vector<Coordinates> tried;
    INVARIANT(move_to_free_node(places, i, tried));
  }
  for (const Coordinates& place : places) nodes.push_back(shape.node_at(place));
  std::ranges::sort(nodes);
  return nodes;
}

size_t sentinel_quorum(const Shape& shape) {
  const Lattice& lattice = lattice_for(shape);
  const size_t count = std::min<size_t>(lattice.count, shape.nodes());
  return count - std::min(lattice.may_be_off, (count - shape.max_fault_budget() - 1) / 2);
}

}  // namespace toruscast
