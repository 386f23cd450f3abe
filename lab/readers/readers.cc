#include "lab/readers/readers.h"

#include "lab/host/parallel.h"
#include "lab/readers/final_table.h"

namespace toruscast::lab {
namespace {

// How long all readers together may wait for a node that is still working off its backlog.
constexpr RunTime kReadersPatience = 20s;

}  // namespace

std::vector<NodeId> one_in(uint32_t count, const std::vector<NodeId>& nodes, double fraction) {
  std::vector<NodeId> chosen;
  for (size_t first = 0; count > 0 && first < nodes.size(); first += count)
    chosen.push_back(
        nodes[first + size_t(fraction * std::min<size_t>(count, nodes.size() - first))]);
  return chosen;
}

std::vector<NodeId> unstruck_nodes(const Scenario& scenario, const Cluster& cluster) {
  std::vector<NodeId> nodes = cluster.nodes();
  std::erase_if(nodes, [&](NodeId node) { return !scenario.faults_on(node).empty(); });
  return nodes;
}

Result<> Readers::start() {
  const Scenario& scenario = run_.scenario;
  const ReaderPlan& plan = scenario.readers;
  // A node that comes back from a fault is the likeliest to give an old value.
  std::vector<NodeId> honest = run_.cluster.nodes();
  std::erase_if(honest, [&](NodeId node) { return scenario.strikes(node, &Fault::is_rogue); });
  for (NodeId node : one_in(scenario.has_state ? plan.get_one_in : 0, honest, 0.3))
    getters_.emplace_back(node, run_);
  for (NodeId node : one_in(plan.apply_one_in, unstruck_nodes(scenario, run_.cluster), 0.7))
    TRY(appliers_.emplace_back(node, run_).start());
  return {};
}

Readings Readers::finish(std::vector<std::string>& problems) {
  Readings readings;
  std::vector<std::string> failures;
  const RunTime give_up_at = run_.clock.now() + kReadersPatience;
  for (Getter& getter : getters_) readings.add(getter.finish());
  if (run_.scenario.has_state) read_final_tables(give_up_at, readings, failures);
  for (ApplyRunner& applier : appliers_) {
    if (const Result<> done = applier.finish(give_up_at, readings); !done)
      failures.push_back(done.error());
  }
  if (!run_.scenario.safe_only) problems.insert(problems.end(), failures.begin(), failures.end());
  return readings;
}

void Readers::read_final_tables(RunTime give_up_at, Readings& readings,
                                std::vector<std::string>& failures) const {
  std::vector<NodeId> nodes = run_.cluster.nodes();
  std::erase_if(nodes, [&](NodeId node) {
    return run_.health.under_fault(node) || run_.scenario.strikes(node, &Fault::is_rogue);
  });
  std::mutex mutex;
  std::vector<std::string> refusals;
  in_parallel(nodes.size() * kTableTopics.size(), [&](size_t i) -> Result<> {
    const NodeId node = nodes[i % nodes.size()];
    const std::string_view topic = kTableTopics.at(i / nodes.size());
    const Result<FinalTable> table = read_final_table(node, topic, run_, give_up_at);
    const std::lock_guard lock(mutex);
    if (table) readings.tables.push_back(*table);
    if (!table) refusals.push_back(fmt::format("{} on node {}: {}", topic, node, table.error()));
    return {};
  });
  if (refusals.empty()) return;
  failures.push_back(fmt::format("{} tables of healthy nodes cannot be read, such as {}",
                                 refusals.size(), refusals.front()));
}

}  // namespace toruscast::lab
