// Bugs that the simulator found, each as a script: a seed tells another story once the code
// changes.
#include <gtest/gtest.h>

#include "broadcast/horizon.h"
#include "lab/sim/campaigns.h"

namespace toruscast::lab {
namespace {

constexpr Source kSource{0};
constexpr NodeId kController{0};

WorldOptions torus(std::string_view shape) {
  return {.shape = *Shape::parse(shape), .controllers = {kController}};
}

void publish(World& world, int messages) {
  for (; messages > 0; --messages) {
    world.publish(kSource);
    world.run_for(10ms);
  }
}

// Flips a bit wherever the node's disk holds this entry.
void rot(World& world, NodeId node, Index index) {
  const ByteSpan entry = world.ledger().entry(kSource, index)->bytes();
  SimDisk& disk = world.machine(node).damage_disk();
  const std::vector<std::string> names = *disk.list();
  for (const std::string& name : names) {
    const std::shared_ptr<File> file = *disk.open(name);
    Bytes bytes(*file->size());
    ASSERT_TRUE(file->read(0, bytes));
    for (size_t at = 0; (at = as_text(bytes).find(as_text(entry), at)) != std::string::npos; ++at) {
      disk.flip_bit(name, 8 * at);
    }
  }
}

void expect_all_to_reach(World& world, Seq last) {
  world.repair();
  EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), world.sources());
  EXPECT_EQ(world.ledger().last_seq(kSource), last);
  EXPECT_EQ(world.violation(), "");
}

// With one answer each, two starts could be granted one incarnation by different neighbours.
TEST(Regression, OnARingAControllerNeedsBothNeighbours) {
  World world(torus("5"));
  world.network().set_cut(kController, Port(0), true);
  world.run_for(2s);
  EXPECT_EQ(world.machine(kController).status().state, State::kRecovering);
  expect_all_to_reach(world, Seq(0));
}

TEST(Regression, AControllerFillsAHoleThatOnlyThreeNeighboursCanSupply) {
  World world(torus("3x3x3"));
  ASSERT_TRUE(world.settle(kCatchUpBound));
  std::vector<NodeId> stagers = world.neighbours(kController);
  stagers.resize(4);
  for (NodeId node : world.nodes()) {
    if (node != kController && !std::ranges::count(stagers, node)) world.machine(node).kill();
  }
  publish(world, 3);
  ASSERT_EQ(world.ledger().acknowledgements(), 3u);

  for (NodeId node : stagers) world.machine(node).kill();
  world.machine(stagers[0]).damage_disk().wipe();
  world.machine(kController).kill();
  rot(world, kController, Index(1));
  expect_all_to_reach(world, Seq(3));
}

TEST(Regression, RetentionOvertakesAHole) {
  World world(torus("3x3x3"));
  ASSERT_TRUE(world.settle(kCatchUpBound));
  publish(world, 3);
  const NodeId victim(1);
  Machine& machine = world.machine(victim);
  machine.kill();
  rot(world, victim, Index(1));

  // It cannot decide, but it stages, and that fills its segments.
  for (Port port : {Port(2), Port(3), Port(4)}) world.network().set_cut(victim, port, true);
  machine.set_log_limits({.segment_bytes = 4 * kBlockBytes, .retain_bytes = 32 * kBlockBytes});
  machine.start();
  world.run_for(10ms);
  ASSERT_EQ(machine.store().next(kSource), Index(1));
  publish(world, 40);
  ASSERT_EQ(machine.store().next(kSource), Index(4));
  expect_all_to_reach(world, Seq(43));
}

TEST(Regression, ANeighbourThatAlonePromisedAHigherIncarnationStillHelps) {
  World world(torus("3x3x3"));
  ASSERT_TRUE(world.settle(kCatchUpBound));
  Machine& controller = world.machine(kController);
  for (Port port : world.ports()) world.network().set_cut(kController, port, port != Port(0));
  for (int starts = 0; starts < 20; ++starts) {
    controller.kill();
    controller.start();
    world.run_for(10ms);
  }
  controller.kill();
  for (Port port : world.ports()) world.network().set_cut(kController, port, port == Port(0));
  controller.damage_disk().wipe();
  controller.start();
  world.run_for(1s);

  // Without these two, the majority takes the neighbour that promised.
  for (Port port : world.ports()) world.network().set_cut(kController, port, port >= Port(4));
  publish(world, 2);
  EXPECT_EQ(world.ledger().acknowledgements(), 2u);
  expect_all_to_reach(world, Seq(2));
}

// As above, but the dead starts reach enough neighbours to ask one of them for its promise.
TEST(Regression, ABidThatAMajorityNotedOutlastsAPowerCut) {
  World world(torus("3x3x3"));
  ASSERT_TRUE(world.settle(kCatchUpBound));
  Machine& controller = world.machine(kController);
  const std::vector<NodeId> neighbours = world.neighbours(kController);
  const auto promised = [&] {
    return world.machine(neighbours[0]).store().pledge(kSource).promised;
  };
  for (Port port : world.ports()) world.network().set_cut(kController, port, port != Port(0));
  for (int starts = 0; starts < 20; ++starts) {
    controller.kill();
    controller.start();
    world.run_for(10ms);
  }
  for (Port port : world.ports()) world.network().set_cut(kController, port, port >= Port(4));
  for (int steps = 0; promised() < Incarnation(20); ++steps) {
    ASSERT_LT(steps, 10'000);
    world.run_for(10us);
  }
  controller.kill();
  for (size_t i = 1; i < 6; ++i) world.machine(neighbours[i]).lose_power();
  world.run_for(10ms);

  controller.damage_disk().wipe();
  world.repair();
  world.network().set_cut(kController, Port(0), true);
  world.run_for(2s);
  for (Port port : world.ports()) world.network().set_cut(kController, port, port >= Port(4));
  publish(world, 2);
  EXPECT_EQ(world.ledger().acknowledgements(), 2u);
  expect_all_to_reach(world, Seq(2));
}

TEST(Regression, ANodeThatIsBehindDoesNotBecomeReadyByLosingLinks) {
  Horizon horizon({.shape = *Shape::parse("3x3x3"), .fault_budget = 2});
  for (uint8_t tree = 0; tree < 6; ++tree) {
    horizon.hear(Tree(tree), {.floor = Index(1), .head = Index(tree < 2 ? 0 : 17)});
  }
  horizon.forget(Tree(4));
  horizon.forget(Tree(5));
  horizon.update(Index(1), Time());
  horizon.update(Index(1), Time(1s));
  EXPECT_FALSE(horizon.caught_up());
}

TEST(Regression, BlankDisksDoNotTellEachOtherThatTheStreamIsEmpty) {
  World world(torus("3x3x3"));
  ASSERT_TRUE(world.settle(kCatchUpBound));
  publish(world, 1);
  for (NodeId node : world.nodes()) {
    world.machine(node).kill();
    if (node != NodeId(13)) world.machine(node).damage_disk().wipe();
  }
  world.repair();
  world.run_for(3s);
  EXPECT_EQ(world.machine(NodeId(26)).status().state, State::kCatchingUp);
}

}  // namespace
}  // namespace toruscast::lab
