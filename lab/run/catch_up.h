// Decides when a node that was under a fault has caught up, and counts towards latency again.
#pragma once

#include "lab/faults/health.h"
#include "lab/load/feed.h"
#include "lab/load/watcher.h"

namespace toruscast::lab {

using Feeds = std::map<Source, Feed>;

// All that has been acknowledged by the controllers that are under no fault now.
Heads owed_heads(const Ledger& ledger, const Health& health);

// The stream moves on while a node catches up. So the node runs laps, each to all that was
// acknowledged when the lap began, and has caught up when a lap is short and it says it is ready.
class CatchUp {
 public:
  CatchUp(const Shape&, const Folder&, const Ledger&, const Feeds&, const Watcher&, Health&,
          const RunClock&);

  // Call it often.
  void look();

 private:
  struct Chase {
    RunTime since = kNever;
    uint64_t held_at_first = 0;
    RunTime lap_began{};
    Heads goal;
  };

  bool finished_lap(NodeId node, const Chase& chase) const;
  uint64_t held_by(NodeId node) const;

  const RunTime short_lap_;
  const Folder& folder_;
  const Ledger& ledger_;
  const Feeds& feeds_;
  const Watcher& watcher_;
  Health& health_;
  const RunClock& clock_;
  std::map<NodeId, Chase> chases_;
};

}  // namespace toruscast::lab
