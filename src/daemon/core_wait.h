#pragma once

#include "base/time.h"

namespace toruscast {

// For how long the calling thread has been ready to run, but without a core, since it last asked.
// It is the kernel's own account, and is always zero on one built without CONFIG_SCHED_INFO.
Duration take_core_wait();

}  // namespace toruscast
