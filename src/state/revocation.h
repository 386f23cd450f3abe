// Which rows of a revoked controller's table a node hands over. See docs/guide/current-state.md.
//
// The rule reads nothing but a row's place and the fences in the node's own config. So no stamp,
// whether the attacker's or the clean controller's, can bring a withheld value back into force.
#pragma once

#include "broadcast/settings.h"
#include "state/table.h"

namespace toruscast::state {

// Whether the message is from before a fence, and after the last good seq that was named with it.
bool is_distrusted(const Controller& controller, Index index, Seq seq);
// A good seq inside a transaction leaves all of it out.
inline bool is_withheld(const Controller& controller, const Row& row) {
  return is_distrusted(controller, row.index, row.seq + row.followers);
}
inline bool is_withheld(const Controller& controller, const Tombstone& gone) {
  return is_distrusted(controller, gone.index, gone.seq + gone.followers);
}

// As Table::changed_after(), but without the rows that are withheld.
std::vector<std::pair<Seq, Slot>> changed_in_force(const Controller& controller, const Table& table,
                                                   std::string_view topic, Seq after, size_t count);

// The first of those rows. Its cost does not depend on the number of withheld ones.
std::optional<std::pair<Seq, Slot>> first_in_force(const Controller& controller, const Table& table,
                                                   std::string_view topic, Seq after);

// The topic's withheld rows, with the lowest seq first. Its cost does not depend on other rows,
// unless they lie between two revocations.
std::vector<Slot> withheld_slots(const Controller& controller, const Table& table,
                                 std::string_view topic);

// The first eight bytes of a slot.
uint64_t short_slot(const Slot& slot);
// The short slots of the keys that attackers left deleted at the fences from this entry on,
// whatever their topics. Nothing unless the sentinels have listed them at each of those fences.
std::optional<std::set<uint64_t>> attackers_deletions(const Controller& controller, Index from);

bool may_have_forgotten_attackers_deletion(const Controller& controller, const Table& table,
                                           std::string_view topic);
// Whether a topic of the table has a withheld row, or may have lost a key to an attacker's
// deletion.
bool has_distrusted_changes(const Controller& controller, const Table& table,
                            std::string_view topic);

// The last good seq of the latest revocation, or 0 if none holds.
Seq good_state_until(const Controller& controller);
// The same, but also one that the operator has named and the sentinels could not vouch for.
Seq named_good_seq(const Controller& controller);
// Whether the sentinels have found the stamp at the latest fence to be false. No seq can then hold.
bool has_false_stamp(const Controller& controller);
// If so, the fingerprint that it should have had, if they have recorded that.
std::optional<Digest> true_fingerprint(const Controller& controller);

// Whether a stamp whose topics were chosen under that version is the revoked controller's. Its
// successor repeats it until it has the table.
bool is_revoked_stamp(const Controller& controller, ManifestVersion chosen_under);
// Whether the table ends in such a stamp, and nobody has vouched for it. It may then be false.
bool has_unchecked_stamp(const Controller& controller, const Table& table);

// Tells the operator why `what` is not handed over, and what to do about it.
std::string explain_withholding(const Controller& controller, std::string_view what);

}  // namespace toruscast::state
