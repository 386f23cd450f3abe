#pragma once

#include "lab/check/log_check.h"
#include "lab/host/files.h"
#include "log/disk.h"

namespace toruscast::lab {

// Shows the check every message in a stopped node's data folder.
Result<> read_log(const Path& data, LogCheck& check);
Result<> read_log(Disk& disk, LogCheck& check);

}  // namespace toruscast::lab
