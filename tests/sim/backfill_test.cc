// Damage to old history never stops live delivery, and is repaired beside it if anybody can help.
#include <gmock/gmock.h>

#include "lab/sim/campaigns.h"
#include "tests/sim/rot.h"
#include "tests/sim/solo.h"
#include "wire/codec.h"

namespace toruscast::lab::backfill_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Source kSource{0};
constexpr LogLimits kShortRetention{.segment_bytes = 8 * kBlockBytes,
                                    .retain_bytes = 64 * kBlockBytes};

// The parameter is the victim: the controller, a neighbour of it, or neither. It keeps everything.
class OldDamageTest : public testing::TestWithParam<uint32_t> {
 protected:
  void begin(LogLimits others, size_t bytes = 64) {
    for (NodeId node : world.nodes()) {
      if (node == victim.id()) continue;
      world.machine(node).kill();
      world.machine(node).set_log_limits(others);
      world.machine(node).start();
    }
    ASSERT_TRUE(world.settle(kCatchUpBound));
    for (int i = 0; i < 80; ++i) ASSERT_TRUE(delivers_a_new_message(kSource, bytes));
    world.run_for(1s);
  }

  void restart_without(Index first, Index last) {
    victim.kill();
    for (Index index = first; index <= last; ++index) {
      rot_entry(victim.damage_disk(), world.ledger().entry(kSource, index)->bytes());
    }
    victim.start();
  }

  bool delivers_a_new_message(Source source, size_t bytes = 64) {
    const Seq seq = world.ledger().last_seq(source) + 1;
    world.publish(source, bytes, /*with_publish_id=*/false);
    return world.run_until([&] { return victim.store().delivered(source) == seq; }, 500ms);
  }

  void expect_all_to_settle() {
    EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), world.sources());
    EXPECT_EQ(victim.status().state, State::kReady);
    EXPECT_EQ(world.violation(), "");
  }

  const std::vector<Hole>& holes() { return victim.store().holes(kSource); }

  World world{{.shape = *Shape::parse("3x3x3"), .controllers = {NodeId(0), NodeId(26)}}};
  Machine& victim = world.machine(NodeId(GetParam()));
};

TEST_P(OldDamageTest, WhatTheNeighboursHaveTrimmedBecomesAGapAndTheStreamGoesOn) {
  begin(kShortRetention);
  restart_without(Index(5), Index(6));
  EXPECT_TRUE(delivers_a_new_message(kSource));
  expect_all_to_settle();
  EXPECT_THAT(holes(), ElementsAre(Hole{Index(5), Index(7), true}));
}

TEST_P(OldDamageTest, TheScrubFindsRotInAnIdleStreamAndItIsRepairedWithNoRestart) {
  victim.kill();
  victim.set_log_limits({.retain_bytes = 0, .scrub_interval = 2s});
  victim.start();
  begin({.retain_bytes = 0});
  const Store* const store = &victim.store();
  for (const Index index : {Index(5), Index(6), Index(30), store->next(kSource) - 1}) {
    rot_entry(victim.damage_disk(), world.ledger().entry(kSource, index)->bytes());
  }
  for (Duration waited{}; holes().empty(); waited += 200us) {  // a hole does not last long
    ASSERT_LT(waited, 5s);
    world.run_for(200us);
  }
  EXPECT_TRUE(world.run_until([&] { return holes().empty(); }, 100ms));
  EXPECT_EQ(&victim.store(), store);
  world.run_for(100ms);

  victim.lose_power();
  victim.start();
  EXPECT_THAT(holes(), IsEmpty());
  EXPECT_FALSE(victim.store().acceptor_state(kSource).forgot);
  EXPECT_EQ(victim.store().delivered(kSource), world.ledger().last_seq(kSource));
  expect_all_to_settle();
}

TEST_P(OldDamageTest, TheStreamDoesNotWaitForTheRepair) {
  begin({.retain_bytes = 0}, 8 * KiB);  // so that it takes many replies
  victim.intercept({.on_receive = [](Port, const Frame& frame) {
    return !std::holds_alternative<BackfillReply>(frame);
  }});
  restart_without(Index(5), Index(40));
  EXPECT_TRUE(delivers_a_new_message(kSource));
  world.run_for(5s);
  EXPECT_THAT(holes(), ElementsAre(Hole{Index(5), Index(41)}));
  EXPECT_EQ(victim.status().state, State::kCatchingUp);
  victim.repair();
  expect_all_to_settle();
  EXPECT_THAT(holes(), IsEmpty());
}

// The source is quiet, so its newest entries are old history too.
TEST_P(OldDamageTest, LosingTheNewestEntriesOfAQuietSourceNeedsNoOperator) {
  begin(kShortRetention);
  // This one's note doubts nothing, so the controller has no reason to add an entry later.
  ASSERT_TRUE(delivers_a_new_message(kSource));
  const Index last = victim.store().next(kSource) - 1;
  victim.kill();
  victim.start();  // so that a checkpoint follows them
  ASSERT_TRUE(world.settle(kCatchUpBound));
  const Index newest = victim.store().next(kSource) - 1;
  for (int i = 0; i < 80; ++i) ASSERT_TRUE(delivers_a_new_message(Source(26)));
  restart_without(last - 9, newest);
  expect_all_to_settle();
  EXPECT_THAT(holes(), ElementsAre(Hole{last - 9, newest, true}));
  EXPECT_TRUE(delivers_a_new_message(kSource));
}

INSTANTIATE_TEST_SUITE_P(, OldDamageTest, testing::Values(0, 1, 13));

// On a ring a majority is both trees, so the two that were reimaged need the node between them.
TEST(BackfillOnARing, NeighboursThatAreBehindPassTheRequestUpTheirTrees) {
  World world({.shape = *Shape::parse("7"), .controllers = {NodeId(0)}});
  for (int i = 0; i < 10; ++i) {
    world.publish(kSource, 32 * KiB);
    ASSERT_TRUE(world.settle(kCatchUpBound));
  }
  for (uint32_t node : {2, 3, 4}) world.machine(NodeId(node)).kill();
  for (uint32_t node : {2, 4}) world.machine(NodeId(node)).damage_disk().wipe();
  for (Index index(2); index <= Index(8); ++index) {
    rot_entry(world.machine(NodeId(3)).damage_disk(),
              world.ledger().entry(kSource, index)->bytes());
  }
  world.repair();
  EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), world.sources());
  EXPECT_EQ(world.violation(), "");
}

// Each node of the plane has only two neighbours outside it, and two refusals are no evidence.
class BackfillInAPlane : public testing::Test {
 protected:
  void lose_an_entry(LogLimits outside) {
    for (NodeId node : world.nodes()) {
      world.machine(node).kill();
      world.machine(node).set_log_limits(node.value / 9 == 1 ? LogLimits{.retain_bytes = 0}
                                                             : outside);
    }
    world.repair();
    for (int i = 0; i < 80; ++i) {
      world.publish(kSource);
      world.run_for(20ms);
    }
    world.run_for(1s);
    for (NodeId node(9); node < NodeId(18); ++node) {
      world.machine(node).kill();
      rot_entry(world.machine(node).damage_disk(),
                world.ledger().entry(kSource, Index(5))->bytes());
    }
  }

  void expect_holes(const std::vector<Hole>& holes) {
    world.repair();
    EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), world.sources());
    for (NodeId node(9); node < NodeId(18); ++node)
      EXPECT_EQ(world.machine(node).store().holes(kSource), holes) << node.value;
    EXPECT_EQ(world.violation(), "");
  }

  World world{{.shape = *Shape::parse("3x3x3"), .controllers = {NodeId(0)}}};
};

TEST_F(BackfillInAPlane, AHoleThatNobodyCanFillIsGivenUp) {
  lose_an_entry(kShortRetention);
  expect_holes({{Index(5), Index(6), true}});
}

TEST_F(BackfillInAPlane, TwoLiarsCannotHaveItGivenUpWhileTheOthersAreAway) {
  lose_an_entry({.retain_bytes = 0});
  for (NodeId node : world.nodes()) {
    Machine& machine = world.machine(node);
    if (node == NodeId(4) || node == NodeId(22)) {
      machine.intercept({.on_receive = [&machine](Port port, const Frame& frame) {
        const auto* request = std::get_if<BackfillRequest>(&frame);
        if (request) machine.inject(port, BackfillReply{kSource, request->last});
        return !request;
      }});
    } else {
      node.value / 9 == 1 ? machine.start() : machine.kill();
    }
  }
  world.run_for(10s);
  expect_holes({});
}

// One node that has lost the first of two entries, and has asked all its neighbours for it.
struct BackfillTest : testing::Test {
  BackfillTest() {
    for (const EntryPtr& entry : {first, node.seal(first, 8)}) {
      for (Port port; port.value < 6; ++port) node.hear_copy(port, *entry);
      node.turn();
    }
    rot_entry(node.disk, first->bytes());
    node.start();
    for (Port port; port.value < 6; ++port) node.reconnect(port);
    node.turn();
  }

  void reply(uint8_t port, ByteSpan entry) {
    Bytes entries;
    if (!entry.empty()) Writer{entries}(entry);
    node.hear(Port(port), BackfillReply{kSource, Index(1), entries});
    node.turn();
  }

  const std::vector<Hole>& holes() const { return node.log->holes(kSource); }

  Solo node{Solo::settings_of(NodeId(13))};
  const EntryPtr first = node.seal(nullptr, 8);
  const Hole open{Index(1), Index(2)};
};

TEST_F(BackfillTest, TakesOnlyTheBytesThatTheNextEntryNames) {
  reply(0, node.seal(nullptr, 9)->bytes());  // with the controller's own signature
  Bytes altered(first->bytes().begin(), first->bytes().end());
  altered[(*first->messages().begin()).data.stored.data() - first->bytes().data()] ^= 1;
  reply(1, altered);
  EXPECT_THAT(holes(), ElementsAre(open));
  reply(2, first->bytes());
  EXPECT_THAT(holes(), IsEmpty());
  EXPECT_TRUE(same_bytes(node.log->read(kSource, Index(1))->bytes(), first->bytes()));
}

TEST_F(BackfillTest, AnEntryThatRotsAsSoonAsItIsBackIsFetchedAgain) {
  Bytes entries;
  Writer{entries}(first->bytes());
  node.hear(Port(0), BackfillReply{kSource, Index(1), entries});
  std::unique_ptr<Commit> commit = node.log->begin_commit({});
  ASSERT_TRUE(commit->run());
  node.log->finish_commit(std::move(commit));
  rot_entry(node.disk, first->bytes());
  ASSERT_FALSE(node.log->read(kSource, Index(1)));
  node.turn(300ms);
  reply(0, first->bytes());
  EXPECT_THAT(holes(), IsEmpty());
}

TEST_F(BackfillTest, TwoLiarsAndSilenceCannotMakeItGiveUp) {
  reply(0, {});
  reply(1, {});
  for (int i = 0; i < 100; ++i) node.turn(400ms);
  EXPECT_THAT(holes(), ElementsAre(open));
}

TEST_F(BackfillTest, AfterThreeRefusalsTheOthersHaveTwoSeconds) {
  for (uint8_t port : {0, 1, 2}) reply(port, {});
  node.turn(1900ms);
  EXPECT_THAT(holes(), ElementsAre(open));
  node.turn(200ms);
  EXPECT_THAT(holes(), ElementsAre(Hole{Index(1), Index(2), true}));
}

TEST_F(BackfillTest, AnEntryThatHasNotSettledTakesFiveRefusals) {
  node.quorum.set_settled(Index());
  for (uint8_t port : {0, 1, 2, 3}) reply(port, {});
  for (int i = 0; i < 100; ++i) node.turn(400ms);
  EXPECT_THAT(holes(), ElementsAre(open));
  reply(4, {});
  node.turn(2100ms);
  EXPECT_THAT(holes(), ElementsAre(Hole{Index(1), Index(2), true}));
}

TEST_F(BackfillTest, AChildThatWaitsForTheEntryGetsItOnceItIsBack) {
  node.hear(Port(3), Window{kSource, Index(1), kMaxLaneBytes});
  node.turn();
  reply(0, first->bytes());
  EXPECT_EQ(std::ranges::count_if(node.outbox[3], [](const Bytes& b) { return is_frame<Copy>(b); }),
            2);
}

// Every node has lost the same old entry, so none has yet said that it no longer keeps it.
class HoleEverywhere : public testing::Test {
 protected:
  void lose_an_entry(std::optional<NodeId> except = {}) {
    for (int i = 0; i < 20; ++i) {
      world.publish(kSource);
      world.run_for(20ms);
    }
    world.run_for(2s);
    for (NodeId node : world.nodes()) world.machine(node).kill();
    for (NodeId node : world.nodes()) {
      if (node == except) continue;
      rot_entry(world.machine(node).damage_disk(),
                world.ledger().entry(kSource, Index(5))->bytes());
    }
    world.repair();
  }

  void expect_holes(const std::vector<Hole>& holes) {
    for (NodeId node : world.nodes()) {
      if (!world.machine(node).running()) continue;
      EXPECT_EQ(world.machine(node).store().holes(kSource), holes) << node.value;
    }
  }

  void skip_gaps() {
    for (NodeId node : world.nodes()) world.machine(node).skip_gaps();
    world.run_for(1s);
  }

  World world{{.shape = *Shape::parse("3x3x3"), .controllers = {NodeId(0)}}};
  const Hole open{Index(5), Index(6)};
  const Hole lost{Index(5), Index(6), true};
};

TEST_F(HoleEverywhere, BecomesAGapOnceTheControllerHasWaitedForIt) {
  lose_an_entry();
  world.run_for(8s);
  expect_holes({open});
  world.run_for(20s);
  expect_holes({lost});
  EXPECT_EQ(world.violation(), "");
}

TEST_F(HoleEverywhere, IsFilledFromOneFarNodeThatHasIt) {
  lose_an_entry(NodeId(13));
  world.run_for(30s);
  expect_holes({});
  EXPECT_EQ(world.violation(), "");
}

TEST_F(HoleEverywhere, WaitsForTheOneNodeThatHasItWhileThatIsAway) {
  lose_an_entry(NodeId(13));
  world.machine(NodeId(13)).kill();
  world.run_for(60s);
  expect_holes({open});
  world.repair();
  world.run_for(10s);
  expect_holes({});
  EXPECT_EQ(world.violation(), "");
}

TEST_F(HoleEverywhere, IsNotGivenUpByAnOperatorOnNodesThatAreCutOff) {
  lose_an_entry(NodeId(26));
  for (NodeId node : world.nodes()) {
    if (node != NodeId(12) && node != NodeId(13)) world.machine(node).kill();
  }
  world.run_for(30s);
  skip_gaps();
  expect_holes({open});
}

TEST_F(HoleEverywhere, TakesAnOperatorWhileTheControllerIsDown) {
  lose_an_entry();
  world.machine(NodeId(0)).kill();
  world.run_for(2s);
  skip_gaps();  // too early to tell
  world.run_for(30s);
  expect_holes({open});
  // Not later, because the checker takes an entry in a neighbour's open hole for one to be had.
  EXPECT_EQ(world.violation(), "");
  skip_gaps();
  expect_holes({lost});
}

}  // namespace
}  // namespace toruscast::lab::backfill_test
