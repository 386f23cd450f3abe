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

struct Outcome {
  std::string setting;
  std::string violation;  // empty if every promise held
  bool stranded = false;  // it ended at the limit of retention: see docs/development/testing.md
  bool excused = false;   // a stream met a limit of retention while faults lasted
  bool seeded = false;    // a restart waited until a neighbour that had lied was seeded
  bool forced = false;    // a neighbour of a controller caught up only with force-recovery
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
  uint64_t frames = 0;
  uint64_t fingerprint = 0;
  Duration slowest_catch_up{};
  Duration slowest_delivery{};
};

// Takes the violation and the counts from `world`.
Outcome conclude(World& world, Outcome outcome);

// The seed picks the shape, the traffic and the faults.
Outcome run_storm(uint64_t seed, bool trace = false);

// On 3x3x3, every pair out of the 26 nodes besides the source and the 81 cables.
constexpr uint64_t kPairs = (26 + 81) * (26 + 81 - 1) / 2;
Outcome run_pair(uint64_t pair, bool trace = false);

// 16x16x16 with 40 sources, a liar that has their keys, and a node that loses its disk.
Outcome run_full_size(uint64_t seed, bool trace = false);

}  // namespace toruscast::lab
