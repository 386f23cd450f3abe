// Every node's wait for a regular sample of the messages, and what follows from it.
#pragma once

#include <map>

#include "lab/scenario/traffic.h"
#include "torus/shape.h"

namespace toruscast::lab {

// In place of a wait that does not count, because the node was under a fault.
constexpr RunTime kNoWait = RunTime::min();

struct Percentiles {
  RunTime p50{}, p99{}, max{};
};
Percentiles percentiles(std::vector<RunTime> times);

// The links on a shortest path.
size_t hops_between(const Shape& shape, NodeId a, NodeId b);

struct WaitSample {
  static constexpr size_t kMostMessages = 1500;

  // The healthy nodes' waits for one message, which must be in the sample.
  std::vector<std::pair<NodeId, RunTime>> waits_for(size_t message) const;
  bool has(size_t message) const { return !by_node.empty() && message % stride == 0; }

  // Until 99% of the healthy nodes had the message.
  RunTime most_nodes(size_t message) const;

  // Where a slow message began to be late: the late nodes that are nearest to its controller. A
  // node's delay is its wait less what is `usual` at its distance, and it is late if that is
  // more than half of the longest delay.
  std::vector<NodeId> first_late_nodes(size_t message, const Shape& shape, NodeId controller,
                                       std::span<const RunTime> usual) const;

  size_t stride = 1;
  std::map<NodeId, std::vector<RunTime>> by_node;  // for the messages 0, stride, 2 * stride, ...
};

}  // namespace toruscast::lab
