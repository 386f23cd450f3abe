#include "lab/scenario/scenario.h"

#include <algorithm>
#include <set>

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

bool Scenario::has_caps() const {
  return std::ranges::count(faults, Fault::kCap, &Fault::kind) > 0;
}

std::set<NodeId> Scenario::capped_nodes() const {
  std::set<NodeId> nodes;
  for (const Fault& fault : faults)
    nodes.insert(fault.capped_nodes.begin(), fault.capped_nodes.end());
  return nodes;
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

std::vector<Phase> Scenario::phases() const {
  std::set<RunTime> edges = {0us, duration};
  for (const Fault& fault : faults) {
    edges.insert({std::min(fault.during.from, duration), std::min(fault.during.until, duration)});
  }
  std::vector<Phase> phases;
  for (auto edge = edges.begin(); *edge < duration; ++edge) {
    Phase& phase = phases.emplace_back(Phase{.during = {*edge, *std::next(edge)}});
    std::vector<std::string> names;
    for (const Fault& fault : faults) {
      if (fault.during.contains(*edge)) {
        names.emplace_back(fault.name());
        phase.has_faults = true;
        phase.fault_begins |= fault.during.from == *edge;
      } else if (fault.during.until == *edge) {
        names.push_back(fmt::format("after {}", fault.name()));
      }
    }
    phase.what = names.empty() ? "calm" : fmt::format("{}", fmt::join(names, " + "));
  }
  return phases;
}

}  // namespace toruscast::lab
