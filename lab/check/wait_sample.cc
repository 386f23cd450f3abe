#include "lab/check/wait_sample.h"

#include <algorithm>

namespace toruscast::lab {

Percentiles percentiles(std::vector<RunTime> times) {
  if (times.empty()) return {kNever, kNever, kNever};
  const auto rank = [&](size_t percent) {
    const auto nth = times.begin() + ((times.size() * percent + 99) / 100 - 1);
    std::ranges::nth_element(times, nth);
    return *nth;
  };
  return {rank(50), rank(99), rank(100)};
}

size_t hops_between(const Shape& shape, NodeId a, NodeId b) {
  const Coordinates from = shape.coordinates(a), to = shape.coordinates(b);
  size_t hops = 0;
  for (size_t axis = 0; axis < shape.axes(); ++axis) {
    const uint32_t apart = std::max(from[axis], to[axis]) - std::min(from[axis], to[axis]);
    hops += std::min(apart, shape.side(axis) - apart);
  }
  return hops;
}

std::vector<std::pair<NodeId, RunTime>> WaitSample::waits_for(size_t message) const {
  std::vector<std::pair<NodeId, RunTime>> waits;
  for (const auto& [node, its_waits] : by_node) {
    const RunTime wait = its_waits[message / stride];
    if (wait != kNoWait) waits.emplace_back(node, wait);
  }
  return waits;
}

RunTime WaitSample::most_nodes(size_t message) const {
  std::vector<RunTime> times;
  for (const auto& [node, wait] : waits_for(message)) times.push_back(wait);
  return percentiles(std::move(times)).p99;
}

std::vector<NodeId> WaitSample::first_late_nodes(size_t message, const Shape& shape,
                                                 NodeId controller,
                                                 std::span<const RunTime> usual) const {
  std::vector<std::pair<NodeId, RunTime>> delays = waits_for(message);
  RunTime longest = 1us;
  for (auto& [node, delay] : delays) {
    if (delay != kNever) delay -= usual[hops_between(shape, controller, node)];
    longest = std::max(longest, delay);
  }
  std::map<size_t, std::vector<NodeId>> late_by_hops;
  for (const auto& [node, delay] : delays) {
    if (delay > longest / 2) late_by_hops[hops_between(shape, controller, node)].push_back(node);
  }
  return late_by_hops.empty() ? std::vector<NodeId>() : late_by_hops.begin()->second;
}

}  // namespace toruscast::lab
