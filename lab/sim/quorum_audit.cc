#include "lab/sim/quorum_audit.h"

#include "state/revocation.h"

namespace toruscast::lab {
namespace {

bool is_state_on_disk(const Controller& controller, const state::Keeper& keeper) {
  const state::Table& table = keeper.table(controller.source);
  if (!table.is_proven()) return state::has_unchecked_stamp(controller, table);
  if (!keeper.lacking(controller.source).empty()) return false;
  return keeper.shelf().is_all_saved() ||
         std::ranges::all_of(table.rows() | std::views::values, [&](const state::Row& row) {
           return row.logged || keeper.shelf().saved().contains({controller.source, row.hash});
         });
}

}  // namespace

void QuorumAudit::note_disk(const Settings& settings, const Store& store) {
  if (std::ranges::count(settings.sentinels, settings.self, &Sentinel::node) == 0) return;
  for (const Controller& controller : settings.controllers) {
    Index& highest = streams_[controller.source].ever_durable[settings.self];
    highest = std::max(highest, store.durable_next(controller.source) - 1);

    Had& had = streams_[controller.source].had[settings.self];
    for (const Seq seq : {had.last_message + 1, Seq(UINT64_MAX)}) {
      const SeqRange range = store.held_around(controller.source, seq);
      if (range.count == 0) continue;
      Seq& last = had.messages[range.last - range.count + 1];
      last = std::max(last, range.last);
      had.last_message = range.last;
    }
  }
}

void QuorumAudit::note_state(const Settings& settings, const Store& store,
                             const state::Keeper& keeper) {
  for (const Controller& controller : settings.controllers) {
    if (!keeper.tables().contains(controller.source)) continue;
    Seq& had = streams_[controller.source].had[settings.self].state;
    const Seq delivered = store.delivered(controller.source);
    if (delivered > had && is_state_on_disk(controller, keeper)) had = delivered;
  }
}

std::string QuorumAudit::check_acknowledged(const Settings& settings, Source source, Seq seq,
                                            bool is_state, const std::set<NodeId>& rogues) {
  const auto has_had_it = [&](NodeId node) {
    if (rogues.contains(node)) return true;
    const Had& had = streams_[source].had[node];
    if (is_state) return had.state >= seq;
    return std::any_of(std::make_reverse_iterator(had.messages.upper_bound(seq)),
                       had.messages.rend(), [&](const auto& range) { return seq <= range.second; });
  };
  const auto holders =
      static_cast<size_t>(std::ranges::count_if(settings.sentinels, has_had_it, &Sentinel::node));
  if (holders >= settings.sentinel_quorum) return {};
  return fmt::format("acknowledged without a quorum: {} sentinels have had {} {} of source {}",
                     holders, is_state ? "the state as of seq" : "seq", seq, source);
}

Index QuorumAudit::settled(Source source) const {
  const auto found = streams_.find(source);
  if (found == streams_.end() || found->second.settled_at.empty()) return {};
  return found->second.settled_at.rbegin()->first;
}

bool QuorumAudit::can_be_fresh(const Settings& settings, const std::set<NodeId>& rogues) const {
  const auto is_unsound = [&](NodeId node) {
    return rogues.contains(node) || damaged_.contains(node);
  };
  const auto unsound =
      static_cast<size_t>(std::ranges::count_if(settings.sentinels, is_unsound, &Sentinel::node));
  return unsound < 2 * settings.sentinel_quorum - settings.sentinels.size();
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
    if (can_be_fresh(settings, rogues)) {
      return fmt::format("falsely fresh: n{} lacks {}/{}, and is fresh as of after it was settled",
                         settings.self, source, lacked->first);
    }
  }
  return {};
}

}  // namespace toruscast::lab
