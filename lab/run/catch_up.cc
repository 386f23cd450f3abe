#include "lab/run/catch_up.h"

#include "lab/cluster/status.h"

namespace toruscast::lab {
namespace {

// Longer on a large torus, where even a healthy node is further behind its controllers.
RunTime short_lap(const Shape& shape) { return std::max<RunTime>(100ms, 16ms * shape.diameter()); }

}  // namespace

Heads owed_heads(const Ledger& ledger, const Health& health) {
  Heads heads = ledger.acknowledged_heads();
  std::erase_if(heads, [&](auto& head) { return health.under_fault(NodeId(head.first.value)); });
  return heads;
}

CatchUp::CatchUp(const Shape& shape, const Folder& folder, const Ledger& ledger, const Feeds& feeds,
                 const Watcher& watcher, Health& health, const RunClock& clock)
    : short_lap_(short_lap(shape)),
      folder_(folder),
      ledger_(ledger),
      feeds_(feeds),
      watcher_(watcher),
      health_(health),
      clock_(clock) {}

void CatchUp::look() {
  const RunTime now = clock_.now();
  const Heads owed = owed_heads(ledger_, health_);
  // Counted during the fault: by the first look after it, a quick node has everything.
  for (const auto& [node, outages] : health_.outages()) {
    if (!watcher_.watches(node)) continue;
    const uint64_t held = held_by(node);
    if (health_.under_fault(node)) chases_[node].held_at_first = held;
  }
  for (const auto& [node, since] : health_.catching_up()) {
    Chase& chase = chases_[node];
    if (chase.since != since) chase = {since, chase.held_at_first, now, owed};
    // A controller that has failed meanwhile may owe its last messages until it is back.
    std::erase_if(chase.goal, [&](auto& head) { return !owed.contains(head.first); });
    if (!finished_lap(node, chase)) continue;

    if (now - chase.lap_began <= short_lap_) {
      const Result<NodeStatus> status = ask_status(folder_.socket(node), 50ms);
      if (status && status->ready()) {
        const uint64_t held = std::max(held_by(node), chase.held_at_first);
        health_.caught_up(node, since, clock_.now(), held - chase.held_at_first);
      }
    }
    chase.lap_began = now;
    chase.goal = owed;
  }
}

bool CatchUp::finished_lap(NodeId node, const Chase& chase) const {
  // A controller has also to work off what came due while it was away.
  const auto feed = feeds_.find(Source(node.value));
  if (feed != feeds_.end() && feed->second.oldest_open() < chase.lap_began) return false;
  return watcher_.has_reached(node, chase.goal);
}

uint64_t CatchUp::held_by(NodeId node) const {
  uint64_t messages = 0;
  for (const auto& [source, seq] : watcher_.heads(node)) messages += seq.value;
  for (const auto& [source, seq] : watcher_.first_heads(node)) messages -= seq.value;
  return messages;
}

}  // namespace toruscast::lab
