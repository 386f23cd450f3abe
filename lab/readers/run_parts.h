#pragma once

#include "lab/faults/health.h"
#include "lab/load/watcher.h"

namespace toruscast::lab {

// The parts of a run that its readers work with.
struct RunParts {
  const Scenario& scenario;
  const Cluster& cluster;
  const Watcher& watcher;
  const Health& health;
  const Payloads& payloads;
  const RunClock& clock;
  Ledger& ledger;
};

}  // namespace toruscast::lab
