// Conditions on a topic that several controllers keep.
#include "tests/standby/standby_world.h"

namespace toruscast::lab {
namespace {

TEST(SharedConditions, AChallengeIsNotDatedBeforeItsPublish) {
  StandbyWorld world(StandbyWorld::on("4x4"));
  ASSERT_TRUE(world.add_topic());
  ASSERT_TRUE(world.change(world.second, [](ControllerPolicy& policy) {
    policy.topics.emplace_back(kShared);
    policy.state_topics = {kShared};
  }));
  const Bytes lock =
      Transaction{.operations = {{false, "k"}}, .conditions = {{"k", Seq()}}}.encode();
  Replica& keeper = world.controller(world.first).replica();
  for (int round = 0; round < 5; ++round) {
    world.run_for(310ms);
    // A daemon reads a publish after its step has begun.
    const Time asked_at = world.clock().now() + 1ms;
    const auto is_met = [&] {
      return !keeper.standby()->check_publish({.topic = kShared, .transaction = lock}, {},
                                              asked_at);
    };
    ASSERT_FALSE(is_met());
    world.publish(world.first);  // This brings the step.
    EXPECT_TRUE(world.run_until(is_met, 100ms));
  }
}

}  // namespace
}  // namespace toruscast::lab
