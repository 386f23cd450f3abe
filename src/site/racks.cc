#include "site/racks.h"

#include <algorithm>

#include "config/hostlist.h"

namespace toruscast {
namespace {

std::vector<NodeId> neighbours_in(const Rack& rack, const Shape& shape, NodeId node) {
  std::vector<NodeId> inside;
  for (Port port; port.value < shape.links(); ++port) {
    const NodeId neighbour = shape.neighbour(node, port);
    if (std::ranges::binary_search(rack.nodes, neighbour)) inside.push_back(neighbour);
  }
  std::ranges::sort(inside);
  return inside;
}

// A controller in a solid block has half of its neighbours there even at a corner, so the advice
// can only be to have as few as the rack allows.
std::string advice_within(const Rack& rack, const Inventory& inventory, size_t held) {
  const auto held_of = [&](NodeId node) {
    return neighbours_in(rack, inventory.common.shape, node).size();
  };
  const NodeId best = std::ranges::min(rack.nodes, {}, held_of);
  if (held_of(best) == held) {
    return "No host of this rack would do better, so never wipe or restore it all at once";
  }
  return fmt::format("{} has only {} there, and would be a better controller",
                     inventory.hosts[best.value], held_of(best));
}

std::string consequence(const Rack& rack, const Inventory& inventory, NodeId controller,
                        size_t held) {
  const bool holds_a_quorum = held >= inventory.common.shape.majority();
  const std::string if_disks_are_lost =
      fmt::format("If the rack's disks are lost, it restarts only with an operator's help{}",
                  holds_a_quorum ? ", and its last acknowledged messages may be lost with them, if "
                                   "they had only the early answer"
                                 : "");
  if (!std::ranges::binary_search(rack.nodes, controller)) {
    return fmt::format(
        "While the rack is off, the controller stays up, but no node delivers its messages. {}. "
        "Choose another host, or spread these neighbours over more racks",
        if_disks_are_lost);
  }
  return fmt::format(
      "The controller is in it too, and they are its memory. While the rack is off, its last "
      "messages may reach only some nodes. {}. {}",
      if_disks_are_lost, advice_within(rack, inventory, held));
}

}  // namespace

std::vector<std::string> rack_warnings(const Inventory& inventory) {
  const Shape& shape = inventory.common.shape;
  std::vector<std::string> warnings;
  for (const ListedController& listed : inventory.controllers) {
    const ControllerPolicy& controller = listed.policy;
    for (const Rack& rack : inventory.racks) {
      const std::vector<NodeId> held = neighbours_in(rack, shape, controller.node);
      if (held.size() <= shape.max_fault_budget()) continue;
      std::vector<std::string> names;
      for (const NodeId node : held) names.push_back(inventory.hosts[node.value]);
      warnings.push_back(fmt::format(
          "warning: {} holds {} of the {} neighbours of controller {}: {}. {}", rack.name,
          held.size(), shape.links(), inventory.hosts[controller.node.value], fold_hostlist(names),
          consequence(rack, inventory, controller.node, held.size())));
    }
  }
  return warnings;
}

}  // namespace toruscast
