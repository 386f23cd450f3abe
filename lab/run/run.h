// One run of a scenario on real processes: up, load, faults, drain, down, check.
#pragma once

#include <functional>

#include "lab/cluster/folder.h"
#include "lab/run/report.h"

namespace toruscast::lab {

struct RunOptions {
  RunTime from{};  // CPU is measured from here on
  // Told what is happening, a line at a time.
  std::function<void(const std::string&)> say;
  bool stages = false;       // trace the nodes, and report where the time went
  std::string before_start;  // see Cluster
  size_t changes = 0;        // of the manifest, which somebody may push during the run
};

// An error means that the run could not be made. A broken promise is in the report.
Result<Report> run_scenario(const Scenario&, const Folder&, const RunOptions&);

// The same traffic written to the same disk by a thread for each node, with no network.
Result<Report> run_floor(const Scenario&, const Folder&, const RunOptions&);

// When a floor leaves each node out of its figures. Its nodes have nothing to catch up on.
Outages planned_outages(const Scenario&);

}  // namespace toruscast::lab
