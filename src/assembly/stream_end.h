#pragma once

#include "broadcast/settings.h"
#include "broadcast/tally.h"
#include "reconfig/fence_ballot.h"
#include "state/keeper.h"

namespace toruscast {

// What a sentinel reports of a stream that is stopping. `tally` is that of the stream's own trees.
reconfig::StreamReport report_stream_end(const Revocation& revocation, const Settings& settings,
                                         const Store& store, const Tally& tally,
                                         const state::Keeper& keeper);

}  // namespace toruscast
