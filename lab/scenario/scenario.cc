#include "lab/scenario/scenario.h"

#include <algorithm>

namespace toruscast::lab {

uint64_t Scenario::payload_bytes() const {
  uint64_t total = 0;
  for (const Planned& message : messages) total += message.bytes;
  return total;
}

std::vector<const Fault*> Scenario::faults_on(NodeId node) const {
  std::vector<const Fault*> found;
  for (const Fault& fault : faults) {
    if (std::ranges::binary_search(fault.nodes, node)) found.push_back(&fault);
  }
  return found;
}

bool Scenario::strikes(NodeId node, bool (Fault::*sort)() const) const {
  return std::ranges::any_of(faults_on(node), sort);
}

std::vector<Source> Scenario::compromised() const {
  std::vector<Source> sources;
  for (NodeId node : controllers) {
    if (strikes(node, &Fault::floods) || strikes(node, &Fault::equivocates)) {
      sources.emplace_back(node.value);
    }
  }
  return sources;
}

uint64_t Scenario::gang(const Fault& fault) const {
  const auto helps = [&](const Fault& other) {
    return fault.equivocates() && other.kind == Fault::kLie && other.stolen_key &&
           other.during.from < fault.during.until && fault.during.from < other.during.until;
  };
  const auto helper = std::ranges::find_if(faults, helps);
  return (helper != faults.end() ? &*helper : &fault) - faults.data();
}

RunTime Scenario::last_event() const {
  RunTime last = duration;
  for (const Fault& fault : faults) {
    last = std::max(last, fault.during.until == kNever ? fault.during.from : fault.during.until);
  }
  return last;
}

}  // namespace toruscast::lab
