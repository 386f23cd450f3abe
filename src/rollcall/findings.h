// What a survey of the whole torus comes to.
#pragma once

#include <set>

#include "rollcall/blame.h"
#include "rollcall/outage.h"

namespace toruscast::rollcall {

// From best to worst.
enum class Condition {
  kHealthy,
  kSuspect,  // in a group that holds a liar
  kLagging,  // any state but ready
  kStuck,    // it cannot decide a message, or is behind retention
  kSilent,   // it does not answer, though its links are up: paused, mute or cut off
  kDead,     // it does not answer, and most neighbours that do have no link to it
  kLiar,
};

struct Findings {
  Findings(const Shape& shape, NodeId caller, size_t budget, std::span<const Report> survey);

  std::vector<NodeId> nodes_that_are(Condition condition) const;
  // Those that have not come down to one proven liar.
  std::vector<Suspicion> open_suspicions() const;
  // The nodes that could not go on with the stream of `root`, if these were gone as well.
  std::set<NodeId> stalled_without(const Shape& shape, NodeId root,
                                   std::span<const NodeId> leaving) const;

  std::vector<Condition> conditions;  // by node
  std::vector<NodeId> alarms;
  std::vector<NodeId> lacking_state;
  std::vector<NodeId> failing_apply;
  std::vector<NodeId> halted_apply;
  // Controllers that are recovering, or whose neighbours say that the stream cannot go on.
  std::vector<NodeId> stalled_streams;
  std::vector<NodeId> other_manifest;  // than the caller's
  std::vector<NodeId> other_release;
  Level highest_level;                                    // that every node which answers supports
  std::vector<std::pair<NodeId, NodeId>> cables_down;     // between nodes that both answer
  std::set<std::pair<NodeId, NodeId>> corrupting_cables;  // each with the lower id first
  Blame blame;
  Outage outage;  // all that cannot be counted on to relay
};

}  // namespace toruscast::rollcall
