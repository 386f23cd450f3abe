// The parts that the daemon joins to the protocol, in a simulated cluster.
#include <gtest/gtest.h>

#include "lab/sim/world.h"

namespace toruscast::lab {
namespace {

constexpr Source kSource(0);

TEST(Replica, ARollCallNamesTheNodeThatLacksAMessage) {
  World world({.shape = *Shape::parse("3x3x3"), .controllers = {NodeId(0)}});
  ASSERT_TRUE(world.settle(1s));
  world.machine(NodeId(13)).kill();
  world.publish(kSource);
  world.run_for(50ms);

  Machine& controller = world.controller(kSource);
  const rollcall::Round round = controller.clerk().ask();
  ASSERT_TRUE(world.run_until([&] { return controller.clerk().has_finished(round); }, 5s));
  std::vector<bool> expected(27, true);
  expected[13] = false;
  EXPECT_EQ(controller.clerk().who_holds(Seq(1), round), expected);
}

TEST(Replica, ANodeWithAnEmptyDiskGetsTheStateThatRetentionHasPassed) {
  World world(
      {.shape = *Shape::parse("3x3x3"),
       .controllers = {NodeId(0)},
       .machine = {.log = {.segment_bytes = 8 * kBlockBytes, .retain_bytes = 32 * kBlockBytes}},
       .state_topics = {"routes"},
       .skip_gaps = true});
  constexpr size_t kKeys = 60;
  for (size_t key = 0; key < kKeys; ++key) {
    world.publish(kSource, 2 * KiB);
    world.run_for(100ms);
  }
  ASSERT_GT(world.machine(NodeId(12)).store().floor(kSource), Index(1));

  Machine& machine = world.machine(NodeId(13));
  machine.lose_power();
  machine.damage_disk().wipe();
  machine.start();
  const auto has_all_values = [&] {
    const state::Keeper& keeper = machine.keeper();
    const state::Rows& rows = keeper.table(kSource).rows();
    const auto lacks = [&](const auto& row) { return keeper.lacks_value(kSource, row.second); };
    return rows.size() == kKeys && std::ranges::none_of(rows, lacks);
  };
  EXPECT_TRUE(world.run_until(has_all_values, 10s)) << world.violation();
  EXPECT_GT(world.network().sent<ValueSent>(), 0u);
}

// A node takes a turn for each frame if it can, but its pacer keeps it to about a quarter of a
// core.
TEST(Replica, ABusyNodeRestsBetweenItsTurns) {
  const auto share_of_a_core = [](std::optional<Duration> pace) {
    World world({.shape = *Shape::parse("3x3x3"),
                 .controllers = {NodeId(0)},
                 .machine = {.costs = {.step = 100us}, .replica = {.pace = pace}}});
    EXPECT_TRUE(world.settle(1s));
    const auto load = [&] {
      for (int i = 0; i < 500; ++i) {
        world.publish(kSource);
        world.run_for(200us);
      }
      return world.machine(NodeId(13)).cpu_time();
    };
    const Duration warm = load();
    return 1.0 * (load() - warm) / 100ms;
  };
  EXPECT_GT(share_of_a_core(0us), 0.5);
  EXPECT_LT(share_of_a_core(std::nullopt), 0.3);
}

}  // namespace
}  // namespace toruscast::lab
