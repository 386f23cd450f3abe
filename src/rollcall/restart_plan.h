// An order in which to restart nodes, many at a time, while the others go on delivering.
#pragma once

#include "rollcall/outage.h"

namespace toruscast::rollcall {

// A batch has about this share of the torus. See journal/rolling-upgrades.md.
constexpr size_t kBatchesOfWholeTorus = 64;

// Each list is sorted.
struct RestartPlan {
  std::vector<std::vector<NodeId>> batches;
  std::vector<NodeId> unwell;         // They are gone already.
  std::vector<NodeId> indispensable;  // Beside what is gone, they cannot be spared even alone.
};

// No two nodes of a batch are neighbours or share one, so a controller and its neighbours lose one
// of their number at most. A batch has one controller at most, leaves a quorum of sentinels, and
// stalls no node by the StallModel. The same arguments give the same plan.
RestartPlan plan_restarts(const Shape& shape, size_t fault_budget, const Outage& outage,
                          std::span<const NodeId> controllers, std::vector<NodeId> nodes);

}  // namespace toruscast::rollcall
