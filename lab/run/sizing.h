// How a run's logs are laid out, and whether this machine can hold the run.
#pragma once

#include <map>

#include "lab/host/files.h"
#include "lab/scenario/scenario.h"

namespace toruscast::lab {

// The limits of each node's log. They include spare segments for the whole run, as a log in
// production has, except where a restart or a copy of the disk would spend its time on them.
// Nodes that rejoin a run get none either.
Result<std::map<NodeId, LogLimits>> size_run(const Scenario& scenario,
                                             std::span<const NodeId> nodes, bool rejoining,
                                             const Path& folder);

}  // namespace toruscast::lab
