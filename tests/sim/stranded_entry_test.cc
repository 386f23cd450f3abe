// Some sentinels have entries that cannot reach the rest. That is no reason for the rest to be
// unready.
#include <gtest/gtest-spi.h>

#include "tests/sim/scripted_world.h"

namespace toruscast::lab {
namespace {

using testing::IsEmpty;

class StrandedEntry : public ScriptedWorld {
 protected:
  explicit StrandedEntry(std::string_view shape = "4x4x4")
      : ScriptedWorld({.shape = *Shape::parse(shape), .controllers = {kController}}) {}

  static bool is_unready(Machine& machine) { return machine.status().state != State::kReady; }

  // The entry is acknowledged, and three sentinels in none of the controller's planes deliver it.
  void strand_on_three_sentinels() {
    world.run_for(5s);  // so that the start is over
    for (NodeId node : world.nodes()) {
      world.machine(node).intercept({.on_send = [](Port, const Frame& frame) {
        return !std::holds_alternative<Copy>(frame) && !std::holds_alternative<Pulled>(frame);
      }});
    }
    publish(1);
    world.run_for(100ms);
    const EntryPtr entry = acceptor(0).store().staged(kSource).front().entry;
    for (const Sentinel& sentinel : controller().settings().sentinels) {
      const Coordinates place = world.shape().coordinates(sentinel.node);
      if (holders.size() == 3 || place[0] == 0 || place[1] == 0 || place[2] == 0) continue;
      holders.push_back(sentinel.node);
      for (NodeId parent : world.neighbours(sentinel.node))
        world.machine(parent).inject_copy(*world.shape().port_to(parent, sentinel.node), *entry);
    }
    controller().lose_power();
    world.run_for(5s);
    for (NodeId node : holders) ASSERT_EQ(world.machine(node).delivered(kSource), Seq(2));
    ASSERT_EQ(nodes_not_at(Seq(1)).size(), 3U);
    ASSERT_THAT(nodes_where(is_unready), IsEmpty());
  }

  void TearDown() override {
    for (NodeId node : world.nodes()) world.machine(node).kill();  // the withheld copies are gone
    world.repair();
    EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), {kSource});
    ScriptedWorld::TearDown();
  }

  std::vector<NodeId> holders;
};

TEST_F(StrandedEntry, LetsEveryNodeRestartInTurn) {
  ASSERT_NO_FATAL_FAILURE(strand_on_three_sentinels());
  for (NodeId node : world.nodes()) {
    if (node == kController) continue;
    Machine& machine = world.machine(node);
    machine.kill();
    machine.start();
    ASSERT_TRUE(world.run_until([&] { return !is_unready(machine); }, kCatchUpBound))
        << node.value << ": " << machine.status().reason;
  }
  EXPECT_EQ(nodes_not_at(Seq(1)).size(), 3U);
}

// The nodes see just what they would if the entry had settled, and all but three sentinels had come
// back from a backup. See journal/bugs/stranded-on-three-sentinels.md.
using KnownIssueOfAStrandedEntry = StrandedEntry;

TEST_F(KnownIssueOfAStrandedEntry, OnlyItsHoldersAreReadyAfterAPowerCut) {
  ASSERT_NO_FATAL_FAILURE(strand_on_three_sentinels());
  for (NodeId node : world.nodes()) world.machine(node).lose_power();
  // The other sentinels come last, so that no node hears a quorum before it hears the holders.
  const auto& sentinels = controller().settings().sentinels;
  for (const bool is_last : {false, true}) {
    for (NodeId node : world.nodes()) {
      const bool is_other_sentinel =
          std::ranges::count(sentinels, node, &Sentinel::node) > std::ranges::count(holders, node);
      if (node != kController && is_other_sentinel == is_last) world.machine(node).start();
    }
    world.run_for(kCatchUpBound);
  }
  EXPECT_EQ(nodes_where(std::not_fn(is_unready)).size(), holders.size());
}

// See journal/bugs/plane-strands-an-entry.md.
struct KnownIssueOfAnEntryStrandedByAPlane : StrandedEntry {
  KnownIssueOfAnEntryStrandedByAPlane() : StrandedEntry("3x3x3") {}
};

TEST_F(KnownIssueOfAnEntryStrandedByAPlane, TheOthersStayReady) {
  ASSERT_NO_FATAL_FAILURE(strand_on_three_sentinels());
  const auto is_inside = [&](NodeId node) { return world.shape().coordinates(node)[2] == 0; };
  for (NodeId node : world.nodes()) {
    if (is_inside(node) && node != kController) world.machine(node).lose_power();
  }
  world.run_for(kCatchUpBound);
  const auto unready =
      nodes_where([&](Machine& each) { return !is_inside(each.id()) && is_unready(each); });
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(unready, IsEmpty()), "unready");
}

// The parameters are the shape, and the axis that the controller's plane lies across.
struct PlaneWithOneCable : StrandedEntry,
                           testing::WithParamInterface<std::tuple<const char*, int>> {
  PlaneWithOneCable() : StrandedEntry(std::get<0>(GetParam())) {}

  bool is_inside(NodeId node) const {
    return world.shape().coordinates(node)[std::get<1>(GetParam())] == 0;
  }
};

TEST_P(PlaneWithOneCable, LeavesTheOthersReadyWhileItsControllerPublishes) {
  std::optional<std::pair<NodeId, NodeId>> cable;
  for (NodeId node : world.nodes()) {
    for (Port port : world.ports()) {
      const NodeId other = world.shape().neighbour(node, port);
      if (!is_inside(node) || is_inside(other)) continue;
      if (!cable && node != kController) {
        cable = {node, other};
        continue;
      }
      world.network().set_extra_delay(node, port, 1h);
      world.network().set_extra_delay(other, world.shape().opposite(port), 1h);
    }
  }
  for (int round = 0; round < 80; ++round) {
    world.publish(kSource);
    world.run_for(100ms);
    ASSERT_THAT(
        nodes_where([&](Machine& each) { return !is_inside(each.id()) && is_unready(each); }),
        IsEmpty())
        << round;
  }
  Machine& outside = world.machine(cable->second);
  EXPECT_EQ(outside.delivered(kSource), Seq(1));
  EXPECT_GT(outside.quorum().logged_elsewhere(kSource), Index(50));
  EXPECT_THAT(controller().status().reason, testing::HasSubstr("has not reached a quorum"));
}

INSTANTIATE_TEST_SUITE_P(, PlaneWithOneCable,
                         testing::Combine(testing::Values("3x3x3", "4x4x4"), testing::Range(0, 3)));

}  // namespace
}  // namespace toruscast::lab
