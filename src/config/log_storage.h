// Whether a node's data folder can keep a log through a reboot.
#pragma once

#include "config/config.h"

namespace toruscast {

// Looks at what holds `data_dir`, which must exist. True if that is volatile and the config allows
// it, and an error if the config does not. Storage that only pretends to sync cannot be told.
Result<bool> check_log_storage(const Config& config);

}  // namespace toruscast
