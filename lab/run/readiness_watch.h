// Asks every healthy node, throughout the load, whether it is ready.
#pragma once

#include <thread>

#include "lab/cluster/cluster.h"
#include "lab/run/report.h"

namespace toruscast::lab {

class ReadinessWatch {
 public:
  // It asks nobody unless the scenario has `watch_readiness`.
  ReadinessWatch(const Scenario&, const Cluster&, const Health&, const RunClock&);

  // Waits for the end of the load.
  std::vector<Unreadiness> findings();

 private:
  void watch(RunTime until, std::stop_token stop);

  const Cluster& cluster_;
  const Health& health_;
  const RunClock& clock_;
  std::map<NodeId, Unreadiness> findings_;
  std::jthread thread_;
};

}  // namespace toruscast::lab
