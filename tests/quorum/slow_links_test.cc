// What the sentinels' statements leave of a slow node's links.
#include "tests/sim/scripted_world.h"

namespace toruscast::lab {
namespace {

// The node can take half of the load. Returns the share of its rate that it delivers.
double useful_share_of_slow_links(std::vector<std::string> state_topics, uint32_t sources = 1) {
  constexpr uint64_t kBytesPerS = 500'000;
  constexpr size_t kMessageBytes = 10'000;
  constexpr NodeId kSlow{21};
  std::vector<NodeId> controllers;
  for (NodeId node; node.value < sources; ++node) controllers.push_back(node);
  World world({.shape = *Shape::parse("4x4x3"),
               .controllers = controllers,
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

TEST(SlowLinks, CarryMostlyPayloadWhileStateSettles) {
  const double share = useful_share_of_slow_links({"routes"});
  RecordProperty("share", testing::PrintToString(share));
  EXPECT_GT(share, 0.5);
}

// These statements alone would fill the links. The first two seconds go to what was sent before the
// neighbours could know that.
TEST(SlowLinks, GoOnCarryingPayloadBesideTheStatementsOfManySources) {
  EXPECT_GT(useful_share_of_slow_links({"routes"}, 16), 0.15);
}

}  // namespace
}  // namespace toruscast::lab
