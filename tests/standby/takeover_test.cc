#include "state/revocation.h"
#include "tests/standby/standby_fixture.h"
#include "wire/reserved_keys.h"

namespace toruscast::lab {
namespace {

TEST_F(Standby, TakesOverFromAnOwnerThatIsGoneWithItsRack) {
  world.start_clients();
  ASSERT_TRUE(world.is_in_service());
  for (const NodeId node : world.nodes()) {
    if (world.shape().coordinates(node)[2] == world.shape().coordinates(world.host(a))[2])
      world.kill(node);
  }
  ASSERT_EQ(world.take_over(c), "");
  ASSERT_TRUE(world.is_in_service());
  world.repair();
  ASSERT_EQ(world.take_over(a), "");
  EXPECT_TRUE(world.is_in_service());
}

// No node has been asked before, and each has seen the write settle on another eleven sentinels.
TEST_F(Standby, EveryNodeAnswersAfterSentinelsThatSettledTheLastWriteHaveDied) {
  ASSERT_TRUE(world.put(a, "key", "1"));
  world.run_for(1s);
  const auto sentinels = at(a).settings().sentinels;
  for (const size_t dying : {1, 2}) world.kill(sentinels[dying].node);
  world.run_for(2 * kFreshFor);
  for (const NodeId node : world.nodes()) {
    if (!world.machine(node).running()) continue;
    ASSERT_EQ(world.read(node), (Keys{{"key", "1"}})) << node.value;
  }
}

TEST_F(Standby, AnOwnerThatWasPausedAcknowledgesNothingMore) {
  ASSERT_TRUE(world.put(a, "key", "old"));
  world.controller(a).set_paused(true);
  ASSERT_EQ(world.take_over(b), "");
  world.controller(a).set_paused(false);
  EXPECT_FALSE(world.put(a, "key", "late"));
  EXPECT_EQ(world.unknown_answers, 1);
  EXPECT_EQ(read(), (Keys{{"key", "old"}}));
}

// It hears the sentinels, and its own entries settle. Only the claim does not reach it.
TEST_F(Standby, AnOwnerThatLacksTheClaimNeitherAcknowledgesNorShowsItsWrites) {
  world.start_clients();
  ASSERT_TRUE(world.is_in_service());
  world.hide_stream(b, a);
  ASSERT_EQ(world.take_over(b), "");
  const Seq settled = at(a).quorum().settled_seq(a);
  ASSERT_TRUE(world.run_until([&] { return at(a).quorum().settled_seq(a) > settled; }, 5s));
  ASSERT_EQ(at(a).owners().owner(kShared)->source(), a);
  ASSERT_TRUE(world.is_in_service());
  world.is_writing = false;
  EXPECT_TRUE(world.run_until([&] { return world.unknown_answers > 0; }, 15s));
}

TEST_F(Standby, AStandbyThatLacksAcknowledgedWritesWaitsForThem) {
  world.hide_stream(a, b);
  ASSERT_TRUE(world.put(a, "key", "1"));
  ASSERT_TRUE(at(b).standby()->takeover(kShared)->claim(/*accepts_risk=*/false));
  world.run_for(1s);
  EXPECT_FALSE(at(b).owners().owner(kShared));
  world.mend();
  EXPECT_EQ(read(), (Keys{{"key", "1"}}));
}

TEST_F(Standby, TheOnlyKeyStaysDeletedWhenTheTopicIsTakenBack) {
  ASSERT_TRUE(world.put(a, "key", "1"));
  ASSERT_EQ(world.take_over(b), "");
  const Bytes deletion = Transaction{{{true, "key"}}}.encode();
  force(b, {.topic = kShared, .transaction = deletion});
  ASSERT_TRUE(world.run_until([&] { return read().empty(); }, 5s));
  ASSERT_EQ(world.take_over(a), "");
  EXPECT_EQ(read(), Keys());
}

TEST_F(Standby, APublishOfAnEarlierTermIsNotAcknowledgedInALaterOne) {
  ASSERT_TRUE(world.put(a, "key", "old"));
  ASSERT_EQ(world.take_over(b), "");
  const Seq late = *at(a).node().publish({.topic = kShared, .key = "late"});
  ASSERT_EQ(world.take_over(a), "");
  standby::StandbyService& service = *at(a).standby();
  EXPECT_FALSE(service.may_acknowledge(service.ticket_for(kShared), late, world.clock().now()));
  EXPECT_EQ(read(), (Keys{{"key", "old"}}));
}

TEST_F(Standby, OnlyTheOwnerTakesPublishesAndNoneOfItsRecord) {
  EXPECT_THAT(at(b).standby()->check_publish({.topic = kShared})->reason, HasSubstr("21 owns"));
  EXPECT_EQ(world.send(a, {.topic = kShared, .key = kTermKey}, {}).value().kind, Refusal::kInvalid);
  const Bytes deletion = Transaction{{{true, kTermKey}}}.encode();
  EXPECT_EQ(world.send(a, {.topic = kShared, .transaction = deletion}, {}).value().kind,
            Refusal::kInvalid);
  EXPECT_FALSE(at(b).standby()->check_publish({.topic = "routes"}));
}

TEST_F(Standby, ALateTransactionIsCopiedWhole) {
  ASSERT_TRUE(world.put(a, "goes", "1"));
  add_ballast(a);
  slow_down(b);
  world.ask(b);
  ASSERT_TRUE(world.run_until([&] { return has_row(b, "goes"); }, 5s));
  const Bytes change = Transaction{{{true, "goes"}, {false, "comes", as_bytes("2")}}}.encode();
  force(a, {.topic = kShared, .transaction = change});
  EXPECT_EQ(read(), (Keys{{"comes", "2"}}));
}

TEST_F(Standby, ACopyGoesOnAfterARestartOrElsewhere) {
  ASSERT_TRUE(world.put(a, "early", "1"));
  add_ballast(a);
  ASSERT_TRUE(world.put(a, "late", "2"));
  const Keys all{{"early", "1"}, {"late", "2"}};
  for (const Source dying : {b, c}) {
    slow_down(dying);
    world.ask(dying);
    ASSERT_TRUE(world.run_until([&] { return has_row(dying, "early"); }, 5s));
    world.kill(world.host(dying));
    EXPECT_THAT(read()["refused"], HasSubstr("is taking this topic over"));
    if (dying == b) {
      world.controller(b).start();
    } else {
      EXPECT_EQ(world.take_over(a), "");
    }
    EXPECT_EQ(read(), all);
  }
}

TEST_F(Standby, ARestartKeepsTheOperatorsConsentForThatTakeoverAlone) {
  ASSERT_TRUE(world.put(a, "early", "1"));
  add_ballast(a);
  ASSERT_EQ(world.take_over(b), "");
  slow_down(c);
  revoke(b);
  world.ask(c, /*accepts_risk=*/true);
  ASSERT_TRUE(world.run_until([&] { return has_row(c, "early"); }, 5s));
  world.kill(world.host(c));
  world.controller(c).start();
  EXPECT_EQ(read(), (Keys{{"early", "1"}}));

  ASSERT_EQ(world.take_over(a), "");
  revoke(a);
  EXPECT_THAT(world.take_over(c), HasSubstr("--accept-risk"));
}

// The third must not take the first's rows for those of the first term.
TEST_F(Standby, HalfACopyIsNoDonor) {
  ASSERT_TRUE(world.put(a, "early", "1"));
  ASSERT_TRUE(world.put(a, "late", "1"));
  ASSERT_EQ(world.take_over(b), "");
  ASSERT_TRUE(world.put(b, "early", "2"));
  add_ballast(b);
  ASSERT_TRUE(world.put(b, "late", "2"));
  slow_down(a);
  const Seq before = at(a).keeper().table(a).last_seq();
  world.ask(a);
  ASSERT_TRUE(world.run_until([&] { return has_row(a, "early", before); }, 5s));
  world.kill(world.host(a));
  revoke(b);
  ASSERT_EQ(world.take_over(c, /*accepts_risk=*/true), "");
  EXPECT_EQ(read(), Keys());
}

TEST_F(Standby, AnOwnerThatLeavesTheManifestLeavesItsKeys) {
  ASSERT_TRUE(world.put(a, "key", "old"));
  ASSERT_EQ(world.take_over(b), "");
  ASSERT_TRUE(world.put(b, "key", "new"));
  take_topic_from(b);
  // A change is in force once a quorum of the sentinels has it, which may be before this node does.
  ASSERT_TRUE(world.run_until(
      [&] { return world.machine(world.host(b)).manifest_version() == world.version(); }, 100ms));
  EXPECT_FALSE(at(b).node().publish({.topic = kShared}));
  EXPECT_THAT(world.take_over(b), HasSubstr("standby_topics"));
  EXPECT_EQ(read(), (Keys{{"key", "new"}}));
  ASSERT_EQ(world.take_over(c), "");
  world.kill(world.host(c));
  ASSERT_TRUE(world.remove(c));
  ASSERT_EQ(world.take_over(a), "");
  EXPECT_EQ(read(), (Keys{{"key", "new"}}));
}

TEST_F(Standby, ATopicThatAllHaveDroppedBeginsAnew) {
  ASSERT_TRUE(world.put(a, "old", "1"));
  ASSERT_EQ(world.take_over(b), "");
  world.kill(world.host(b));
  for (const Source source : {a, b, c}) take_topic_from(source);
  ASSERT_TRUE(world.set_up());
  ASSERT_TRUE(world.put(a, "new", "2"));
  EXPECT_EQ(read(), (Keys{{"new", "2"}}));
}

TEST_F(Standby, TheOwnerGoesOnWhenAnotherIsRevoked) {
  ASSERT_EQ(world.take_over(b), "");
  world.start_clients();
  for (const Source source : {a, c, a}) {
    revoke(source);
    ASSERT_TRUE(world.is_in_service());
    start_successor(source);
    ASSERT_TRUE(world.is_in_service());
  }
  EXPECT_EQ(world.unknown_answers, 0);
  ASSERT_EQ(world.take_over(a), "");
  EXPECT_TRUE(world.is_in_service());
  EXPECT_FALSE(at(a).owners().owner(kShared)->may_lack_keys);
}

TEST_F(Standby, OnlyTheGoodValuesOfARevokedOwnerAreCopied) {
  ASSERT_EQ(world.take_over(b), "");
  ASSERT_TRUE(world.put(b, "good", "1"));
  const Seq good = at(b).keeper().table(b).last_seq();
  ASSERT_TRUE(world.put(b, "evil", "2"));
  revoke(b, good);
  ASSERT_EQ(world.take_over(c), "");
  EXPECT_EQ(read(), (Keys{{"good", "1"}}));
  EXPECT_TRUE(at(c).owners().owner(kShared)->may_lack_keys);
}

TEST_F(Standby, NothingIsLeftOfARevokedFirstOwner) {
  ASSERT_TRUE(world.put(a, "evil", "1"));
  revoke(a);
  ASSERT_EQ(world.take_over(b), "");
  EXPECT_EQ(read(), Keys());
  EXPECT_TRUE(at(b).owners().owner(kShared)->may_lack_keys);
}

TEST_F(Standby, OldValuesComeBackAfterARevocationOnlyIfTheOperatorAgrees) {
  ASSERT_TRUE(world.put(a, "key", "old"));
  ASSERT_EQ(world.take_over(b), "");
  ASSERT_TRUE(world.put(b, "key", "new"));
  revoke(b);
  EXPECT_THAT(read()["refused"], HasSubstr("source 42 was revoked"));
  EXPECT_THAT(world.take_over(c), HasSubstr("--accept-risk"));
  start_successor(b);
  EXPECT_THAT(read()["refused"], HasSubstr("source 42 was revoked"));
  EXPECT_THAT(world.take_over(b), HasSubstr("--accept-risk"));
  world.publish(b);
  ASSERT_TRUE(world.settle(10s));
  revoke(b, at(b).keeper().table(b).last_seq());
  start_successor(b);
  ASSERT_GT(state::good_state_until(*at(a).settings().controller(b)), Seq());
  EXPECT_THAT(read()["refused"], HasSubstr("source 42 was revoked"));
  ASSERT_EQ(world.take_over(b, /*accepts_risk=*/true), "");
  EXPECT_EQ(read(), (Keys{{"key", "old"}}));
  EXPECT_TRUE(at(b).owners().owner(kShared)->may_lack_keys);
}

TEST_F(StandbyWithShortLogs, AnOwnerThatHasSkippedTheClaimWaitsForTheTable) {
  world.start_clients();
  ASSERT_TRUE(world.is_in_service());
  world.kill(world.host(a));
  ASSERT_EQ(world.take_over(b), "");
  trim_the_claim();
  world.controller(a).intercept({.on_receive = [](Port, const Frame& frame) {
    return !std::holds_alternative<RowsSent>(frame);
  }});
  world.controller(a).start();
  ASSERT_TRUE(
      world.run_until([&] { return world.controller(a).status().state == State::kReady; }, 30s));
  world.run_for(1s);
  EXPECT_FALSE(at(a).owners().ownership(kShared));
}

TEST_F(StandbyWithShortLogs, ATakeoverOutlivesRetentionAndTheReimageOfEveryNode) {
  world.start_clients();
  ASSERT_TRUE(world.is_in_service());
  ASSERT_EQ(world.take_over(b), "");
  ASSERT_TRUE(world.is_in_service());
  world.is_writing = false;
  trim_the_claim();
  for (const NodeId node : world.nodes()) {
    world.kill(node);
    world.machine(node).wipe_disk();
    world.machine(node).start();
    ASSERT_TRUE(world.becomes_ready()) << node.value << world.violation();
  }
  EXPECT_FALSE(world.write(a));
  world.is_writing = true;
  ASSERT_EQ(world.take_over(c), "");
  EXPECT_TRUE(world.is_in_service());
}

class LateStandby : public Standby {
  void SetUp() override { ASSERT_TRUE(world.add_topic()); }
};

TEST_F(LateStandby, TakesOverFromAnOwnerThatIsRemovedByTheSameChange) {
  ASSERT_TRUE(world.put(a, "key", "1"));
  world.kill(world.host(a));
  ASSERT_TRUE(world.change([&](Manifest& manifest) {
    ControllerPolicy policy = manifest.controller(b)->policy;
    policy.topics = policy.standby_topics = {kShared};
    manifest.put({policy});
    std::erase_if(manifest.controllers, [&](auto& each) { return each->policy.source == a; });
  }));
  ASSERT_EQ(world.take_over(b), "");
  EXPECT_EQ(read(), (Keys{{"key", "1"}}));
}

TEST_F(LateStandby, DeposesAnOwnerThatLacksTheVersion) {
  ASSERT_TRUE(world.put(a, "key", "1"));
  world.controller(a).stay_at(world.version());
  ASSERT_TRUE(world.add_standby(b));
  ASSERT_EQ(world.take_over(b), "");
  ASSERT_TRUE(world.write(a));
  world.run_for(2s);
  world.controller(a).stay_at(ManifestVersion(UINT32_MAX));
  EXPECT_TRUE(world.run_until([&] { return world.unknown_answers == 1; }, 5s));
  EXPECT_EQ(world.audit.acknowledgements, 0);
}

}  // namespace
}  // namespace toruscast::lab
