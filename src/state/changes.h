// What has happened to a topic's keys, deletions included. See docs/guide/transactions.md.
#pragma once

#include "broadcast/settings.h"
#include "state/table.h"
#include "wire/key_requests.h"

namespace toruscast::state {

using Changes = std::vector<std::pair<Seq, Slot>>;

// Merges the topic's tombstones after a seq into `rows`, which is a page of up to `count` rows in
// the order of their seqs. The result is such a page too.
Changes with_deletions(Changes rows, const Table& table, std::string_view topic, Seq after,
                       size_t count);

// The deletion of a key that a proven table has no row for. If the node has no tombstone, but the
// value `held` can only have gone by a deletion, the result has neither a seq nor a key.
//
// A key that has gone with its topic, or by a revoked controller's doing, has not been deleted, and
// no program must be told to undo it. `outlasted` is a fence after which the key is known to have
// been in the table, or 0. With `notes_fences`, it is set for every value from after that fence.
std::optional<Tombstone> find_deletion(const Controller& controller, const Table& table,
                                       std::string_view topic, const Slot& slot, HeldValue held,
                                       Index outlasted = {}, bool notes_fences = false);

// The entry that must be settled before a node may say that the table has no row for that key.
Index absent_since(const Table& table, const Slot& slot);

}  // namespace toruscast::state
