#include "daemon/memory_bounds.h"

#include <gtest/gtest.h>

#include "config/config.h"

namespace toruscast {
namespace {

// With 40 controllers on 16x16x16, of which no two share a neighbour.
size_t total_at(NodeId self, const LogLimits& log = Config().log) {
  Settings settings{.shape = *Shape::parse("16x16x16"), .self = self};
  settings.tally_bytes = Config().memory_bytes - kFixedMemoryBytes;
  for (uint32_t node = 0; node < 4000; node += 100) {
    settings.controllers.push_back({Source(node), NodeId(node)});
  }
  return total_bytes(memory_bounds(settings, log));
}

// A change to any bound belongs in that document too.
TEST(MemoryBounds, AddUpToWhatDocsMemorySays) {
  EXPECT_NEAR(double(total_at(NodeId(2))) / MiB, 52.6, 0.05);  // a relay
  EXPECT_NEAR(double(total_at(NodeId(1))) / MiB, 63.6, 0.05);  // a controller's neighbour
  EXPECT_NEAR(double(total_at(NodeId(0))) / MiB, 63.3, 0.05);  // a controller
}

TEST(MemoryBounds, FitTheDefaultMemoryBytesOnEveryNode) {
  for (NodeId node; node.value < 4096; ++node) {
    ASSERT_LE(total_at(node), Config().memory_bytes) << node.value;
  }
}

TEST(MemoryBounds, FitItWithALogThatHoldsAnHourOfThePeak) {
  for (const NodeId node : {NodeId(0), NodeId(1), NodeId(2)}) {
    EXPECT_LE(total_at(node, {.retain_bytes = 120 * 1024 * MiB}), Config().memory_bytes);
  }
}

}  // namespace
}  // namespace toruscast
