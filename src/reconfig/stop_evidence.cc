#include "reconfig/stop_evidence.h"

namespace toruscast::reconfig {
namespace {

size_t count_where(StopPositions positions, auto test) {
  return std::ranges::count_if(positions, test);
}

// Whether an honest neighbour holds `end`, and finds `entry` on the chain that leads there. Honest
// votes are all on one chain, so any below that neighbour's newest decided entry need no digest.
bool leads_to(const EntryId& entry, const EntryId& end, StopPositions positions,
              const Settings& settings) {
  const auto confirms = [&](const StopPosition& holder) {
    // planted: a-fence-may-lie-on-a-rival-chain
    return holder.holds(end) && (holder.holds(entry) || entry.index < holder.logged.index);
  };
  // planted: one-neighbour-can-name-the-fence
  return entry.index <= end.index && count_where(positions, confirms) > settings.fault_budget;
}

// The entries that every node can get, by rising index.
std::vector<EntryId> held_ends(StopPositions positions, const EntryId& logged,
                               const Settings& settings) {
  std::vector<EntryId> ends{logged};
  for (const StopPosition& each : positions) {
    const std::optional<EntryId> vote = each.last_vote();
    if (vote && vote->index > logged.index && leads_to(*vote, *vote, positions, settings))
      ends.push_back(*vote);
  }
  std::ranges::stable_sort(ends, {}, &EntryId::index);
  return ends;
}

}  // namespace

bool has_stopped_within(const StopPosition& position, const EntryId& end, const EntryId& logged,
                        StopPositions positions, const Settings& settings) {
  const std::optional<EntryId> vote = position.last_vote();
  return vote && (vote->index <= logged.index || leads_to(*vote, end, positions, settings));
}

// Once a majority of the neighbours have voted for nothing beyond an entry, the others and an
// accomplice are too few for any node to decide anything there.
std::optional<EntryId> proven_end(StopPositions positions, const EntryId& logged,
                                  const Settings& settings) {
  for (const EntryId& end : held_ends(positions, logged, settings)) {
    const auto is_within = [&](const StopPosition& each) {
      return has_stopped_within(each, end, logged, positions, settings);
    };
    // planted: a-fence-needs-no-word-of-the-neighbours
    if (count_where(positions, is_within) >= settings.shape.majority()) return end;
  }
  return std::nullopt;
}

// Whatever got a vote had a certificate, and so a majority are locked on it. Those that have not
// spoken and the accomplices may be among them, but are no majority by themselves.
std::optional<EntryId> end_by_locks(StopPositions positions, const EntryId& logged,
                                    const Settings& settings) {
  const size_t majority = settings.shape.majority();
  const size_t heard = count_where(positions, &StopPosition::has_kept_disk);
  if (heard < majority) return std::nullopt;
  const size_t accomplices = std::max<size_t>(settings.confirmations(), 1) - 1;
  std::vector<EntryId> possible;
  const auto weigh = [&](const EntryId& entry) {
    const size_t denials = count_where(positions, [&](const StopPosition& each) {
      return each.has_kept_disk && entry.index >= each.next && !each.holds(entry);
    });
    if (entry.index > logged.index && positions.size() - denials + accomplices >= majority)
      possible.push_back(entry);
  };
  for (const StopPosition& each : positions) {
    // Below `next` it denies nothing. After a gap, nobody may know the entry there.
    if (each.next > Index()) weigh({each.next - 1, each.logged.digest});
    for (size_t i = 0; i < each.locked.size(); ++i) weigh({each.next + i, each.locked[i]});
  }
  if (possible.empty()) return logged;
  const EntryId end = std::ranges::max(possible, {}, &EntryId::index);
  const auto is_covered = [&](const EntryId& entry) {
    return leads_to(entry, end, positions, settings);
  };
  return std::ranges::all_of(possible, is_covered) ? std::optional(end) : std::nullopt;
}

EntryId highest_held_end(StopPositions positions, const EntryId& logged, const Settings& settings) {
  return held_ends(positions, logged, settings).back();
}

}  // namespace toruscast::reconfig
