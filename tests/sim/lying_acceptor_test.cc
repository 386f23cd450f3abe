// What an honest controller's lying neighbours can do by way of that controller.
#include <gtest/gtest.h>

#include "lab/sim/campaigns.h"

namespace toruscast::lab {
namespace {

TEST(LyingAcceptor, FalseLocksDoNotCutItsControllerOffFromOtherSources) {
  constexpr NodeId kController{0};
  constexpr Source kOther{13};
  World world({.shape = *Shape::parse("3x3x3"), .controllers = {kController, NodeId(13)}});
  for (NodeId node : world.nodes()) {
    world.machine(node).kill();
    world.machine(node).settings().replay_bytes = 8 * MiB;  // which is used up sooner
    world.machine(node).start();
  }
  ASSERT_TRUE(world.settle(kCatchUpBound));

  // Two trees are mute, so the controller needs each of the neighbours that must answer queries.
  const auto liar = [&](Port port) -> Machine& {
    return world.machine(world.shape().neighbour(kController, port));
  };
  for (Port port : {Port(4), Port(5)}) {
    liar(port).intercept({.on_send = [](Port, const Frame&) { return false; }});
  }
  for (uint64_t round = 1; round <= 10000; ++round) {
    for (Port port : {Port(4), Port(5)}) {
      liar(port).inject(world.shape().opposite(port), Locked{Index(1), Digest{uint8_t(round)}});
    }
    if (round % 10 == 0 && round <= 9000) world.publish(kOther);
    world.run_for(1ms);
  }
  EXPECT_EQ(world.machine(kController).delivered(kOther).value, 900u);
  EXPECT_EQ(world.violation(), "");
}

}  // namespace
}  // namespace toruscast::lab
