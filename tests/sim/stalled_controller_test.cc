// Two ways in which a controller never answered its client. journal/stalled-controllers.md tells
// how they were found.
#include <gtest/gtest.h>

#include "lab/sim/campaigns.h"
#include "tests/sim/rot.h"

namespace toruscast::lab::stalled_controller_test {
namespace {

constexpr Source kSource{0};
constexpr NodeId kController{0};

void publish(World& world, int messages) {
  for (; messages > 0; --messages) {
    world.publish(kSource);
    world.run_for(10ms);
  }
}

TEST(StalledController, RecoversWhenTheBestChainHasAHoleThatOtherNeighboursCanFill) {
  World world({.shape = *Shape::parse("3x3x3"), .controllers = {kController}});
  ASSERT_TRUE(world.settle(kCatchUpBound));
  const std::vector<NodeId> neighbours = world.neighbours(kController);
  Machine& foremost = world.machine(neighbours[0]);
  const Index hole = foremost.store().next(kSource) + 1;

  // Three entries reach the disks of four neighbours, of which only one decides them. All other
  // disks hang while they write the first.
  for (NodeId node : world.nodes()) {
    if (std::count(neighbours.begin(), neighbours.begin() + 4, node) == 0) {
      world.machine(node).set_extra_sync_time(1h);
    } else if (node != foremost.id()) {
      world.machine(node).intercept({.on_receive = [](Port, const Frame& frame) {
        return !std::holds_alternative<Copy>(frame);
      }});
    }
  }
  publish(world, 3);
  ASSERT_EQ(foremost.store().next(kSource), hole + 2);

  // A fourth reaches that neighbour alone, so its chain is the best.
  for (Port port : world.ports()) world.network().set_cut(kController, port, port != Port(0));
  publish(world, 1);

  // It loses the second entry in a power cut. The others catch up with each other before it is
  // back, or they would inherit its chain, and could send all of it.
  for (NodeId node : world.nodes()) {
    world.machine(node).lose_power();
    world.machine(node).intercept({});
  }
  rot_entry(foremost.damage_disk(), world.ledger().entry(kSource, hole)->bytes());
  world.repair();
  world.machine(kController).lose_power();
  foremost.lose_power();
  for (NodeId node : neighbours) {
    world.machine(node).intercept({.on_receive = [](Port, const Frame& frame) {
      const auto* detour = std::get_if<Detour>(&frame);
      return !std::holds_alternative<BackfillReply>(frame) &&
             !(detour && is_frame<Certificate>(detour->frame));
    }});
  }
  const auto have_caught_up = [&] {
    return std::ranges::none_of(neighbours, [&](NodeId node) {
      return world.machine(node).running() && world.machine(node).status().sources[0].abstains;
    });
  };
  ASSERT_TRUE(world.run_until(have_caught_up, kCatchUpBound));
  foremost.start();
  ASSERT_TRUE(world.run_until(have_caught_up, kCatchUpBound));

  // Another loses its disk and stays down, so this one's answer counts.
  world.machine(neighbours[5]).lose_power();
  world.machine(neighbours[5]).damage_disk().wipe();
  ASSERT_EQ(foremost.store().holes(kSource).at(0).from, hole);
  ASSERT_EQ(foremost.store().staged(kSource).back().entry->index(), hole + 2);
  for (size_t other = 1; other < 5; ++other) {
    ASSERT_EQ(world.machine(neighbours[other]).store().staged(kSource).back().entry->index(),
              hole + 1);
  }

  // The recovery must not depend on that hole being filled, or on the acceptors finishing alone.
  for (NodeId node : neighbours) {
    world.machine(node).intercept({.on_receive = [](Port, const Frame& frame) {
      return !std::holds_alternative<BackfillReply>(frame) &&
             !std::holds_alternative<Detour>(frame);
    }});
  }
  world.machine(kController).start();
  EXPECT_TRUE(
      world.run_until([&] { return world.ledger().acknowledgements() == 4; }, kCatchUpBound));
  world.repair();
  EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), world.sources());
  EXPECT_EQ(world.ledger().acknowledgements(), 4u);
  EXPECT_EQ(world.violation(), "");
}

// Here three of four trees are a majority, and the budget is one fault.
TEST(StalledController, GoesOnWhenItNeedsANeighbourThatHasSkippedPastItsLog) {
  World world(
      {.shape = *Shape::parse("3x3"),
       .controllers = {kController},
       .machine = {.log = {.segment_bytes = 4 * kBlockBytes, .retain_bytes = 16 * kBlockBytes}},
       .skip_gaps = true});
  ASSERT_TRUE(world.settle(kCatchUpBound));
  Machine& late = world.machine(NodeId(1));
  Machine& faulty = world.machine(NodeId(2));  // a neighbour of both the controller and `late`

  late.kill();
  publish(world, 1);

  // The trees decide and trim, while the controller hears from only two neighbours.
  const Port to_controller = *faulty.settings().port_to(kController);
  faulty.intercept({.on_send = [=](Port port, const Frame& frame) {
    return port != to_controller || !std::holds_alternative<Progress>(frame);
  }});
  publish(world, 40);
  ASSERT_EQ(world.ledger().acknowledgements(), 1u);
  ASSERT_GT(world.machine(NodeId(4)).store().floor(kSource),
            world.controller(kSource).store().next(kSource));

  // After its skip, the late neighbour has two trees and the controller's own.
  faulty.kill();
  late.start();
  std::vector<NodeId> healthy = world.nodes();
  std::erase(healthy, faulty.id());
  const auto unfinished = [&] { return world.unfinished(healthy, world.sources()); };
  EXPECT_TRUE(world.run_until([&] { return unfinished().empty(); }, kCatchUpBound)) << unfinished();
  EXPECT_GT(late.store().floor(kSource), Index(1));
  EXPECT_EQ(world.ledger().acknowledgements(), 41u);
  EXPECT_EQ(world.violation(), "");
}

}  // namespace
}  // namespace toruscast::lab::stalled_controller_test
