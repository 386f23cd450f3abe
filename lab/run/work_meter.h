// Counts the kinds of work that state adds to, on a sample of the nodes, while the load lasts.
#pragma once

#include <thread>

#include "lab/cluster/cluster.h"
#include "lab/scenario/scenario.h"

namespace toruscast::lab {

// It does nothing unless the scenario has routes and policy as a site does.
class WorkMeter {
 public:
  static constexpr std::array<std::string_view, 4> kNames = {
      "statements_checked", "signature_checks", "spare_copies", "files_made"};
  static std::string figure_name(std::string_view name) { return fmt::format("node_{}_s", name); }

  WorkMeter(const Scenario&, const Cluster&, RunTime from, const RunClock&);

  // By figure_name(), for one node and second. It waits for the end of the load.
  std::map<std::string, double> figures();

 private:
  void measure(const std::vector<NodeId>& nodes, Interval window, std::stop_token stop);

  const Folder& folder_;
  const RunClock& clock_;
  std::map<std::string, double> figures_;
  std::jthread thread_;
};

}  // namespace toruscast::lab
