// Gives a node a file system of its own, in memory, so that its log has to fit a disk.
#pragma once

#include "lab/host/files.h"

namespace toruscast::lab {

// From now on only this process and its children see what it mounts, which ends with them. It must
// be called before the process starts a thread.
Result<> enter_private_mounts();

// The folder keeps its files.
Result<> mount_small_disk(const Path& folder, uint64_t bytes);

}  // namespace toruscast::lab
