// The plain TCP connections between the floor's nodes.
#pragma once

#include "lab/fleet/roster.h"

namespace toruscast::lab {

// One node's non-blocking sockets, by port.
using FloorLinks = std::vector<Fd>;

// For each of this machine's nodes, in the roster's order. It waits for the other machines.
Result<std::vector<FloorLinks>> connect_floor(const Shape&, const Roster&);

}  // namespace toruscast::lab
