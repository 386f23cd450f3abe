// One machine's part in a run on several.
#pragma once

#include "lab/fleet/roster.h"
#include "lab/fleet/summary.h"
#include "lab/run/run.h"

namespace toruscast::lab {

struct Membership {
  Roster roster;
  ClusterKeys keys;
  // For partitions that are made outside the lab: this machine's nodes count as under a fault while
  // it cannot hear the first host.
  bool excuse_silence = false;
  bool floor = false;  // play the floor, and start no daemons
  Path checkpoint;     // empty if the run need not outlast the loss of all machines
};

// If the run is under way, this machine rejoins it with whatever the folder still holds.
Result<Summary> run_host(const Scenario&, const Membership&, const Folder&, const RunOptions&);

}  // namespace toruscast::lab
