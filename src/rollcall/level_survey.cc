#include "rollcall/level_survey.h"

#include <algorithm>

#include "torus/sentinels.h"

namespace toruscast::rollcall {
namespace {

bool seems_to_run(const Shape& shape, NodeId node, std::span<const Report> reports) {
  int balance = 0;
  for (Port port; port.value < shape.links(); ++port) {
    const Report& neighbour = reports[shape.neighbour(node, port).value];
    if (neighbour.answered)
      balance += has_port(neighbour.links_down, shape.opposite(port)) ? -1 : 1;
  }
  return balance > 0;
}

}  // namespace

LevelSurvey::LevelSurvey(const Shape& shape, size_t fault_budget, std::span<const Report> reports,
                         Level level, std::span<const NodeId> left_behind) {
  const auto supports = [&](NodeId node) {
    return reports[node.value].answered && reports[node.value].highest_level >= level;
  };
  for (NodeId node; node.value < reports.size(); ++node) {
    if (supports(node) || std::ranges::binary_search(left_behind, node)) continue;
    if (reports[node.value].answered) {
      too_old.push_back(node);
      continue;
    }
    absent.push_back(node);
    if (seems_to_run(shape, node, reports)) unheard.push_back(node);
  }
  has_too_many_unheard = unheard.size() > fault_budget;
  const size_t voters = std::ranges::count_if(sentinels_of(shape), supports);
  has_quorum = voters >= sentinel_quorum(shape);
}

}  // namespace toruscast::rollcall
