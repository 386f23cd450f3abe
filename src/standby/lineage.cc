#include "standby/lineage.h"

#include <set>

#include "state/revocation.h"
#include "wire/reserved_keys.h"

namespace toruscast::standby {
namespace {

// The record must fit into one message.
constexpr size_t kMostLeftOut = 4096;

using state::short_slot;

// A fence names no seq, so the oldest row from after it is the first that is known to be clean.
Seq last_doubtful_seq(const Controller& donor, const state::Table& table) {
  Seq last = table.last_seq();
  for (const state::Row& row : table.rows() | std::views::values) {
    if (row.index > donor.fence()) last = std::min(last, row.seq - 1);
  }
  return last;
}

}  // namespace

Lineage lineage_of(const LoggedRecord& record, std::string_view topic, const Settings& settings,
                   Owners& owners) {
  if (record.lineage.is_set() && !record.is_presumed) return record.lineage.value;
  Lineage lineage{.copied_until = record.seq};
  for (const auto& [source, member] : settings.standby_groups.find(topic)->second.members) {
    const auto its = owners.record_of(topic, source).value_or(std::nullopt);
    if (record.lost_keys_in == Term()) {
      lineage.inherits_after.emplace_back(source, Seq());
    } else if (its && its->keys == TermRecord::kWhole && its->held >= record.lost_keys_in) {
      lineage.inherits_after.emplace_back(source, its->copied_after);
    }
  }
  return lineage;
}

void note_copy(Lineage& lineage, const Controller& donor, const state::Table& table,
               std::string_view topic, Seq term_after, const std::set<state::Slot>& unapproved) {
  std::set<uint64_t> left_out(lineage.left_out.begin(), lineage.left_out.end());
  if (!left_out.empty()) {
    for (const auto& [seq, slot] : table.changed_after(topic, lineage.copied_until, SIZE_MAX))
      left_out.erase(short_slot(slot));
  }
  for (const state::Slot& slot : state::withheld_slots(donor, table, topic))
    left_out.insert(short_slot(slot));
  if (state::may_have_forgotten_attackers_deletion(donor, table, topic)) {
    if (auto deleted = state::attackers_deletions(donor, table.topics().find(topic)->second)) {
      for (const auto& [seq, slot] : table.changed_after(topic, Seq(), SIZE_MAX))
        deleted->erase(short_slot(slot));
      left_out.merge(*deleted);
    } else {
      inherit_only(lineage, donor.source, last_doubtful_seq(donor, table));
    }
  }
  for (const auto& [seq, gone] : table.tombstones().by_seq()) {
    if (gone.topic != topic || seq <= term_after || is_intent_key(gone.key)) continue;
    if (state::is_withheld(donor, gone)) {
      left_out.insert(short_slot(gone.slot));
    } else if (seq > lineage.copied_until) {
      left_out.erase(short_slot(gone.slot));
    }
  }
  for (const state::Slot& slot : unapproved) left_out.insert(short_slot(slot));
  if (left_out.size() > kMostLeftOut) {
    lineage = {};
  } else {
    lineage.left_out.assign(left_out.begin(), left_out.end());
  }
}

void inherit_only(Lineage& lineage, Source source, Seq after) {
  std::erase_if(lineage.inherits_after, [&](const auto& each) { return each.first != source; });
  for (auto& [same, seq] : lineage.inherits_after) seq = std::max(seq, after);
}

bool is_left_out(const LoggedRecord& owner, const Lineage& lineage, const state::Slot& slot,
                 Seq deleted_at, Seq held) {
  const bool is_inferred = deleted_at == Seq();
  if (owner.lost_keys_in == Term() || (is_inferred ? held : deleted_at) > lineage.copied_until)
    return false;
  if (std::ranges::count(lineage.left_out, short_slot(slot)) > 0) return true;
  // The takeover has also deleted the owner's earlier keys, whether they had come down or not.
  const Seq inherited_after = lineage.after(owner.source()).value_or(owner.copied_after);
  if (is_inferred) return held > Seq() && held <= inherited_after;
  return deleted_at > owner.copied_after && inherited_after >= owner.copied_after;
}

}  // namespace toruscast::standby
