#include "cli/batches.h"

#include <numeric>

#include "cli/quorum_status.h"
#include "cli/survey.h"
#include "command/output.h"
#include "rollcall/restart_plan.h"

namespace toruscast::cli {
namespace {

std::vector<NodeId> controllers_of(const NodeStatus& node) {
  std::vector<NodeId> controllers;
  for (const Json& source : node.json.at("sources")) {
    if (source.at("removed") == false) controllers.emplace_back(source.at("node").get<uint32_t>());
  }
  return controllers;
}

Json to_json(const rollcall::RestartPlan& plan) {
  Json lists = Json::array();
  for (const std::vector<NodeId>& batch : plan.batches) lists.push_back(ids(batch));
  return {{"batches", lists}, {"unwell", ids(plan.unwell)}};
}

}  // namespace

Result<> batches(const BatchesOptions& options) {
  const NodeStatus node(options.socket);
  Result<std::vector<NodeId>> wanted = std::vector<NodeId>(node.shape.nodes());
  std::iota(wanted->begin(), wanted->end(), NodeId());
  if (options.hosts) wanted = node.hosts.resolve(*options.hosts);
  TRY(wanted);
  const rollcall::Findings findings = survey(options.socket, node, options.timeout_s);
  const rollcall::RestartPlan plan = rollcall::plan_restarts(
      node.shape, node.json.at("fault_budget"), findings.outage, controllers_of(node), *wanted);

  // A script may not look at the exit status, so a plan that cannot be finished is not printed.
  const std::string wrong = fmt::to_string(fmt::join(describe(findings, node.hosts), "; "));
  if (!plan.indispensable.empty()) {
    return fail("a restart of {} would stall a stream or lose the quorum. {}",
                node.hosts.fold(plan.indispensable),
                wrong.empty()
                    ? "This shape has too few links to spare them, so name only other hosts"
                    : "Mend the torus first, or name only other hosts; already " + wrong);
  }
  if (plan.batches.empty()) return fail("none of these nodes is well; {}", wrong);
  if (!plan.unwell.empty())
    warn(fmt::format("left out, since they are not well: {}", node.hosts.fold(plan.unwell)));
  if (const std::string change = QuorumStatus(node).unfinished_change(); !change.empty())
    warn(change);
  if (options.json) {
    print_line(to_json(plan).dump());
    return {};
  }
  for (const std::vector<NodeId>& batch : plan.batches) print_line(node.hosts.fold(batch));
  return {};
}

}  // namespace toruscast::cli
