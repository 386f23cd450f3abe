// What the statements of a revoked controller's neighbours prove about the end of its stream. The
// page on revocation gives the argument.
#pragma once

#include "broadcast/settings.h"
#include "reconfig/fence_ballot.h"

namespace toruscast::reconfig {

// One for each neighbour. That of a neighbour which has not been heard is empty.
using StopPositions = std::span<const StopPosition>;

// The lowest fence that no healthy node has passed or can pass, and that all can reach. Nothing if
// the statements prove none. `logged` is the last entry that the caller has decided.
std::optional<EntryId> proven_end(StopPositions positions, const EntryId& logged,
                                  const Settings& settings);

// The same from what the neighbours are locked on, which they know without catching up. It takes
// their disks on trust, so one that is from a backup counts as the controller's accomplice.
std::optional<EntryId> end_by_locks(StopPositions positions, const EntryId& logged,
                                    const Settings& settings);

// Whether that statement shows that its author has voted for nothing beyond `end`.
bool has_stopped_within(const StopPosition& position, const EntryId& end, const EntryId& logged,
                        StopPositions positions, const Settings& settings);

// The highest fence that all nodes can reach. A node that has not been heard may have passed it.
EntryId highest_held_end(StopPositions positions, const EntryId& logged, const Settings& settings);

}  // namespace toruscast::reconfig
