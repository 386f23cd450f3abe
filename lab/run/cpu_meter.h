#pragma once

#include <functional>
#include <map>
#include <optional>
#include <thread>

#include "lab/scenario/scenario.h"

namespace toruscast::lab {

// The cores that each healthy node uses, from `from` to the end of the load. It samples on a thread
// of its own, which nothing else can hold up.
class CpuMeter {
 public:
  using Reader = std::function<std::optional<Duration>(NodeId)>;

  CpuMeter(const Scenario&, const std::vector<NodeId>& nodes, RunTime from, const RunClock&,
           Reader);

  // Waits for the end of the load.
  const std::map<NodeId, double>& cores();

 private:
  std::map<NodeId, double> cores_;
  std::jthread thread_;
};

}  // namespace toruscast::lab
