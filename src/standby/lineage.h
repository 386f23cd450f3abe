// Which of the keys that an owner lacks were deleted, and which a takeover has only left out.
#pragma once

#include <set>

#include "standby/owners.h"

namespace toruscast::standby {

// The record's own, or else what the members' records still show.
Lineage lineage_of(const LoggedRecord& record, std::string_view topic, const Settings& settings,
                   Owners& owners);

// Makes the lineage of a donor's table that of a copy of it. Its term began after that seq.
void note_copy(Lineage& lineage, const Controller& donor, const state::Table& table,
               std::string_view topic, Seq term_after, const std::set<state::Slot>& unapproved);
// Gives up every other source's values, and this one's up to that seq.
void inherit_only(Lineage& lineage, Source source, Seq after = {});

// True if nobody may have asked for this key to go. `deleted_at` is 0 if its deletion was only
// inferred, from a value that had the seq `held`.
bool is_left_out(const LoggedRecord& owner, const Lineage& lineage, const state::Slot& slot,
                 Seq deleted_at, Seq held);

}  // namespace toruscast::standby
