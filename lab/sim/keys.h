// Keys for simulated nodes.
#pragma once

#include "broadcast/settings.h"

namespace toruscast::lab {

// Gives the node an authenticator for each controller beside it. The MACs are real, under keys that
// follow from the two nodes' ids. A simulated liar uses only its own.
void add_authenticators(Settings& settings);

}  // namespace toruscast::lab
