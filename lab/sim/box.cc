#include "lab/sim/box.h"

#include "torus/trees.h"

namespace toruscast::lab {
namespace {

void set_absent(World& world, NodeId node, Absence absence, bool absent, Duration delay) {
  Machine& machine = world.machine(node);
  if (absence == Absence::kDead) return absent ? machine.lose_power() : machine.start();
  if (absence == Absence::kPaused) return machine.set_paused(absent);
  const Shape& shape = world.shape();
  for (Port port : world.ports()) {
    if (absence == Absence::kCut) {
      world.network().set_cut(node, port, absent);
    } else {
      world.network().set_extra_delay(node, port, delay);
      world.network().set_extra_delay(shape.neighbour(node, port), shape.opposite(port), delay);
    }
  }
}

// The spread of one entry's decision.
class DecisionSpread {
 public:
  DecisionSpread(const Shape& shape, NodeId controller, std::vector<bool> faulty, size_t families)
      : shape_(shape),
        roots_(family_roots(shape, controller)),
        faulty_(std::move(faulty)),
        decided_(shape.nodes()) {
    roots_.resize(std::min(roots_.size(), families));
    decided_[controller.value] = true;
    for (bool grew = true; std::exchange(grew, false);) {
      for (NodeId node; node.value < shape.nodes(); ++node) {
        if (faulty_[node.value] || decided_[node.value] || !can_decide(node)) continue;
        decided_[node.value] = grew = true;
      }
    }
  }

  const std::vector<bool>& decided() const { return decided_; }

 private:
  // A node that has no copy at all does not know that there is anything to ask a spare for.
  bool can_decide(NodeId node) const {
    return votes(node, roots_.front()) > 0 && std::ranges::any_of(roots_, [&](NodeId root) {
             return votes(node, root) >= shape_.majority();
           });
  }

  // No tree leads into a spare's root, which hears only those neighbours that have decided.
  size_t votes(NodeId node, NodeId root) const {
    size_t count = 0;
    for (uint8_t link = 0; link < shape_.links(); ++link) {
      count += node == root ? decided_[shape_.neighbour(node, Port(link)).value]
                            : leads_to_a_decision(node, root, Tree(link));
    }
    return count;
  }

  bool leads_to_a_decision(NodeId node, NodeId root, Tree tree) const {
    do {
      node = shape_.neighbour(node, parent_port(shape_, root, node, tree));
      if (node == root) return root == roots_.front();
    } while (!faulty_[node.value] && !decided_[node.value]);
    return decided_[node.value];
  }

  const Shape& shape_;
  std::vector<NodeId> roots_;
  const std::vector<bool> faulty_;
  std::vector<bool> decided_;
};

}  // namespace

std::vector<NodeId> nodes_in_box(const Shape& shape, const Coordinates& corner,
                                 const Coordinates& size) {
  std::vector<NodeId> box;
  for (NodeId node; node.value < shape.nodes(); ++node) {
    const Coordinates place = shape.coordinates(node);
    bool inside = true;
    for (size_t axis = 0; axis < shape.axes(); ++axis) {
      const uint32_t side = shape.side(axis);
      inside = inside && (place[axis] + side - corner[axis]) % side < size[axis];
    }
    if (inside) box.push_back(node);
  }
  return box;
}

void take_out(World& world, const std::vector<NodeId>& nodes, Absence absence, Duration delay) {
  constexpr std::array kNames{"dead", "paused", "cut off", "slow"};
  world.clock().trace("{}: n{}", kNames[static_cast<size_t>(absence)], fmt::join(nodes, ", n"));
  for (NodeId node : nodes) set_absent(world, node, absence, true, delay);
}

void bring_back(World& world, const std::vector<NodeId>& nodes, Absence absence) {
  for (NodeId node : nodes) set_absent(world, node, absence, false, {});
}

std::vector<NodeId> nodes_that_decide(const Shape& shape, NodeId controller,
                                      const std::vector<NodeId>& faulty, size_t families) {
  std::vector<bool> useless(shape.nodes());
  for (NodeId node : faulty) useless[node.value] = true;
  if (useless[controller.value]) return {};

  // The window of a node that never decides does not move, so it soon stops passing copies on.
  for (std::vector<bool> before; before != useless;) {
    before = useless;
    useless = DecisionSpread(shape, controller, before, families).decided();
    useless.flip();
  }

  size_t acceptors = 0;
  for (Port port; port.value < shape.links(); ++port) {
    acceptors += !useless[shape.neighbour(controller, port).value];
  }
  if (acceptors < shape.majority()) return {};
  std::vector<NodeId> deciders{controller};
  for (NodeId node; node.value < shape.nodes(); ++node) {
    if (!useless[node.value] && node != controller) deciders.push_back(node);
  }
  return deciders;
}

}  // namespace toruscast::lab
