// What a start does with a log that was written in another epoch. See docs/guide/renumbering.md.
#pragma once

#include "log/recovery.h"

namespace toruscast {

// Fails if the log is of a later epoch than `options`, or if it holds messages that their epoch
// would drop, or whose seqs it would use again. Otherwise it voids that epoch's promises and staged
// entries in `recovered`. It writes nothing.
Result<> enter_epoch(Disk& disk, const LogOptions& options, Recovered& recovered, WallTime now);

}  // namespace toruscast
