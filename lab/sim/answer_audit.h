// Holds a controller's answers to its clients against the ledger.
#pragma once

#include "lab/sim/ledger.h"
#include "replica/replica.h"

namespace toruscast::lab {

// Breaks the run unless the message, and its large value, are on the disks that were promised.
void note_acknowledged(const Replica& controller, MessageId id, publish::Pending pending,
                       SimLedger& ledger);

// A message that a quorum has, and that no log need have trimmed, must be acknowledged in the end.
// Its client stays busy until then, so a false "unknown" fails the run.
bool may_stay_unknown(const Replica& controller, publish::Pending pending, SimLedger& ledger,
                      Time now);

}  // namespace toruscast::lab
