// The parts of a node's config that an inventory writes the same way.
#pragma once

#include "config/config.h"
#include "config/section.h"

namespace toruscast {

// Its name, epoch and shape.
void read_cluster(Section& top, Config& config);
// What may differ from node to node without their disagreeing on anything.
void read_tuning(Section& top, Config& config);
Grant read_grant(Section& section);

}  // namespace toruscast
