// The real `apply` on a topic that needs approvals, beside a thief on its controller.
#pragma once

#include "lab/sim/campaigns.h"

namespace toruscast::lab {

// The thief has every approval that exists and can make none. It writes a rollout's record and its
// copies at will, until it is revoked. The seed picks its steps, the approved changes and the
// faults.
Outcome run_trial_storm(uint64_t seed, SimOptions run = {});

}  // namespace toruscast::lab
