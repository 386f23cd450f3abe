// Finds out how far this node has come with a message that an order waits for. See
// docs/guide/waiting-for-a-table.md.
#pragma once

#include "daemon/core.h"
#include "results/prerequisite.h"
#include "wire/prerequisites.h"

namespace toruscast {

// Nothing while the disk is being read.
std::optional<results::WaitStatus> find_wait_status(MessageName name, Core& core, Time now);

// For the controller: whether an order may name these messages. One that has not been sent would
// hold the order on every node for good, and could close a cycle. It is kNotReady if such a message
// may yet be on its way to this node.
tl::expected<void, Refusal> check_prerequisites(ByteSpan encoded, const Core& core);

}  // namespace toruscast
