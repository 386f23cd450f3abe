// The runs that `toruscast-lab sim` makes. Each is a function of one number, and replays exactly.
#pragma once

#include <string>

#include "lab/sim/world.h"

namespace toruscast::lab {

// The promise of progress, in simulated time, on links and disks that take at most 2 ms. Once the
// faults are back within the budget every healthy node catches up within the first bound, and from
// then on delivers each new message within the second.
constexpr Duration kCatchUpBound = 5s;
constexpr Duration kDeliveryBound = 100ms;
// A delivered message is acknowledged within this, if the healthy nodes include a quorum. Nothing
// hurries a sentinel that has restarted, so it allows for their usual
// pace.
constexpr Duration kSettlingBound = kFreshFor;

struct SimOptions {
  bool trace = false;
  bool early_answers = false;
  Level level = kFourthLevel;  // of a storm's cluster
};

struct Outcome {
  std::string setting;
  std::string violation;      // empty if every promise held
  bool stranded = false;      // it ended at the limit of retention: see docs/development/testing.md
  bool excused = false;       // a stream met a limit of retention while faults lasted
  bool seeded = false;        // a restart waited until a neighbour that had lied was seeded
  bool forced = false;        // a neighbour of a controller caught up only with force-recovery
  bool forced_fence = false;  // a revocation got its fence only with force-fence
  // Nodes with every message were not ready, as a compromised controller may have acknowledged
  // more.
  bool unready = false;
  bool unready_by_rivals = false;  // only its rival locks excuse that
  uint64_t controllers_lost = 0;
  uint64_t controllers_compromised = 0;
  uint64_t manifest_changes = 0;
  uint64_t boxes_lost = 0;
  uint64_t overloads = 0;
  uint64_t overloads_with_backlog = 0;  // some node was still behind when the limit was lifted
  uint64_t spare_decisions = 0;         // by nodes whose own trees had not carried a majority
  StretchCounts stretches;
  uint64_t acknowledged = 0;
  uint64_t large_values = 0;  // of those
  uint64_t reads = 0;         // of a key, which were answered
  // These three count only where nodes run `apply`.
  uint64_t orders_run = 0;
  uint64_t restores = 0;
  uint64_t revocations = 0;
  uint64_t frames = 0;
  uint64_t fingerprint = 0;
  Duration slowest_catch_up{};
  Duration slowest_delivery{};
  Duration slowest_settling{};

  // If so, the cluster has not recovered by itself.
  bool needed_operator() const { return seeded || forced || forced_fence; }
};

// For messages that the `healthy` nodes have delivered.
void expect_answers(World& world, const std::vector<NodeId>& healthy,
                    const std::vector<Source>& sources, Outcome& outcome);

// Takes the violation and the counts from `world`.
Outcome conclude(World& world, Outcome outcome);

// The seed picks the shape, the traffic and the faults.
Outcome run_storm(uint64_t seed, SimOptions run = {});

// The seed picks slow nodes, the limits of retention, the load and the controllers' restarts. At
// most two nodes may lose messages, and only if they take less than the declared rate.
Outcome run_slow_nodes(uint64_t seed, SimOptions run = {});

// On 3x3x3, every pair out of the 26 nodes besides the source and the 81 cables.
constexpr uint64_t kPairs = (26 + 81) * (26 + 81 - 1) / 2;
Outcome run_pair(uint64_t pair, SimOptions run = {});

// 16x16x16 with 40 sources, a liar that has their keys, and a node that loses its disk.
Outcome run_full_size(uint64_t seed, SimOptions run = {});

}  // namespace toruscast::lab
