#include "state/changes.h"

#include "state/revocation.h"

namespace toruscast::state {
namespace {

// For a value that has gone at a place that the node no longer knows.
bool may_have_gone_in_attack(const Controller& controller, const Table& table, const Slot& slot,
                             HeldValue held, bool notes_fences) {
  const auto deleted = attackers_deletions(controller, held.kept_from);
  if (deleted && !deleted->contains(short_slot(slot))) return false;
  if (table.at() == controller.fence()) return true;
  const Seq good = good_state_until(controller);
  // A later value may be the successor's or not. Only a client that notes fences can tell.
  return (notes_fences || good == Seq() || held.seq <= good) &&
         is_distrusted(controller, held.kept_from, table.tombstones().forgotten_seq());
}

}  // namespace

Changes with_deletions(Changes rows, const Table& table, std::string_view topic, Seq after,
                       size_t count) {
  const Seq last = rows.size() < count ? Seq(UINT64_MAX) : rows.back().first;
  const size_t most = rows.size() + count;
  const auto& tombstones = table.tombstones().by_seq();
  for (auto each = tombstones.upper_bound(after);
       each != tombstones.end() && each->first < last && rows.size() < most; ++each) {
    if (each->second.topic == topic) rows.emplace_back(each->first, each->second.slot);
  }
  std::ranges::sort(rows);
  rows.resize(std::min(rows.size(), count));
  return rows;
}

std::optional<Tombstone> find_deletion(const Controller& controller, const Table& table,
                                       std::string_view topic, const Slot& slot, HeldValue held,
                                       Index outlasted, bool notes_fences) {
  const auto kept = table.topics().find(topic);
  if (kept == table.topics().end() || table.rows().contains(slot)) return std::nullopt;
  if (kept->second <= controller.fence() &&
      (table.at() < controller.fence() || has_unchecked_stamp(controller, table)))
    return std::nullopt;
  if (const Tombstone* known = table.tombstones().find(slot); known && known->index >= kept->second)
    return is_withheld(controller, *known) ? std::nullopt : std::optional(*known);
  if (held.kept_from != kept->second || held.seq > table.last_seq()) return std::nullopt;
  if (outlasted != controller.fence() &&
      may_have_gone_in_attack(controller, table, slot, held, notes_fences))
    return std::nullopt;
  return Tombstone{.slot = slot, .topic = std::string(topic)};
}

Index absent_since(const Table& table, const Slot& slot) {
  const Tombstone* known = table.tombstones().find(slot);
  return known ? known->index : table.tombstones().forgotten_index();
}

}  // namespace toruscast::state
