#include "lab/sim/supply_tracker.h"

#include "torus/trees.h"

namespace toruscast::lab {

void SupplyTracker::stopped(const Settings& settings) {
  for (const Controller& controller : settings.controllers) {
    held_when_stopped_[{settings.self, controller.source}] = held(settings.self, controller.source);
  }
  running_.erase(settings.self);
}

void SupplyTracker::disclaimed(NodeId node, Source source, Index floor, bool passes_on) {
  if (floor <= Index(1)) return;
  const Range now = held(node, source);
  auto& [trimmed_before, not_reached] = disclaimers_[{node, source}];
  // If the entry is in its own hole, it says what it would say once it had given that hole up.
  const auto store = running_.find(node);
  const bool in_hole = passes_on && store != running_.end() &&
                       std::ranges::any_of(store->second->holes(source), [&](const Hole& hole) {
                         return hole.is_open() && hole.from < floor && floor <= hole.to;
                       });
  trimmed_before = std::max(trimmed_before, in_hole ? floor : std::min(floor, now.from));
  if (floor > now.to) {
    not_reached = {std::min(not_reached.from, now.to), std::max(not_reached.to, floor)};
  }
}

size_t SupplyTracker::trees_that_can_supply(const Settings& settings, const Controller& root,
                                            Index index, const std::set<NodeId>& rogues) const {
  const Shape& shape = settings.shape;
  const Routes routes = routes_at(shape, root.node, settings.self);
  size_t count = 0;
  for (Port port; port.value < shape.links(); ++port) {
    NodeId node = shape.neighbour(settings.self, port);
    while (!rogues.contains(node) && !has_disclaimed(node, root.source, index)) {
      const Range range = held(node, root.source);
      count += range.contains(index);
      // Only a node that has not come this far passes its parent's copy on. No tree leads to the
      // controller, which has just its neighbours.
      if (index < range.to || node == root.node || settings.self == root.node) break;
      node = shape.neighbour(node, parent_port(shape, root.node, node, routes.in[port.value]));
    }
  }
  return count;
}

SupplyTracker::Range SupplyTracker::held(NodeId node, Source source) const {
  if (const auto store = running_.find(node); store != running_.end()) {
    return {store->second->floor(source), store->second->next(source)};
  }
  const auto last = held_when_stopped_.find({node, source});
  return last == held_when_stopped_.end() ? Range() : last->second;
}

bool SupplyTracker::has_disclaimed(NodeId node, Source source, Index index) const {
  const auto found = disclaimers_.find({node, source});
  return found != disclaimers_.end() &&
         (index < found->second.trimmed_before || found->second.not_reached.contains(index));
}

}  // namespace toruscast::lab
