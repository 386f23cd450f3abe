// Which machine has which nodes. Pure arithmetic.
#pragma once

#include <vector>

#include "torus/shape.h"

namespace toruscast::lab {

// The nodes of each host, in order: boxes as near to cubes as they come, so that few links cross
// machines. Host 0 has node 0, and hosts are numbered like nodes.
Result<std::vector<std::vector<NodeId>>> cut_into_blocks(const Shape& shape, size_t hosts);

}  // namespace toruscast::lab
