// Finds the message whose results a client asks for.
#pragma once

#include "read/parts.h"

namespace toruscast::read {

struct FoundOrder {
  results::Order order;
  Bytes targets;
};

// In the log, or else in the state. Nothing while the disk is being read.
Result<std::optional<FoundOrder>> find_order(Source source, Seq seq, const Parts& parts);

}  // namespace toruscast::read
