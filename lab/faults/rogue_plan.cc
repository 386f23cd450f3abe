#include "lab/faults/rogue_plan.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <numeric>

namespace toruscast::lab {
namespace {

// The controller's ports, with those first that an equivocator shows the true value. Its helpers
// come first, where their lies cost that value a tree. Neighbours that may fall silent come last,
// so that the stream can move again when the fault ends.
std::vector<int> favoured_ports(const Scenario& scenario, NodeId controller) {
  enum Use { kHelper, kHealthy, kUnreliable };
  const auto use = [&](int port) {
    const NodeId neighbour = scenario.shape.neighbour(controller, Port(uint8_t(port)));
    Use found = kHealthy;
    for (const Fault& fault : scenario.faults) {
      if (std::ranges::count(fault.cables, cable_between(controller, neighbour)) > 0) {
        return kUnreliable;
      }
      if (!std::ranges::binary_search(fault.nodes, neighbour)) continue;
      if (fault.kind != Fault::kLie) return kUnreliable;
      found = kHelper;
    }
    return found;
  };
  std::vector<int> ports(scenario.shape.links());
  std::iota(ports.begin(), ports.end(), 0);
  std::ranges::stable_sort(ports, {}, use);
  return ports;
}

}  // namespace

std::string rogue_plan(const Scenario& scenario, NodeId node, const Folder& folder,
                       const RunClock& clock) {
  using nlohmann::json;
  json acts = json::array();
  for (const Fault* fault : scenario.faults_on(node)) {
    if (!fault->is_rogue()) continue;
    json keys = json::object();
    for (NodeId controller : fault->stolen_key ? scenario.controllers : std::vector<NodeId>()) {
      keys[std::to_string(controller.value)] = (folder.home(controller) / "signing.key").string();
    }
    const Interval& during = fault->during;
    acts.push_back(
        {{"kind", fault->name()},
         {"from_unix_ns", clock.unix_ns(during.from)},
         {"until_unix_ns", during.until == kNever ? json() : json(clock.unix_ns(during.until))},
         {"gang", scenario.gang(*fault)},
         {"favoured", favoured_ports(scenario, node)},
         {"per_s", uint64_t(fault->per_s)},
         {"delay_us", fault->delay / 1us},
         {"percent", fault->percent},
         {"ahead", fault->ahead},
         {"form", fault->form},
         {"into_spares", fault->into_spares},
         {"stolen_keys", keys}});
  }
  return json{{"acts", acts}}.dump(2);
}

}  // namespace toruscast::lab
