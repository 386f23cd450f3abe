#include "cli/torus_metrics.h"

#include <cmath>

#include "cli/survey.h"

namespace toruscast::cli {
namespace {

using rollcall::Findings;

// Beside a dead node no roll call is ever complete, and every controller is scraped all day.
constexpr size_t kMaxRounds = 3;
// A dead rack must not add thousands of series on each controller.
constexpr size_t kMaxNamed = 32;

std::vector<rollcall::Report> call_roll_briefly(const std::string& socket, const NodeStatus& node) {
  const Time deadline = after_seconds(1);
  client::Connection connection(socket);
  std::vector<rollcall::Report> reports = call_roll(connection, node);
  for (size_t rounds = 1;
       rounds < kMaxRounds && !std::ranges::all_of(reports, &rollcall::Report::answered) &&
       std::chrono::steady_clock::now() < deadline;
       ++rounds)
    reports = call_roll(connection, node);
  return reports;
}

class TorusScrape {
 public:
  TorusScrape(Scrape& scrape, const NodeStatus& node, std::vector<rollcall::Report> reports)
      : scrape_(scrape),
        node_(node),
        reports_(std::move(reports)),
        findings_(node.shape, node.self, node.json.at("fault_budget"), reports_) {}

  void add_nodes() {
    using enum rollcall::Condition;
    const std::pair<std::string, std::vector<NodeId>> conditions[] = {
        {"well", findings_.nodes_that_are(kHealthy)},
        {"suspect", findings_.nodes_that_are(kSuspect)},
        {"lagging", findings_.nodes_that_are(kLagging)},
        {"stuck", findings_.nodes_that_are(kStuck)},
        {"silent", findings_.nodes_that_are(kSilent)},
        {"dead", findings_.nodes_that_are(kDead)},
        {"lying", findings_.nodes_that_are(kLiar)},
        {"alarm", findings_.alarms},
        {"stalled-stream", findings_.stalled_streams},
        {"lacking-state", findings_.lacking_state},
        {"failing-apply", findings_.failing_apply},
        {"halted-apply", findings_.halted_apply}};
    for (const auto& [condition, nodes] : conditions)
      add("torus_nodes", "Nodes in this condition.", double(nodes.size()),
          {{"condition", condition}});
    for (const auto& [condition, nodes] : conditions | std::views::drop(1)) {
      for (const NodeId id : nodes | std::views::take(kMaxNamed)) {
        add("torus_node_unwell", "1 for each of the first 32 nodes in this condition.", 1,
            {{"condition", condition}, {"node", node_.hosts.name(id)}});
      }
    }
    add("torus_cables_down", "Links that are down between nodes that both answer.",
        double(findings_.cables_down.size()));
    for (const auto& [topic, is_down] : find_owners_down(node_, findings_)) {
      add("torus_owner_down", "1 if no controller that may change this state topic answers.",
          is_down, {{"topic", topic}});
    }
  }

  void add_suspects() {
    add("torus_beyond_budget",
        "1 if it takes more liars than the fault budget to explain the forgeries.",
        findings_.blame.beyond_budget ? 1 : 0);
    std::set<std::string> groups;
    for (const rollcall::Suspicion& each : findings_.open_suspicions())
      groups.insert(node_.hosts.fold(each.nodes));
    for (const std::string& group : groups | std::views::take(kMaxNamed))
      add("torus_suspects", "1 for each group of nodes of which one has lied.", 1,
          {{"nodes", group}});
  }

  // A liar can say what it likes of itself, so it is left out.
  void add_latency() {
    std::vector<std::pair<double, NodeId>> latencies;
    for (NodeId id; id.value < reports_.size(); ++id) {
      const rollcall::Report& report = reports_[id.value];
      if (report.has_time() && findings_.conditions[id.value] != rollcall::Condition::kLiar)
        latencies.emplace_back(report.held / 1e6, id);
    }
    if (latencies.empty()) return;
    std::ranges::sort(latencies);
    for (const double share : {0.5, 0.9, 0.99, 1.0}) {
      const auto count = static_cast<size_t>(std::ceil(share * double(latencies.size())));
      add("torus_delivery_seconds",
          "Within this time of its admission, this share of the nodes had their newest message of "
          "this controller on disk.",
          latencies[count - 1].first, {{"share", fmt::format("{}", share)}});
    }
    add("torus_slowest_node", "The id of the node that took longest.",
        latencies.back().second.value);
  }

 private:
  void add(std::string_view name, std::string_view help, double value, Scrape::Labels labels = {}) {
    labels.push_back({"cluster", text(node_.json, "cluster")});
    scrape_.add(name, help, value, std::move(labels));
  }

  Scrape& scrape_;
  const NodeStatus& node_;
  const std::vector<rollcall::Report> reports_;
  const Findings findings_;
};

}  // namespace

void add_torus_metrics(Scrape& scrape, const std::string& socket, const NodeStatus& node) {
  TorusScrape torus(scrape, node, call_roll_briefly(socket, node));
  torus.add_nodes();
  torus.add_suspects();
  torus.add_latency();
}

}  // namespace toruscast::cli
