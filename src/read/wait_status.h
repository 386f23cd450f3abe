// Finds out how far this node has come with a message that an order waits for. See
// docs/guide/waiting-for-a-table.md.
#pragma once

#include "read/parts.h"
#include "results/prerequisite.h"
#include "wire/prerequisites.h"

namespace toruscast::read {

// Nothing while the disk is being read.
std::optional<results::WaitStatus> find_wait_status(MessageName name, const Parts& parts);

}  // namespace toruscast::read
