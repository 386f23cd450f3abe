// Where the time of a run's messages went, stage by stage. docs/development/stages.md defines each
// figure.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "lab/cluster/folder.h"
#include "lab/load/ledger.h"
#include "lab/scenario/scenario.h"
#include "lab/stages/journey.h"
#include "lab/stages/least_costs.h"

namespace toruscast::lab {

struct Breakdown {
  std::vector<Journey> journeys;
  LeastCosts least;

  // For a profiler that runs beside the lab.
  Time measured_from, measured_until;
  std::map<NodeId, double> cores;
  std::map<NodeId, NodeWork> work;
};

// Once the nodes have stopped, it reads and removes their traces. It leaves out the nodes that any
// fault strikes, and the messages that were due before `from`.
Result<Breakdown> break_down(const Scenario&, const Folder&, const Ledger&, const RunClock&,
                             RunTime from);

nlohmann::ordered_json breakdown_json(const Breakdown&);
std::string breakdown_text(const Breakdown&);

}  // namespace toruscast::lab
