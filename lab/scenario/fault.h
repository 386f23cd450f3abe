#pragma once

#include <array>
#include <string>
#include <vector>

#include "lab/scenario/clock.h"
#include "torus/shape.h"

namespace toruscast::lab {

// A cable, by its two ends, the lower id first.
using Cable = std::pair<NodeId, NodeId>;
inline Cable cable_between(NodeId a, NodeId b) { return {std::min(a, b), std::max(a, b)}; }

struct Fault {
  enum Kind {
    kPause,
    kKill,
    kWipe,
    kRollback,
    kRot,
    kLie,
    kSpray,
    kMute,
    kAskSpares,
    kLateShards,
    kBadRuns,
    kClaimSlow,
    kFalseStatements,
    kSlowDisk,
    kFrameFlood,
    kEquivocate,
    kPartition,
    kSlow,
    kFlood,
    kCap,
    kCut,
    kDrop,
    kCorrupt,
    kDelay,
    kForge,
  };
  static constexpr auto kNames = std::to_array<std::string_view>({"pause",
                                                                  "kill",
                                                                  "wipe",
                                                                  "rollback",
                                                                  "rot",
                                                                  "lie",
                                                                  "spray",
                                                                  "mute",
                                                                  "ask-spares",
                                                                  "late-shards",
                                                                  "bad-runs",
                                                                  "claim-slow",
                                                                  "false-statements",
                                                                  "slow-disk",
                                                                  "frame-flood",
                                                                  "equivocate",
                                                                  "partition",
                                                                  "slow",
                                                                  "flood",
                                                                  "cap",
                                                                  "cut",
                                                                  "drop",
                                                                  "corrupt",
                                                                  "delay",
                                                                  "forge"});

  Kind kind = kPause;
  Interval during;
  std::vector<NodeId> nodes;
  std::vector<Cable> cables;  // for a partition, those that leave `nodes`; if slow, all of theirs
  RunTime snapshot_at{};      // rollback
  double per_s = 0;           // spray, forge, ask-spares
  double percent = 0;         // drop, corrupt, claim-slow
  RunTime delay{};            // delay, slow, late-shards, slow-disk
  size_t message_bytes = 0;   // flood
  uint64_t ahead = 0;         // ask-spares
  bool into_spares = false;   // spray
  std::string form;           // frame-flood
  bool stolen_key = false;    // of the rogues

  // A cap leaves `nodes` and `cables` empty, since what it limits stays healthy and needs no proxy.
  // It has one of these instead, sorted.
  std::vector<NodeId> capped_nodes;
  std::vector<Cable> capped_cables;
  double mbit = 0;

  std::string_view name() const { return kNames[kind]; }
  bool kills() const { return kind >= kKill && kind <= kRot; }
  bool wipes() const { return kind == kWipe; }
  bool damages_disk() const { return kind >= kWipe && kind <= kRot; }
  bool is_rogue() const { return kind >= kLie && kind <= kEquivocate; }
  bool equivocates() const { return kind == kEquivocate; }
  bool delays() const { return kind == kDelay || kind == kSlow; }
  // Its controller sends whatever it likes, as fast as its neighbours let it.
  bool floods() const { return kind == kFlood || kind == kFrameFlood; }
  bool is_on_links() const { return kind >= kCut; }
};

}  // namespace toruscast::lab
