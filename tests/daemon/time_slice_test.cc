#include "daemon/time_slice.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

TEST(TimeSlice, IsLongOnlyOnAPlainRelayWithLongTurns) {
  const auto slice_at = [](uint32_t node, Duration long_interval) {
    Settings settings{.shape = *Shape::parse("16x16x16"), .self = NodeId(node)};
    settings.controllers.emplace_back().node = NodeId(0);
    return time_slice_for(settings, long_interval);
  };
  EXPECT_EQ(slice_at(0, 10ms), 200us);
  EXPECT_EQ(slice_at(15, 10ms), 200us);
  EXPECT_EQ(slice_at(2, 0ms), 200us);
  EXPECT_EQ(slice_at(2, 10ms), 1ms);
  EXPECT_EQ(slice_at(2, 100ms), 2ms);
}

}  // namespace
}  // namespace toruscast
