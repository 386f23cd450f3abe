// What a start does with a log that was written in another epoch. See docs/renumbering.md.
#pragma once

#include "log/recovery.h"

namespace toruscast {

// Fails if the log holds messages that the epoch of `options` would drop, or whose seqs it would
// use again. Otherwise it sets `recovered.drained` for that epoch. It writes nothing.
Result<> enter_epoch(Disk& disk, const LogOptions& options, Recovered& recovered, WallTime now);

}  // namespace toruscast
