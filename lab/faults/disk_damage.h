// What can happen to a stopped node's data folder.
#pragma once

#include "lab/host/files.h"

namespace toruscast::lab {

// `to` becomes a copy of `from`, whatever it held.
Result<> copy_data(const Path& from, const Path& to);

// Flips one bit in each of a few blocks that hold records, and returns how many.
Result<size_t> rot_data(const Path& data);

}  // namespace toruscast::lab
