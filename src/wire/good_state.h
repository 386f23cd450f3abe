// The receipt that keeps a revoked controller's earlier state in force. See
// docs/guide/current-state.md.
#pragma once

#include "wire/entry.h"

namespace toruscast {

// SEQ:CHECKSUM. It says that a node has found the stamp of the entry `fence` to be true, without
// believing any stamp from after that seq. The checksum is no secret. It keeps a bare seq, or the
// receipt for another seq or fence, from being taken.
std::string make_good_state_receipt(const EntryId& fence, Seq good_until);
// The seq, if this is a receipt for that fence.
std::optional<Seq> read_good_state_receipt(std::string_view receipt, const EntryId& fence);

}  // namespace toruscast
