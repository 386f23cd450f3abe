// Which nodes are under a fault or catching up from one, and when they were.
#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "base/ids.h"
#include "lab/scenario/clock.h"

namespace toruscast::lab {

// Faults that overlap, or that strike before the node has caught up, make one outage.
struct Outage {
  RunTime from{};
  RunTime fault_ended = kNever;
  RunTime caught_up = kNever;
  uint64_t messages_caught_up = 0;

  Interval whole() const { return {from, caught_up}; }
};

using Outages = std::map<NodeId, std::vector<Outage>>;

// Safe to use from several threads.
class Health {
 public:
  void fault_began(NodeId node, RunTime at);
  void fault_ended(NodeId node, RunTime at);
  // Ignored if another fault has struck since the one that ended at `since`.
  void caught_up(NodeId node, RunTime since, RunTime at, uint64_t messages);
  // Of a node on another machine, which is under a fault until it has caught up.
  void overhear(NodeId node, Interval outage);

  bool under_fault(NodeId node) const;
  // Neither under a fault, nor catching up from one.
  bool is_healthy(NodeId node) const { return !under_fault(node) && !catching_up().contains(node); }
  // Each with the time at which its fault ended.
  std::map<NodeId, RunTime> catching_up() const;
  Outages outages() const;

 private:
  mutable std::mutex mutex_;
  std::map<NodeId, int> active_faults_;
  Outages outages_;
};

}  // namespace toruscast::lab
