#pragma once

#include "daemon/core.h"

namespace toruscast {

// One line. docs/reference/client-protocol.md lists its fields.
std::string status_json(const Core& core, Time now);

}  // namespace toruscast
