#include "lab/sim/quorum_audit.h"

namespace toruscast::lab {

void QuorumAudit::note_disk(const Settings& settings, const Store& store) {
  if (std::ranges::count(settings.sentinels, settings.self, &Sentinel::node) == 0) return;
  for (const Controller& controller : settings.controllers) {
    Index& highest = streams_[controller.source].ever_durable[settings.self];
    highest = std::max(highest, store.durable_next(controller.source) - 1);
  }
}

Index QuorumAudit::settled(Source source) const {
  const auto found = streams_.find(source);
  if (found == streams_.end() || found->second.settled_at.empty()) return {};
  return found->second.settled_at.rbegin()->first;
}

// The ledger sees to it that all nodes decide the same entries, so indexes are enough here.
std::string QuorumAudit::check(const Settings& settings, const Store& store, const Quorum& quorum,
                               const std::set<NodeId>& rogues, Time now) {
  const auto count_sentinels = [&](const auto& holds) {
    return static_cast<size_t>(std::ranges::count_if(settings.sentinels, holds, &Sentinel::node));
  };
  for (const Controller& controller : settings.controllers) {
    const Source source = controller.source;
    Stream& stream = streams_[source];
    if (const Index index = quorum.settled(source); index > settled(source)) {
      stream.settled_at[index] = now;
      const size_t holders = count_sentinels(
          [&](NodeId node) { return rogues.contains(node) || stream.ever_durable[node] >= index; });
      if (holders < settings.sentinel_quorum) {
        return fmt::format(
            "falsely settled: n{} takes {}/{} for settled, which {} sentinels have had",
            settings.self, source, index, holders);
      }
    }

    const auto lacked = stream.settled_at.lower_bound(store.next(source));
    if (lacked == stream.settled_at.end() || quorum.fresh_as_of(source) <= lacked->second) continue;
    // Freshness rests on one sound sentinel that two quorums share.
    const size_t unsound = count_sentinels(
        [&](NodeId node) { return rogues.contains(node) || damaged_.contains(node); });
    if (unsound < 2 * settings.sentinel_quorum - settings.sentinels.size()) {
      return fmt::format("falsely fresh: n{} lacks {}/{}, and is fresh as of after it was settled",
                         settings.self, source, lacked->first);
    }
  }
  return {};
}

}  // namespace toruscast::lab
