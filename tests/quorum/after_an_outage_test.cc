// A publish waits for sentinels that have just come back, until they have caught up.
#include "tests/sim/scripted_world.h"

namespace toruscast::lab {
namespace {

class AfterAnOutage : public ScriptedWorld {
 protected:
  AfterAnOutage() : ScriptedWorld("3x3x3") {}

  // The controller's plane is enough to deliver, but is no quorum.
  void publish_on_one_plane() {
    for (NodeId node : world.nodes()) {
      if (node.value >= 9) world.machine(node).kill();
    }
    publish(1);
    world.run_for(16s);
    ASSERT_THAT(answer().reason, testing::HasSubstr("hears no quorum"));
  }
  // The two cables of one node carry the sentinels' statements, but no majority of the trees.
  void bring_the_rest_back_on_two_cables() {
    world.repair();
    for (uint32_t node = 1; node < 9; ++node) {
      for (Port port : world.ports()) {
        if (world.neighbours(NodeId(node))[port.value].value >= 9)
          world.network().set_cut(NodeId(node), port, true);
      }
    }
    const auto is_heard = [&] {
      return controller().quorum().last_heard() > world.clock().now() - kFreshFor;
    };
    ASSERT_TRUE(world.run_until(is_heard, kCatchUpBound));
  }
  publish::Answer answer() {
    publish::PublishTracker& tracker = *controller().replica().publishes();
    return tracker.answer(tracker.pending(Seq(2), "routes", /*wants_early_answer=*/false), nullptr,
                          /*is_in_the_way=*/false, world.clock().now());
  }
};

TEST_F(AfterAnOutage, APublishWaitsForTheSentinelsToCatchUp) {
  publish_on_one_plane();
  bring_the_rest_back_on_two_cables();
  for (const Time end = world.clock().now() + 3s; world.clock().now() < end; world.run_for(50ms))
    ASSERT_EQ(answer().kind, publish::Answer::kWait) << answer().reason;
  world.repair();
  EXPECT_TRUE(world.run_until([&] { return answer().kind != publish::Answer::kWait; }, 10s));
  EXPECT_EQ(answer().kind, publish::Answer::kAcknowledged) << answer().reason;
}

TEST_F(AfterAnOutage, ItIsAnsweredIfTheyDoNot) {
  publish_on_one_plane();
  bring_the_rest_back_on_two_cables();
  world.run_for(publish::kQuorumPatience);
  EXPECT_THAT(answer().reason, testing::HasSubstr("does not reach a quorum"));
}

TEST_F(AfterAnOutage, WhatAForcedQuorumHasSettledIsAcknowledgedOnlyOnceATrueOneHasIt) {
  publish_on_one_plane();
  for (uint32_t node = 0; node < 9; ++node)
    ASSERT_TRUE(world.machine(NodeId(node)).quorum().force(world.clock().now()));
  world.run_for(3s);
  ASSERT_EQ(controller().quorum().settled_seq(kSource), Seq(2));
  EXPECT_THAT(answer().reason, testing::HasSubstr("quorum is forced"));

  bring_the_rest_back_on_two_cables();
  ASSERT_TRUE(world.run_until([&] { return !controller().quorum().is_forced(); }, kCatchUpBound));
  for (const Time end = world.clock().now() + 3s; world.clock().now() < end; world.run_for(50ms))
    ASSERT_EQ(answer().kind, publish::Answer::kWait) << answer().reason;
  world.repair();
  EXPECT_TRUE(world.run_until([&] { return answer().kind != publish::Answer::kWait; }, 10s));
  EXPECT_EQ(answer().kind, publish::Answer::kAcknowledged) << answer().reason;
}

}  // namespace
}  // namespace toruscast::lab
