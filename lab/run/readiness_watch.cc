#include "lab/run/readiness_watch.h"

#include "lab/cluster/status.h"

namespace toruscast::lab {
namespace {

constexpr RunTime kAskEachNodeEvery = 500ms;

}  // namespace

ReadinessWatch::ReadinessWatch(const Scenario& scenario, const Cluster& cluster,
                               const Health& health, const RunClock& clock)
    : cluster_(cluster), health_(health), clock_(clock) {
  if (!scenario.watches_readiness) return;
  thread_ =
      std::jthread([this, end = scenario.duration](std::stop_token stop) { watch(end, stop); });
}

// The questions are spread over the period, so that no machine answers them all at once.
void ReadinessWatch::watch(RunTime until, std::stop_token stop) {
  const std::vector<NodeId>& nodes = cluster_.nodes();
  RunTime due{};
  for (size_t turn = 0; due < until && clock_.sleep_until(due, stop); ++turn) {
    due = std::max(due + kAskEachNodeEvery / std::ssize(nodes), clock_.now());
    const NodeId node = nodes[turn % nodes.size()];
    if (!health_.is_healthy(node)) continue;
    const Result<NodeStatus> status = ask_state(cluster_.folder().socket(node), 2s);
    if ((status && status->ready()) || !health_.is_healthy(node)) continue;
    const double now_s = to_seconds(clock_.now());
    const Unreadiness first{node.value, now_s, now_s, 0, status ? status->reason : status.error()};
    Unreadiness& finding = findings_.try_emplace(node, first).first->second;
    finding.last_s = now_s;
    ++finding.answers;
  }
}

std::vector<Unreadiness> ReadinessWatch::findings() {
  if (thread_.joinable()) thread_.join();
  std::vector<Unreadiness> all;
  for (const auto& [node, finding] : findings_) all.push_back(finding);
  return all;
}

}  // namespace toruscast::lab
