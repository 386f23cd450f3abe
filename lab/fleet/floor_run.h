// One machine's part in the floor for several: the least that any broadcast could do there.
#pragma once

#include "lab/fleet/roster.h"
#include "lab/run/venue.h"

namespace toruscast::lab {

// Takes the place of play_at(), and fills in the books as that does.
Result<Waits> play_floor_at(Venue&, const Roster&, const Scenario&, const Folder&,
                            const RunOptions&, Books&);

}  // namespace toruscast::lab
