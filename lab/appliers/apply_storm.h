#pragma once

#include "lab/sim/campaigns.h"

namespace toruscast::lab {

// Two nodes run the real `apply` while two controllers publish orders and values. The seed picks
// their options, and the crashes, restores and revocations around them. An ApplyAudit judges each.
Outcome run_apply_storm(uint64_t seed, SimOptions run = {});

}  // namespace toruscast::lab
