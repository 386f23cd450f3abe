// Nodes adopt versions of the manifest while they run. The simulator's ledger checks all the while
// that nothing is lost, forged, reordered or sent twice.
#include "tests/adoption/changing_world.h"

namespace toruscast::lab {
namespace {

using testing::HasSubstr;

constexpr Source kCarrier = ChangingWorld::kCarrier;
constexpr Source kBusy{13};
constexpr Source kAdded{4};  // beside kBusy, with which it shares a neighbour

class LiveChange : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(world.settle(5s)); }

  bool set_topics(Source source, std::vector<std::string> topics,
                  std::vector<std::string> state_topics = {}) {
    return world.change(source, [&](ControllerPolicy& policy) {
      policy.topics = topics;
      policy.state_topics = state_topics;
    });
  }
  void reimage(NodeId node) {
    world.machine(node).lose_power();
    world.machine(node).wipe_disk();
  }
  Duration longest_wait_for_an_answer(Source source) {
    Duration longest{};
    for (const auto& [id, sent_at] : world.published[source])
      longest = std::max(longest, world.ledger().acknowledged_at(id).value() - sent_at);
    return longest;
  }

  ChangingWorld world{{.shape = *Shape::parse("3x3x3"), .controllers = {NodeId(0), NodeId(13)}}};
};

TEST_F(LiveChange, AControllerIsAddedAndNoOtherStreamNotices) {
  world.ask_for_early_answers();
  const Header before = world.ledger().last_entry(kBusy)->header();
  world.publish_every(1ms, kBusy);
  world.run_for(200ms);
  ASSERT_TRUE(world.add(kAdded));
  world.publish_every(1ms, kAdded);
  world.run_for(200ms);
  ASSERT_EQ(world.finish({kCarrier, kBusy, kAdded}), "");

  EXPECT_GT(world.ledger().last_seq(kAdded), Seq(150));
  const Header& after = world.ledger().last_entry(kBusy)->header();
  EXPECT_EQ(after.incarnation, before.incarnation);
  EXPECT_EQ(after.manifest, kFirstManifest);
  EXPECT_LT(longest_wait_for_an_answer(kBusy), 10 * world.round_trip());
}

TEST_F(LiveChange, ABusyControllerGoesOnThroughChangesOfItsTopicsAndItsKey) {
  const Incarnation incarnation = world.ledger().last_entry(kBusy)->header().incarnation;
  world.publish_every(500us, kBusy);
  for (int i = 0; i < 3; ++i) {
    ASSERT_TRUE(set_topics(kBusy, {"routes", "other"}, {"routes"}));
    ASSERT_TRUE(world.change(kBusy, [&](ControllerPolicy& policy) {
      policy.signing_key = world.site().make_signing_key(policy.node);
    }));
    ASSERT_TRUE(set_topics(kBusy, {"routes"}));
  }
  ASSERT_EQ(world.finish({kCarrier, kBusy}), "");
  EXPECT_EQ(world.ledger().last_entry(kBusy)->header().incarnation, incarnation);
  EXPECT_EQ(world.ledger().last_entry(kBusy)->header().manifest, world.version());
}

TEST_F(LiveChange, ATopicThatBecomesStateKeepsJustTheMessagesFromThenOn) {
  world.publish_every(500us, kBusy);
  world.run_for(20ms);
  ASSERT_TRUE(set_topics(kBusy, {"routes"}, {"routes"}));
  world.run_for(50ms);
  ASSERT_EQ(world.finish({kBusy}), "");

  size_t sent_as_state = 0;
  for (Index index(1); const EntryPtr entry = world.ledger().entry(kBusy, index); ++index)
    sent_as_state += entry->header().manifest == world.version() ? entry->header().count : 0;
  EXPECT_GT(sent_as_state, 50);
  for (const NodeId node : world.nodes()) {
    const state::Table& table = world.machine(node).keeper().table(kBusy);
    EXPECT_TRUE(table.is_proven());
    EXPECT_EQ(table.rows().size(), sent_as_state);
  }
}

TEST_F(LiveChange, NodesCatchUpAndReplayAcrossManyVersions) {
  const NodeId away(22), reimaged(7), restarted(5);
  world.machine(away).kill();
  ASSERT_TRUE(world.add(kAdded));
  world.publish_every(2ms, kAdded);
  for (int i = 0; i < 10; ++i) {
    ASSERT_TRUE(world.change(kAdded, [&](ControllerPolicy& policy) {
      policy.topics.push_back(std::to_string(i));
      policy.signing_key = world.site().make_signing_key(policy.node);
    }));
    world.run_for(60ms);
  }
  world.end_traffic();
  ASSERT_TRUE(world.run_until([&] { return world.controller(kAdded).publisher()->idle(); }, 5s));
  ASSERT_TRUE(set_topics(kAdded, {"other"}));
  ASSERT_TRUE(world.remove(kAdded));
  reimage(reimaged);
  world.machine(restarted).lose_power();
  world.repair();
  ASSERT_EQ(world.finish({kCarrier, kAdded}), "");
  EXPECT_GT(world.machine(reimaged).delivered(kAdded), Seq(300));
}

TEST_F(LiveChange, NodesThatLackAVersionWaitForItAndBlameNobody) {
  const std::vector<NodeId> late{NodeId(12), NodeId(26)};  // a neighbour, and a far node
  for (const NodeId node : late) world.machine(node).stay_at(kFirstManifest);
  ASSERT_TRUE(set_topics(kBusy, {"routes", "other"}));
  world.publish(kBusy);
  world.publish(kCarrier);
  world.run_for(3s);
  for (const NodeId node : late) {
    EXPECT_EQ(world.machine(node).delivered(kBusy), Seq());
    EXPECT_EQ(world.machine(node).delivered(kCarrier), world.ledger().last_seq(kCarrier));
    const Status status = world.machine(node).status();
    EXPECT_NE(status.state, State::kReady);
    EXPECT_THAT(status.of(kBusy).waiting_for.value().reason, HasSubstr("version of the manifest"));
    world.machine(node).stay_at(world.version());
  }
  EXPECT_EQ(world.finish({kCarrier, kBusy}), "");
}

TEST_F(LiveChange, ANewControllerLosesNoNeighbourThatAdoptsLate) {
  const std::vector<NodeId> neighbours = world.neighbours(NodeId(kAdded.value));
  world.machine(neighbours[0]).stay_at(kFirstManifest);
  ASSERT_TRUE(world.add(kAdded));
  world.run_for(2s);
  world.machine(neighbours[0]).stay_at(world.version());
  ASSERT_EQ(world.finish({kCarrier, kAdded}), "");

  // Every majority now needs that neighbour.
  world.machine(neighbours[1]).kill();
  world.machine(neighbours[2]).kill();
  const MessageId id = world.publish(kAdded);
  EXPECT_TRUE(world.run_until([&] { return world.ledger().acknowledged_at(id).has_value(); }, 5s));
}

TEST_F(LiveChange, AControllerThatIsRemovedInMidStreamGoesOnOnceItIsAddedAgain) {
  world.publish_every(500us, kBusy);
  for (int i = 0; i < 3; ++i) {
    world.run_for(100ms);
    ASSERT_TRUE(world.remove(kBusy));
    ASSERT_TRUE(world.add(kBusy));
  }
  ASSERT_EQ(world.finish({kCarrier, kBusy}), "");
  EXPECT_EQ(world.ledger().last_seq(kBusy).value, world.published[kBusy].size());
}

TEST_F(LiveChange, ARemovedControllerSendsNothingEvenIfItStaysOnTheOldVersion) {
  world.controller(kBusy).stay_at(kFirstManifest);
  ASSERT_TRUE(world.remove(kBusy));
  world.run_for(100ms);
  world.publish(kBusy);
  world.run_for(5s);
  EXPECT_EQ(world.ledger().last_seq(kBusy), Seq());
  EXPECT_EQ(world.violation(), "");
}

TEST_F(LiveChange, ReimagedNeighboursKnowThatTheyHaveForgottenALaterController) {
  ASSERT_TRUE(world.add(kAdded));
  ASSERT_EQ(world.finish({kAdded}), "");
  world.controller(kAdded).kill();
  const std::vector<NodeId> reimaged{NodeId(3), NodeId(5), NodeId(7)};
  for (const NodeId node : reimaged) reimage(node);
  for (const NodeId node : reimaged) world.machine(node).start();
  world.run_for(3s);
  for (const NodeId node : reimaged) EXPECT_TRUE(world.machine(node).status().of(kAdded).forgot);
}

TEST_F(LiveChange, NeighboursThatWereReimagedEarlierHoldUpNoNewController) {
  for (const NodeId node : {NodeId(3), NodeId(5), NodeId(7)}) {
    reimage(node);
    world.machine(node).start();
    ASSERT_EQ(world.finish({kCarrier, kBusy}), "");
    world.run_for(2s);
  }
  ASSERT_TRUE(world.add(kAdded));
  ASSERT_EQ(world.finish({kAdded}), "");
}

TEST_F(LiveChange, ANewRateHoldsAtOnce) {
  const auto entries_in_a_second = [&](uint64_t limit) {
    EXPECT_TRUE(
        world.change(kBusy, [&](ControllerPolicy& policy) { policy.rate.entries_per_s = limit; }));
    world.run_for(300ms);
    const Index before = world.ledger().last_entry(kBusy)->index();
    world.run_for(1s);
    return world.ledger().last_entry(kBusy)->index() - before;
  };
  world.publish_every(10ms, kBusy);
  EXPECT_LE(entries_in_a_second(20), 20);
  EXPECT_GE(entries_in_a_second(1000), 95);
  EXPECT_EQ(world.finish({kBusy}), "");
}

}  // namespace
}  // namespace toruscast::lab
