// How long each message kept the healthy nodes waiting. Pure arithmetic.
#pragma once

#include "lab/check/wait_sample.h"
#include "lab/faults/health.h"
#include "lab/load/arrivals.h"

namespace toruscast::lab {

// It keeps the slowest node's wait for every message, and every node's wait only for a sample of
// them. The nodes may be added in any order.
class Waits {
 public:
  struct Wait {
    size_t message;
    RunTime last_node;            // kNever if a healthy node never had it
    std::vector<uint32_t> hosts;  // after a merge: those on which a node waited that long
  };
  struct Longest {
    RunTime wait = kNoWait;
    NodeId node;
    size_t message = 0;
  };

  Waits(std::span<const Planned> messages, Outages outages, RunTime run_end);

  // No node waits for this message. Call it before any node is added.
  void leave_out(size_t message) { left_out_[message] = true; }

  // Of the messages due from `since` on.
  void add(NodeId node, const Arrivals& arrivals, RunTime since = {});

  // What the nodes of one machine add up to, for the machine that merges them.
  struct Partial {
    std::vector<RunTime> slowest;  // by message; kNoWait if no healthy node waited for it
    std::vector<bool> excused;     // its controller was under a fault while it was on its way
    WaitSample sample;
    Longest longest;
    size_t stalled_nodes = 0;  // those that waited over a second while they were healthy
  };
  const Partial& partial() const { return all_; }
  Result<> add(const Partial& partial, uint32_t host);

  // Leaves out the messages that are excused, or that no healthy node waited for.
  std::vector<Wait> per_message() const;

 private:
  const Outage* first_outage(NodeId node, Interval during) const;

  std::span<const Planned> messages_;
  Outages outages_;
  RunTime run_end_;
  std::vector<bool> left_out_;  // by message
  Partial all_;
  std::vector<std::vector<uint32_t>> slowest_hosts_;  // by message
};

}  // namespace toruscast::lab
