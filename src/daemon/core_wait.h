#pragma once

#include "replica/pacer.h"

namespace toruscast {

// Those of the calling thread, since it last asked. They are the kernel's own account, so there are
// none on one built without CONFIG_SCHED_INFO.
CoreWaits take_core_waits();

}  // namespace toruscast
