// What a node's memory can come to, part by part. See docs/design/memory.md.
#pragma once

#include "broadcast/settings.h"
#include "log/log.h"

namespace toruscast {

struct MemoryBound {
  std::string_view part;
  size_t bytes;
};

// Each is computed from the constant that enforces it. A part that this node lacks has 0 bytes.
std::vector<MemoryBound> memory_bounds(const Settings& settings, const LogLimits& limits);
size_t total_bytes(const std::vector<MemoryBound>& bounds);
// Whether this node offers its subscribers a SharedBuffer.
bool may_share_memory(const Settings& settings);

}  // namespace toruscast
