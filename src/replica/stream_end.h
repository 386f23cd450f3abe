#pragma once

#include "broadcast/settings.h"
#include "manifest/change.h"
#include "replica/false_stamps.h"

namespace toruscast {

// The last entry of a stopping stream that this node has decided, or an earlier fence if that is
// further on, and whether the state is good there.
StreamEnd logged_stream_end(const Revocation& revocation, const Settings& settings,
                            const Store& store, const state::Keeper& keeper,
                            const FalseStamps& false_stamps);

// On a neighbour of the controller: the last entry, decided or staged, up to which the state would
// stay good, or 0.
Index last_good_staged(const Revocation& revocation, const Settings& settings, const Store& store,
                       const state::Keeper& keeper, const FalseStamps& false_stamps);

}  // namespace toruscast
