#include "lab/run/cpu_meter.h"

#include <algorithm>

namespace toruscast::lab {

CpuMeter::CpuMeter(const Scenario& scenario, const std::vector<NodeId>& nodes, RunTime from,
                   const RunClock& clock, Reader read) {
  const Interval window{from, scenario.duration};
  std::vector<NodeId> healthy = nodes;
  std::erase_if(healthy, [&](NodeId node) {
    return std::ranges::any_of(scenario.faults_on(node),
                               [&](const Fault* fault) { return window.overlaps(fault->during); });
  });

  thread_ = std::jthread([=, this, &clock](std::stop_token stop) {
    if (window.from >= window.until || !clock.sleep_until(window.from, stop)) return;
    std::map<NodeId, std::pair<RunTime, Duration>> first;
    for (NodeId node : healthy) {
      if (const std::optional<Duration> used = read(node)) first[node] = {clock.now(), *used};
    }
    if (!clock.sleep_until(window.until, stop)) return;
    for (const auto& [node, sample] : first) {
      if (const std::optional<Duration> used = read(node)) {
        const RunTime elapsed = std::max(clock.now() - sample.first, 1us);
        cores_[node] = to_seconds(*used - sample.second) / to_seconds(elapsed);
      }
    }
  });
}

const std::map<NodeId, double>& CpuMeter::cores() {
  if (thread_.joinable()) thread_.join();
  return cores_;
}

}  // namespace toruscast::lab
