#include "rollcall/findings.h"

#include <algorithm>
#include <iterator>

namespace toruscast::rollcall {
namespace {

Condition by_its_own_word(const Report& report) {
  const auto state = static_cast<State>(report.state);
  if (report.stuck_s > 0 || state >= State::kBehindRetention) return Condition::kStuck;
  return state == State::kReady ? Condition::kHealthy : Condition::kLagging;
}

Condition by_its_neighbours(const Shape& shape, NodeId node, std::span<const Report> survey) {
  size_t up = 0;
  size_t down = 0;
  for (Port port; port.value < shape.links(); ++port) {
    const Report& neighbour = survey[shape.neighbour(node, port).value];
    if (neighbour.answered) ++(has_port(neighbour.links_down, shape.opposite(port)) ? down : up);
  }
  return down > up ? Condition::kDead : Condition::kSilent;
}

bool is_stalled(const Shape& shape, NodeId node, std::span<const Report> survey) {
  for (Port port; port.value < shape.links(); ++port) {
    const Report& neighbour = survey[shape.neighbour(node, port).value];
    if (has_port(neighbour.stalled, shape.opposite(port))) return true;
  }
  return static_cast<State>(survey[node.value].state) == State::kRecovering;
}

}  // namespace

Findings::Findings(const Shape& shape, NodeId caller, size_t budget, std::span<const Report> survey)
    : highest_level(survey[caller.value].highest_level),
      blame(assign_blame(shape, caller, budget, survey)) {
  for (NodeId node; node.value < survey.size(); ++node) {
    const Report& report = survey[node.value];
    conditions.push_back(report.answered ? by_its_own_word(report)
                                         : by_its_neighbours(shape, node, survey));
    if (report.troubles & Report::kAlarm) alarms.push_back(node);
    if (is_stalled(shape, node, survey)) stalled_streams.push_back(node);
    if (report.troubles & Report::kLacksState) lacking_state.push_back(node);
    if (report.troubles & Report::kApplyFails) failing_apply.push_back(node);
    if (report.troubles & Report::kApplyIsHalted) halted_apply.push_back(node);
    const Report& own = survey[caller.value];
    if (report.answered &&
        (report.manifest != own.manifest || (report.troubles & Report::kLacksManifest)))
      other_manifest.push_back(node);
    if (report.answered && report.release != own.release) other_release.push_back(node);
    if (report.answered) highest_level = std::min(highest_level, report.highest_level);
    outage.cut.push_back(report.links_down);
    for (Port port; report.answered && port.value < shape.links(); ++port) {
      const NodeId neighbour = shape.neighbour(node, port);
      const Report& other = survey[neighbour.value];
      if (has_port(report.damaged_links(node), port))
        corrupting_cables.insert(std::minmax(node, neighbour));
      if (node < neighbour && other.answered &&
          (has_port(report.links_down, port) || has_port(other.links_down, shape.opposite(port)))) {
        cables_down.emplace_back(node, neighbour);
      }
    }
  }
  for (const Suspicion& suspicion : blame.suspicions) {
    // The caller is alone in a group if it left an entry behind in a crash, which is no lie.
    const bool proven =
        suspicion.nodes.size() == 1 && suspicion.nodes[0] != caller && !blame.beyond_budget;
    for (const NodeId node : suspicion.nodes) {
      Condition& condition = conditions[node.value];
      condition = std::max(condition, proven ? Condition::kLiar : Condition::kSuspect);
    }
  }
  for (const Condition condition : conditions) {
    outage.gone.push_back(condition > Condition::kSuspect);
  }
}

std::vector<Suspicion> Findings::open_suspicions() const {
  std::vector<Suspicion> open = blame.suspicions;
  std::erase_if(open, [this](const Suspicion& one) {
    return one.nodes.size() == 1 && conditions[one.nodes[0].value] == Condition::kLiar;
  });
  return open;
}

// A node that is silent, lagging or stuck cannot be counted on to relay. But it may be delivering,
// and then it has something to lose. So the model is asked both ways.
std::set<NodeId> Findings::stalled_without(const Shape& shape, NodeId root,
                                           std::span<const NodeId> leaving) const {
  const auto stalled = [&](Outage gone, std::span<const NodeId> also_gone) {
    for (const NodeId node : also_gone) gone.gone[node.value] = true;
    return would_stall(shape, root, gone);
  };
  std::set<NodeId> victims;
  if (conditions[root.value] == Condition::kDead) return victims;
  if (conditions[root.value] != Condition::kSilent) {
    std::ranges::copy(stalled(outage, leaving), std::inserter(victims, victims.end()));
  }
  Outage certain = outage;
  for (NodeId node; node.value < conditions.size(); ++node) {
    certain.gone[node.value] = conditions[node.value] >= Condition::kDead;
  }
  if (certain.gone != outage.gone) {
    std::ranges::set_difference(stalled(certain, leaving), stalled(certain, {}),
                                std::inserter(victims, victims.end()));
  }
  return victims;
}

std::vector<NodeId> Findings::nodes_that_are(Condition condition) const {
  std::vector<NodeId> nodes;
  for (NodeId node; node.value < conditions.size(); ++node) {
    if (conditions[node.value] == condition) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace toruscast::rollcall
