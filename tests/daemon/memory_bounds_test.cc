#include "daemon/memory_bounds.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

// With 40 controllers on 16x16x16, of which no two share a neighbour.
size_t total_mib_at(NodeId self) {
  Settings settings{.shape = *Shape::parse("16x16x16"), .self = self};
  for (uint32_t node = 0; node < 4000; node += 100) {
    settings.controllers.push_back({Source(node), NodeId(node)});
  }
  return total_bytes(memory_bounds(settings, {})) / MiB + 1;
}

// A change to any bound belongs in that document too.
TEST(MemoryBounds, AddUpToWhatDocsMemorySays) {
  EXPECT_EQ(total_mib_at(NodeId(2)), 52u);  // a relay
  EXPECT_EQ(total_mib_at(NodeId(1)), 65u);  // a controller's neighbour
  EXPECT_EQ(total_mib_at(NodeId(0)), 65u);  // a controller
}

}  // namespace
}  // namespace toruscast
