// What the sentinels' statements leave of a slow node's links.
#include <gtest/gtest-spi.h>

#include "tests/sim/scripted_world.h"

namespace toruscast::lab {
namespace {

// The node can take half of the load. Returns the share of its rate that it delivers.
double useful_share_of_slow_links(std::vector<std::string> state_topics) {
  constexpr uint64_t kBytesPerS = 500'000;
  constexpr size_t kMessageBytes = 10'000;
  constexpr NodeId kSlow{21};
  World world({.shape = *Shape::parse("4x4x3"),
               .controllers = {NodeId(0)},
               .state_topics = std::move(state_topics)});
  EXPECT_TRUE(world.settle(kCatchUpBound));
  world.network().set_receive_rate(kSlow, kBytesPerS);
  for (int message = 0; message < 400; ++message) {
    world.publish(Source(0), kMessageBytes, /*with_publish_id=*/false, Content::kPooled);
    world.run_for(10ms);
  }
  EXPECT_EQ(world.violation(), "");
  const uint64_t delivered = world.machine(kSlow).delivered(Source(0)).value * kMessageBytes;
  return static_cast<double>(delivered) / (4 * kBytesPerS);
}

TEST(SlowLinks, CarryMostlyPayloadWhileOrdersSettle) {
  EXPECT_GT(useful_share_of_slow_links({}), 0.5);
}

// See journal/bugs/statements-starved-slow-links.md.
TEST(KnownIssueOfStateOnSlowLinks, StatementsTakeMostOfTheirRate) {
  const double share = useful_share_of_slow_links({"routes"});
  RecordProperty("share", testing::PrintToString(share));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(share, 0.5), "share");
}

}  // namespace
}  // namespace toruscast::lab
