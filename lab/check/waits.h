// How long each message kept the healthy nodes waiting. Pure arithmetic.
#pragma once

#include "lab/faults/health.h"
#include "lab/load/arrivals.h"
#include "lab/scenario/traffic.h"

namespace toruscast::lab {

// It keeps only the slowest few nodes of each message, so it does not grow with the cluster, and
// the nodes may be added in any order.
class Waits {
 public:
  struct Wait {
    size_t message;
    RunTime last_node;   // kNever if a healthy node never had it
    RunTime most_nodes;  // until 99.9% of the nodes had it
  };

  Waits(std::span<const Planned> messages, size_t cluster_nodes, Outages outages, RunTime run_end);

  // Of the messages due from `since` on.
  void add(NodeId node, const Arrivals& arrivals, RunTime since = {});

  // What the nodes of one machine add up to, for the machine that merges them.
  struct Partial {
    std::vector<RunTime> slowest;
    std::vector<bool> excused;
    size_t stalled_nodes = 0;
  };
  static constexpr RunTime kNobody = RunTime::min();  // in `slowest`
  Partial partial() const { return {slowest_, excused_, stalled_nodes_}; }
  Result<> add(const Partial& partial);

  // Leaves out the messages that no healthy node waited for.
  std::vector<Wait> per_message() const;
  // Those that waited over a second for a message while they were healthy.
  size_t stalled_nodes() const { return stalled_nodes_; }

 private:
  const Outage* first_outage(NodeId node, Interval during) const;
  void keep(size_t message, RunTime wait);

  std::span<const Planned> messages_;
  Outages outages_;
  RunTime run_end_;
  size_t kept_;
  std::vector<RunTime> slowest_;  // `kept_` for each message, longest first
  std::vector<bool> excused_;     // its controller was under a fault while it was on its way
  size_t stalled_nodes_ = 0;
};

struct Percentiles {
  RunTime p50{}, p99{}, max{};
};
Percentiles percentiles(std::vector<RunTime> times);

}  // namespace toruscast::lab
