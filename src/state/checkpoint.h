// Since when a node has built a table from entries alone. See docs/guide/current-state.md.
//
// After a gap, only a stamp says that the table lacks no update, and a compromised controller can
// stamp an older table. So a node records the last stamp that it had to believe: its checkpoint. If
// that is from before an attack, its table is the true one, and can judge the attacker's stamps.
#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "log/disk.h"

namespace toruscast::state {

// For each source, the first seq of the entry with that stamp. If that seq is the honest
// controller's then so is the entry, even one without messages.
using Checkpoints = std::map<Source, Seq>;
// A source without a seq has lost its checkpoint.
using CheckpointChanges = std::map<Source, std::optional<Seq>>;

// Each is the name of an empty file.
Checkpoints read_checkpoints(Disk& disk);
Result<> write_checkpoints(Disk& disk, const CheckpointChanges& changes);

}  // namespace toruscast::state
