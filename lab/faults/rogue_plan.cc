#include "lab/faults/rogue_plan.h"

#include <nlohmann/json.hpp>

namespace toruscast::lab {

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
         {"gang", fault - scenario.faults.data()},
         {"per_s", uint64_t(fault->per_s)},
         {"stolen_keys", keys}});
  }
  return json{{"acts", acts}}.dump(2);
}

}  // namespace toruscast::lab
