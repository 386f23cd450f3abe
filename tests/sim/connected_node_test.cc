// A node that stays connected must not fall past retention, although the logs last only seconds.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "lab/sim/world.h"

namespace toruscast::lab {
namespace {

constexpr Source kBusy(0), kQuiet(2);
constexpr NodeId kVictim(13);  // It is no controller's neighbour.

bool is_past_retention(World& world, Source source) {
  const auto has_trimmed = [&](NodeId node) {
    return world.machine(node).store().floor(source) > world.machine(kVictim).store().next(source);
  };
  return std::ranges::count_if(world.neighbours(kVictim), has_trimmed) >= 3;
}

void flood(World& world, Duration length, Duration gap) {
  for (Duration passed{}; passed < length; passed += gap, world.run_for(gap)) {
    if (world.controller(kBusy).publisher()->waiting() < 60)
      world.publish(kBusy, 60'000, false, Content::kPooled);
  }
}

// See journal/bugs/links-turn-slow-in-a-flood.md. The delay makes the links' windows grow.
TEST(ConnectedNode, IsWaitedForWhenItsLinksTurnSlowInAFlood) {
  World world({.shape = *Shape::parse("3x3x3"),
               .controllers = {NodeId(kBusy.value)},
               .machine = {.log = {.retain_bytes = 16 * MiB}},
               .site_bytes_per_s = 100'000});
  for (const NodeId node : world.neighbours(kVictim))
    world.network().set_extra_delay(node, *world.shape().port_to(node, kVictim), 80ms);
  ASSERT_TRUE(world.settle(5s));
  flood(world, 3s, 2ms);
  world.network().set_receive_rate(kVictim, 130'000);
  flood(world, 18s, 4ms);
  EXPECT_FALSE(is_past_retention(world, kBusy));
}

// See journal/bugs/stalled-stream-trimmed-by-a-busy-one.md.
TEST(ConnectedNode, LosesNothingOfAStalledStreamWhileAnotherTurnsTheLogsOver) {
  World world({.shape = *Shape::parse("3x3x3"),
               .controllers = {NodeId(kBusy.value), NodeId(kQuiet.value)},
               .machine = {.log = {.retain_bytes = 16 * MiB}}});
  ASSERT_TRUE(world.settle(5s));
  std::vector<NodeId> faulty = world.neighbours(kVictim);
  faulty.resize(3);
  for (const NodeId node : faulty) {
    const Port to_victim = *world.shape().port_to(node, kVictim);
    world.machine(node).intercept({.on_send = [to_victim](Port port, const Frame& frame) {
      const Copy* copy = std::get_if<Copy>(&frame);
      return !(port == to_victim && copy && copy->source == kQuiet);
    }});
  }
  for (int second = 0; second < 10; ++second) {
    world.publish(kQuiet, 20'000, false, Content::kPooled);
    flood(world, 1s, 15ms);
  }
  ASSERT_EQ(world.machine(kVictim).delivered(kQuiet), Seq());
  ASSERT_GT(world.machine(kVictim).store().floor(kBusy), Index(300));
  EXPECT_FALSE(is_past_retention(world, kQuiet));
  for (const NodeId node : faulty) world.machine(node).kill();
  world.repair();
  world.run_for(5s);
  EXPECT_EQ(world.machine(kVictim).store().held_around(kQuiet, Seq(1)).count, 10);
}

// See journal/bugs/node-among-faults-falls-past-retention.md.
TEST(ThreeFaultyNeighbours, StopANodeAndNotThePublishers) {
  World world({.shape = *Shape::parse("3x3x3"),
               .controllers = {NodeId(kBusy.value)},
               .machine = {.log = {.retain_bytes = 16 * MiB}}});
  ASSERT_TRUE(world.settle(5s));
  const std::vector<NodeId> neighbours = world.neighbours(kVictim);
  world.machine(neighbours[0]).set_plan({{.kind = Act::kLie}});
  world.machine(neighbours[2]).set_paused(true);
  flood(world, 8s, 15ms);
  ASSERT_FALSE(is_past_retention(world, kBusy));
  world.machine(neighbours[4]).set_paused(true);
  flood(world, 8s, 15ms);
  EXPECT_TRUE(is_past_retention(world, kBusy));
  world.run_for(5s);
  EXPECT_TRUE(world.controller(kBusy).publisher()->idle());
}

// See "The answers on 4,096 nodes" in journal/holding-the-peak.md. Two blocks take three quarters
// of the load. The busiest controller, which sends a quarter of it, then makes nearly the whole
// cut.
TEST(KnownIssueOfSlowBlocks, TheBusiestControllersPublishersWaitForLong) {
  const std::vector<NodeId> controllers{NodeId(0),  NodeId(2),  NodeId(8), NodeId(10),
                                        NodeId(13), NodeId(15), NodeId(7)};
  World world({.shape = *Shape::parse("4x4x5"),
               .controllers = controllers,
               .machine = {.log = {.retain_bytes = 16 * MiB}}});
  ASSERT_TRUE(world.settle(5s));
  constexpr size_t kMessageBytes = 40'000;
  constexpr int kRounds = 200;
  constexpr Duration kRound = 200ms;
  constexpr uint64_t kLoadBytesPerS = 8 * kMessageBytes * (1s / kRound);
  for (const uint32_t corner : {32, 42}) {
    for (const uint32_t offset : {0, 1, 4, 5, 16, 17, 20, 21})
      world.network().set_receive_rate(NodeId(corner + offset), kLoadBytesPerS * 3 / 4);
  }
  for (int round = 0; round < kRounds; ++round) {
    world.publish(kBusy, kMessageBytes, false, Content::kPooled);
    for (const Source source : world.sources()) {
      world.publish(source, kMessageBytes, false, Content::kPooled);
      world.run_for(kRound / controllers.size());
    }
  }
  const auto wait_s = [&](Source source, double per_round) {
    return (kRounds - world.controller(source).delivered(source).value / per_round) *
           (kRound / 1.0s);
  };
  auto shortest_wait_s = wait_s(kQuiet, 1);
  for (const Source source : world.sources())
    shortest_wait_s = std::min(shortest_wait_s, wait_s(source, source == kBusy ? 2 : 1));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(wait_s(kBusy, 2), shortest_wait_s + 10), "wait_s");
}

}  // namespace
}  // namespace toruscast::lab
