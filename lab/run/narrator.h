#pragma once

#include <functional>
#include <map>

#include "lab/scenario/scenario.h"

namespace toruscast::lab {

// Says what a run is doing: each fault as it begins and ends, and the counts every second.
class Narrator {
 public:
  Narrator(const Scenario& scenario, std::function<void(const std::string&)> say);

  void tell(RunTime now, size_t acknowledged, uint64_t deliveries);

 private:
  const Scenario& scenario_;
  std::function<void(const std::string&)> say_;
  std::multimap<RunTime, std::string> events_;
  RunTime next_count_ = 1s;
};

}  // namespace toruscast::lab
