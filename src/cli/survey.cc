#include "cli/survey.h"

#include "client/connection.h"

namespace toruscast::cli {

using rollcall::Condition;

std::vector<rollcall::Report> call_roll(client::Connection& connection, const NodeStatus& node) {
  std::vector<rollcall::Report> reports(node.shape.nodes());
  const Reply reply = connection.ask(request::CallRoll{}, 5s);
  const ByteSpan answers = client::expect<reply::Roll>(connection, reply).answers;
  if (answers.size() != reports.size() * rollcall::Report::kBytes) connection.give_up_on_nonsense();
  for (size_t id = 0; id < reports.size(); ++id) reports[id] = rollcall::read_report(answers, id);
  return reports;
}

std::vector<rollcall::Report> hear_all(const std::string& socket, const NodeStatus& node,
                                       double timeout_s) {
  const Time deadline = after_seconds(timeout_s);
  client::Connection connection(socket);
  std::vector<rollcall::Report> reports;
  const auto is_complete = [&](const rollcall::Report& one) {
    return one.answered >= node.shape.links();
  };
  do {
    reports = call_roll(connection, node);
  } while (!std::ranges::all_of(reports, is_complete) &&
           std::chrono::steady_clock::now() < deadline);
  return reports;
}

rollcall::Findings survey(const std::string& socket, const NodeStatus& node, double timeout_s) {
  return {node.shape, node.self, node.json.at("fault_budget"), hear_all(socket, node, timeout_s)};
}

Json ids(const std::vector<NodeId>& nodes) {
  Json list = Json::array();
  for (const NodeId node : nodes) list.push_back(node.value);
  return list;
}

std::map<std::string, bool> find_owners_down(const NodeStatus& node,
                                             const rollcall::Findings& findings) {
  const auto is_down = [&](NodeId owner) {
    const Condition condition = findings.conditions[owner.value];
    return condition == Condition::kDead || condition == Condition::kSilent;
  };
  std::map<std::string, bool> down;
  for (const auto& [topic, owners] : node.topic_owners())
    down[topic] = std::ranges::all_of(owners, is_down);
  return down;
}

std::vector<std::string> describe(const rollcall::Findings& findings, const Hosts& hosts) {
  std::vector<std::string> phrases;
  const auto list = [&](std::string_view label, const std::vector<NodeId>& nodes) {
    if (!nodes.empty()) phrases.push_back(fmt::format("{}: {}", label, hosts.fold(nodes)));
  };
  list("alarm on", findings.alarms);
  if (findings.blame.beyond_budget) phrases.push_back("more liars than the fault budget");
  list("stuck", findings.nodes_that_are(Condition::kStuck));
  list("stalled stream of", findings.stalled_streams);
  list("lying", findings.nodes_that_are(Condition::kLiar));
  for (const auto& [nodes, accuser, accused] : findings.open_suspicions()) {
    phrases.push_back(fmt::format("suspect: one of {}, seen on the cable from {} to {}",
                                  hosts.fold(nodes), hosts.name(accused), hosts.name(accuser)));
  }
  list("dead", findings.nodes_that_are(Condition::kDead));
  list("silent", findings.nodes_that_are(Condition::kSilent));
  list("lagging", findings.nodes_that_are(Condition::kLagging));
  list("lacking state", findings.lacking_state);
  list("apply stuck or dead", findings.halted_apply);
  list("apply failing", findings.failing_apply);
  list("another version of the manifest", findings.other_manifest);
  list("another release", findings.other_release);
  for (const auto& [a, b] : findings.cables_down) {
    phrases.push_back(fmt::format("cable down: {} to {}", hosts.name(a), hosts.name(b)));
  }
  for (const auto& [a, b] : findings.corrupting_cables) {
    phrases.push_back(fmt::format("cable corrupts: {} to {}", hosts.name(a), hosts.name(b)));
  }
  return phrases;
}

}  // namespace toruscast::cli
