// What spare trees are for, and what they may cost. All times are simulated.
#include "tests/sim/spare_world.h"

namespace toruscast::lab {
namespace {

using testing::IsEmpty;

// No node asks for a spare sooner than this, so a message that is faster has not waited for one.
constexpr Duration kLeastPatience = 10ms;

class Spares : public SpareWorld {
 protected:
  SourceStatus stream_at(NodeId node) { return world.machine(node).status().sources[0]; }

  std::vector<uint32_t> nodes_on_spares() {
    return nodes_where([&](Machine& machine) { return stream_at(machine.id()).on_spares; });
  }

  void expect_one_delay(int messages, Duration pause) {
    take_out(world, plane, Absence::kPaused);
    EXPECT_GE(deliver(healthy), kLeastPatience);
    for (int message = 0; message < messages; ++message) {
      world.run_for(pause);
      ASSERT_LT(deliver(healthy), kLeastPatience) << "message " << message;
    }
  }
};

TEST_F(Spares, CostNothingWhileNobodyWaits) {
  for (int message = 0; message < 200; ++message) {
    world.publish(kSource);
    world.run_for(message % 50 == 49 ? 3s : 1ms);
  }
  EXPECT_TRUE(world.settle(kCatchUpBound));
  EXPECT_EQ(world.ledger().spare_copies(), 0u);
  EXPECT_THAT(nodes_on_spares(), IsEmpty());
}

class SparesWithout : public Spares, public testing::WithParamInterface<Absence> {};

TEST_P(SparesWithout, APlaneServeEverybodyElse) {
  take_out(world, plane, GetParam(), 1min);
  publish(8);
  EXPECT_TRUE(world.run_until([&] { return world.unfinished(healthy, {kSource}).empty(); }, 1s))
      << world.unfinished(healthy, {kSource});
  EXPECT_EQ(world.ledger().last_seq(kSource), Seq(9));
  EXPECT_GT(world.ledger().spare_decisions(), 0u);
}

INSTANTIATE_TEST_SUITE_P(, SparesWithout, testing::ValuesIn(kAbsences));

// The run lasts several times as long as a lane that has helped stays open.
TEST_F(Spares, AnOutageCostsABusySourceOneDelay) { expect_one_delay(100, 30ms); }

TEST_F(Spares, AnOutageCostsAQuietSourceOneDelay) { expect_one_delay(5, 7s); }

// Each step is small enough for the timers to take it for the usual wait.
TEST_F(Spares, GoRoundAPlaneThatHasGrownSlowByDegrees) {
  for (Duration delay = 1ms; delay < 400ms; delay += delay / 7) {
    take_out(world, plane, Absence::kSlow, delay);
    deliver(healthy);
    world.run_for(20ms);
  }
  for (const Time end = world.clock().now() + 10s; world.clock().now() < end;) {
    deliver(healthy);
    world.run_for(20ms);
  }
  EXPECT_LT(deliver(healthy), kLeastPatience);
}

TEST_F(Spares, CloseOnceTheOutageIsOver) {
  take_out(world, plane, Absence::kDead);
  deliver(healthy);
  bring_back(world, plane, Absence::kDead);
  for (int message = 0; message < 30; ++message) {
    deliver(world.nodes());
    world.run_for(100ms);
  }
  const uint64_t sent = world.ledger().spare_copies();
  EXPECT_GT(sent, 0u);
  publish(20);
  EXPECT_EQ(world.ledger().spare_copies(), sent);
  EXPECT_THAT(nodes_on_spares(), IsEmpty());
}

TEST_F(Spares, ANodeThatLivesOnThemIsReadyAndSaysSo) {
  take_out(world, plane, Absence::kDead);
  for (const Duration pause : {100ms, 10'000ms}) {
    deliver(healthy);
    world.run_for(pause);
    EXPECT_EQ(world.unfinished(healthy, {kSource}), "");
  }
  deliver(healthy);
  EXPECT_THAT(nodes_on_spares(), testing::Not(IsEmpty()));
  EXPECT_FALSE(stream_at(at(1, 0, 0)).on_spares);
}

// The lie keeps a majority of the node's own trees in touch with it, but only a spare's agree.
TEST_F(Spares, ALiarFarAwayDoesNotKeepANodeWithTwoDeadNeighboursFromBeingReady) {
  const Shape& shape = world.shape();
  const NodeId victim = at(2, 2, 2);
  const auto parent = [&](NodeId node, uint8_t tree) {
    return shape.neighbour(node, parent_port(shape, kController, node, Tree(tree)));
  };
  take_out(world, {parent(victim, 0), parent(victim, 1)}, Absence::kDead);
  Machine& liar = world.machine(parent(parent(victim, 2), 2));
  liar.intercept({.on_send = [&](Port port, const Frame& frame) {
    if (!std::holds_alternative<RangeAdvert>(frame)) return true;
    RangeAdvert lie = std::get<RangeAdvert>(frame);
    lie.head = Index(1ull << 40);
    liar.inject(port, lie);
    return false;
  }});
  deliver({victim});
  world.run_for(kCatchUpBound);
  EXPECT_EQ(world.lagging({victim}, {kSource}), "");
}

// The block keeps its inner links, so its nodes could go on reassuring each other.
TEST_F(Spares, ABlockThatIsCutOffStopsBeingReady) {
  take_out(world, plane, Absence::kDead);
  deliver(healthy);
  const std::vector<NodeId> block = nodes_in_box(world.shape(), {2, 2, 2}, {3, 3, 3});
  for (NodeId node : block) {
    for (Port port : world.ports()) {
      if (std::ranges::count(block, world.shape().neighbour(node, port))) continue;
      world.network().set_cut(node, port, true);
    }
  }
  world.run_for(kCatchUpBound);
  for (NodeId node : block)
    EXPECT_NE(world.machine(node).status().state, State::kReady) << node.value;
}

// The further the trees run inside the part that is cut off, the longer its nodes could do that.
TEST(SparesCutOff, AThirdOfTheTorusSoonStopsBeingReady) {
  World world({.shape = *Shape::parse("8x8x8"), .controllers = {NodeId(0)}});
  ASSERT_TRUE(world.settle(kCatchUpBound));
  world.run_for(kCatchUpBound);
  for (uint32_t x : {2, 6}) {
    take_out(world, nodes_in_box(world.shape(), {x, 0, 0}, {1, 8, 8}), Absence::kDead);
  }
  world.run_for(2s);
  for (NodeId node : nodes_in_box(world.shape(), {3, 0, 0}, {3, 8, 8})) {
    ASSERT_NE(world.machine(node).status().state, State::kReady) << node.value;
  }
  EXPECT_EQ(world.violation(), "");
}

TEST_F(Spares, BringAnEmptyDiskUpToDateAndOnlyThenIsItReady) {
  publish(kWindowEntries + 8);
  take_out(world, plane, Absence::kDead);
  deliver(healthy);
  const auto lives_on_spares = [&](NodeId node) { return stream_at(node).on_spares; };
  const auto victim = std::ranges::find_if(stalled, lives_on_spares);
  ASSERT_NE(victim, stalled.end());

  // The machine checks at every step that it is not ready without these entries.
  world.ledger().mark_everywhere();
  Machine& machine = world.machine(*victim);
  machine.lose_power();
  machine.damage_disk().wipe();
  // With slow links, catching up lasts longer than it takes to hear from the trees.
  for (Port port : world.ports()) world.network().set_extra_delay(*victim, port, 300ms);
  machine.start();
  const auto is_ready = [&] { return machine.status().state == State::kReady; };
  EXPECT_TRUE(world.run_until(is_ready, kCatchUpBound)) << machine.status().headline();
  EXPECT_EQ(machine.delivered(kSource), world.ledger().last_seq(kSource));
}

// The entry does not exist, so the request goes on up until the next node would be the root.
TEST_F(Spares, ARequestClimbsItsOwnPathAndNoOther) {
  const Shape& shape = world.shape();
  const Family family(2);
  const NodeId root = roots[family.value];
  const Tree tree(0);
  const auto parent = [&](NodeId node) {
    return shape.neighbour(node, parent_port(shape, root, node, tree));
  };
  const NodeId asker = at(0, 1, 0);
  std::set<std::pair<NodeId, NodeId>> path;
  for (NodeId node = parent(asker); parent(node) != root; node = parent(node)) {
    path.emplace(node, parent(node));
  }
  ASSERT_GT(path.size(), 2u);

  std::set<std::pair<NodeId, NodeId>> opened;
  for (NodeId node : world.nodes()) {
    world.machine(node).intercept({.on_send = [&, node](Port port, const Frame& frame) {
      const auto* window = std::get_if<Window>(&frame);
      if (window && window->family != kOwnFamily) opened.emplace(node, shape.neighbour(node, port));
      return true;
    }});
  }
  const Index next = controller().store().next(kSource);
  world.machine(asker).inject(parent_port(shape, root, asker, tree),
                              Window{kSource, next, kMaxLaneBytes, family, next});
  world.run_for(50ms);
  EXPECT_EQ(opened, path);
}

}  // namespace
}  // namespace toruscast::lab
