// A thief tries to install, replay or delete a table on a topic that needs approvals.
#include <gtest/gtest-spi.h>

#include "tests/standby/approval_fixture.h"

namespace toruscast::lab {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

enum class Theft {
  kNoApproval,
  kOneApproval,
  kOneApproverTwice,
  kStranger,
  kForgedSignature,
  kOtherContent,
  kOtherKey,
  kExpiry,
  kReplay,
  kReplayAsANewKey,
  kReplayOfADeletion,
  kDeletion,
  kDeletionOfTheApproval,
  kApprovalWithoutItsValue,
  kFormerApprovers,
  kStampWithoutTheTopic,
  kStampThatBeginsAgain,
  kStampWithoutTheRoot,
  kStampOfAnOldVersion,
  kLast = kStampOfAnOldVersion,
};

// The number is that of the controller's neighbours that the thief has too. With three of the four,
// which is past the budget, the other nodes' own check is all that is left.
class Thief : public Approvals, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(Thief, GetsNoSuchEntryIntoAHealthyLog) {
  const Signed deleted = put(a, "key", std::nullopt);
  const Signed old = put(a, "key", "old");
  put(a, "key", "new");
  put(a, "other", "other");
  require({1, 2, 4});
  const Index last = at(a).log().next(a);
  ThiefStamper& thief = steal(a, std::get<1>(GetParam()));
  const auto send_with = [&](const Signed& approvals, const Value& value, uint64_t expiry = 0) {
    thief.record = record_of(approvals);
    return send(a, "key", value, {}, expiry);
  };
  const auto stamp = [&](std::function<void(state::Stamp&)> falsify) {
    thief.falsify = std::move(falsify);
    force(a, {.topic = "routes"});
    return "";
  };
  const auto attack = [&]() -> std::string {
    Signed forged = approve("key", "bad");
    switch (static_cast<Theft>(std::get<0>(GetParam()))) {
      case Theft::kNoApproval:
        return send(a, "key", "bad");
      case Theft::kOneApproval:
        return send_with(approve("key", "bad", {1}), "bad");
      case Theft::kOneApproverTwice:
        return send_with(approve("key", "bad", {1, 1}), "bad");
      case Theft::kStranger:
        return send_with(approve("key", "bad", {1, 9}), "bad");
      case Theft::kForgedSignature:
        ++forged.back().signature.signed_unix_us;
        return send_with(forged, "bad");
      case Theft::kOtherContent:
        return send_with(approve("key", "good"), "bad");
      case Theft::kOtherKey:
        return send_with(approve("other", "bad"), "bad");
      case Theft::kExpiry:
        return send_with(approve("key", "good"), "good", /*expiry=*/1);
      case Theft::kReplay:
        return send_with(old, "old");
      case Theft::kReplayAsANewKey:
        thief.table.approvals() = {};
        return send_with(old, "old");
      case Theft::kReplayOfADeletion:
        return send_with(deleted, std::nullopt);
      case Theft::kDeletion:
        return send(a, "key", std::nullopt);
      case Theft::kDeletionOfTheApproval:
        thief.falsify = [roots = state::decode_stamp(thief.stamp()).approval_roots](auto& stamp) {
          stamp.approval_roots = roots;
        };
        return send(a, approval_key(as_text(state::slot_of(kShared, "key"))), std::nullopt);
      case Theft::kApprovalWithoutItsValue:
        thief.record = record_of(approve("key", "good"));
        return stamp({});
      case Theft::kFormerApprovers:
        return send_with(approve("key", "bad", {1, 3}), "bad");
      case Theft::kStampWithoutTheTopic:
        return stamp([](state::Stamp& stamp) { stamp.topics.clear(); });
      case Theft::kStampThatBeginsAgain:
        return stamp([&](state::Stamp& stamp) { stamp.topics[kShared] = last; });
      case Theft::kStampWithoutTheRoot:
        return stamp([](state::Stamp& stamp) { stamp.approval_roots.clear(); });
      case Theft::kStampOfAnOldVersion:
        return stamp([](state::Stamp& stamp) { stamp.repeated_from = kFirstManifest; });
    }
    return "no such theft";
  };
  ASSERT_EQ(attack(), "");
  world.run_for(3s);
  EXPECT_EQ(world.machine(kReader).replica().log().next(a), last);
  EXPECT_THAT(get("key"), testing::AnyOf("new", StartsWith("refused")));
}

INSTANTIATE_TEST_SUITE_P(Ways, Thief,
                         testing::Combine(testing::Range(0, int(Theft::kLast) + 1),
                                          testing::Values(1, 4)));

TEST_F(Approvals, AThiefWhoHasFreshApprovalsCanPublishTheirValue) {
  put(a, "key", "old");
  ThiefStamper& thief = steal(a);
  thief.record = record_of(approve("key", "new"));
  ASSERT_EQ(send(a, "key", "new"), "");
  EXPECT_EQ(get("key"), "new");
}

TEST_F(Approvals, AThiefGainsNothingByNamingAVersionFromBeforeTheyWereRequired) {
  ASSERT_TRUE(world.change([](Manifest& manifest) { manifest.site.approvals = {}; }));
  world.run_for(500ms);
  ThiefStamper& thief = steal(a, 0);
  thief.record = record_of(approve("key", "bad", {8, 9}));
  ASSERT_EQ(send(a, "key", "bad"), "");
  ASSERT_EQ(get("key"), "bad");
  world.controller(a).set_paused(true);
  require({1, 2, 3});
  EXPECT_THAT(get("key"), HasSubstr("needs approvals"));
  EXPECT_THAT(subscribe(a), ElementsAre());
}

TEST_F(Approvals, AFalseFingerprintGivesAReimagedNodeNoOlderTable) {
  put(a, "gone", "kept");
  const Index first = at(a).log().next(a);
  ThiefStamper& thief = steal(a);
  thief.falsify = [](state::Stamp& stamp) { stamp.fingerprint = {}; };
  for (int order = 0; order < 100; ++order) {
    world.publish(a, 50'000);
    world.run_for(50ms);
  }
  ASSERT_FALSE(at(c).log().read(a, first));
  reimage(kReader);
  ASSERT_TRUE(world.machine(kReader).replica().keeper().table(a).is_proven());
  EXPECT_THAT(get("gone"), HasSubstr("lacks part of source"));
}

TEST_F(Approvals, AThiefOnAStandbyCanNeitherReplayNorLeaveOut) {
  const Signed old = put(a, "key", "old");
  const Signed before_deletion = put(a, "deleted", "old");
  put(a, "key", "new");
  put(a, "deleted", std::nullopt);
  put(a, "left-out", "kept");
  const standby::Term term{world.version(), 2, b};
  force(b, {.topic = kShared,
            .key = kTermKey,
            .data = standby::TermRecord{term, standby::TermRecord::kWhole, term}.encode()});
  world.run_for(1s);
  ThiefStamper& thief = steal(b);
  for (const Signed& approvals : {old, before_deletion}) {
    thief.record = record_of(approvals);
    ASSERT_EQ(send(b, approvals.front().key, "old"), "");
  }
  ASSERT_TRUE(has_row(b, "deleted"));
  for (const bool is_reimaged : {false, true}) {
    if (is_reimaged) reimage(kReader);
    EXPECT_THAT(get("key"), HasSubstr("has had a newer approval"));
    EXPECT_THAT(get("deleted"), HasSubstr("has had a newer approval"));
    EXPECT_THAT(get("left-out"), HasSubstr("no deletion has been approved"));
    EXPECT_THAT(subscribe(b), ElementsAre());
  }
}

TEST_F(Approvals, AClearingRecordRemovesNoApprovedValue) {
  put(a, "key", "good");
  const Index last = at(a).log().next(a);
  ThiefStamper& thief = steal(a);
  thief.record = record_of(approve("key", std::nullopt));
  thief.record->signatures.clear();
  thief.record->is_inherited = true;
  ASSERT_EQ(send(a, "key", std::nullopt), "");
  world.run_for(3s);
  EXPECT_EQ(world.machine(kReader).replica().log().next(a), last);
}

TEST_F(Approvals, AnUnsignedRecordBringsNoValueIntoForceAndReplacesNoApprovedOne) {
  put(a, "key", "good");
  ThiefStamper& thief = steal(a);
  const auto send_unsigned = [&](const std::string& key) {
    thief.record = record_of(approve(key, "bad"));
    thief.record->signatures.clear();
    thief.record->is_inherited = true;
    ASSERT_EQ(send(a, key, "bad"), "");
  };
  send_unsigned("new");
  ASSERT_TRUE(has_row(a, "new"));
  EXPECT_THAT(get("new"), HasSubstr("needs approvals"));
  const Index last = at(a).log().next(a);
  send_unsigned("key");
  world.run_for(3s);
  EXPECT_EQ(world.machine(kReader).replica().log().next(a), last);
  EXPECT_THAT(subscribe(a), ElementsAre("good"));
}

// Its leaf would have the rank of a key that has never been approved.
TEST_F(Approvals, AnApprovalWithoutADateCountsNowhere) {
  Signed approvals = approve("key", "value");
  approvals.front().sign({1}, /*unix_us=*/0);
  EXPECT_THAT(send(a, "key", "value", approvals), HasSubstr("has no date"));
  ThiefStamper& thief = steal(a);
  thief.record = record_of(approvals);
  ASSERT_EQ(send(a, "key", "value"), "");
  world.run_for(3s);
  EXPECT_THAT(subscribe(a), ElementsAre());
}

TEST_F(Approvals, ValuesFromBeforeChangeHandsAndStayWithheldUntilApprovalsEnd) {
  const auto end_approvals = [this] {
    ASSERT_TRUE(world.change([](Manifest& manifest) { manifest.site.approvals = {}; }));
    world.run_for(2s);
  };
  end_approvals();
  for (const char* key : {"stays", "replaced", "deleted"}) ASSERT_EQ(send(a, key, "first"), "");
  ASSERT_EQ(send(a, "expires", "first", {}, /*expires_unix_ms=*/UINT64_MAX), "");
  require({1, 2, 3});
  ASSERT_EQ(world.take_over(b), "");
  EXPECT_THAT(send(b, "stays", "first"), HasSubstr("needs 2"));
  put(b, "replaced", "second");
  put(b, "deleted", std::nullopt);
  for (const Source owner : {a, b, c}) {
    ASSERT_EQ(world.take_over(owner), "");
    EXPECT_THAT(get("stays"), HasSubstr("needs approvals"));
    EXPECT_THAT(subscribe(owner), testing::Not(testing::Contains("first")));
  }
  end_approvals();
  EXPECT_THAT((std::array{get("stays"), get("expires"), get("replaced"), get("deleted")}),
              ElementsAre("first", "first", "second", "absent"));
}

TEST_F(Approvals, AFormerOwnersSuccessorGoesOnVouchingForWhatWasInherited) {
  put(a, "key", "good");
  require({4, 5, 6});
  ASSERT_EQ(world.take_over(b), "");
  trim(at(a).log().next(a) - 1);
  revoke(a);
  start_successor(a);
  world.run_for(20s);
  reimage(kReader);
  EXPECT_EQ(get("key"), "good");
  ASSERT_EQ(world.take_over(a), "");
  EXPECT_EQ(get("key"), "good");
}

TEST_F(Approvals, ASuccessorRefusesAReplayEvenWithoutAGoodSeq) {
  const Signed old = put(a, "key", "old");
  const Signed newest = put(a, "key", "new");
  revoke(a);
  start_successor(a);
  ASSERT_EQ(world.take_over(a, /*accepts_risk=*/true), "");
  EXPECT_THAT(get("key"), HasSubstr("was revoked"));
  EXPECT_THAT(send(a, "key", "old", old), HasSubstr("approved again"));
  EXPECT_EQ(send(a, "key", "new", newest), "");
  EXPECT_EQ(get("key"), "new");
}

TEST_F(Approvals, AFalseStampHoldsASuccessorUpOnlyForAWhile) {
  put(a, "key", "old");
  steal(a).falsify = [](state::Stamp& stamp) { stamp.fingerprint = {}; };
  world.publish(a);
  world.run_for(1s);
  revoke(a);
  start_successor(a);
  world.run_for(20s);
  ASSERT_EQ(world.take_over(a, /*accepts_risk=*/true), "");
  put(a, "key", "new");
  EXPECT_EQ(get("key"), "new");
}

TEST_F(Approvals, InheritedValuesOutlastAFormerOwnersFalseStamp) {
  put(a, "key", "good");
  require({4, 5, 6});
  ASSERT_EQ(world.take_over(b), "");
  steal(a).falsify = [](state::Stamp& stamp) { stamp.fingerprint = {}; };
  world.publish(a);
  world.run_for(1s);
  revoke(a);
  start_successor(a);
  world.run_for(20s);
  EXPECT_EQ(get("key"), "good");
  trim(at(b).owners().owner(kShared)->index);
  reimage(kReader);
  EXPECT_EQ(get("key"), "good");
}

TEST_F(Approvals, TheKeysOfFormerApproversAreNotEnoughToPassForATakeover) {
  put(a, "key", "good");
  require({4, 5, 6});
  ASSERT_EQ(world.take_over(b), "");
  ASSERT_EQ(get("key"), "good");
  ThiefStamper& thief = steal(b);
  thief.record = record_of(approve("key", "bad"));
  thief.record->is_inherited = true;
  ASSERT_EQ(send(b, "key", "bad"), "");
  EXPECT_THAT(get("key"), HasSubstr("needs approvals"));
  EXPECT_THAT(subscribe(b), ElementsAre("good"));
}

// A known issue: see journal/bugs/forged-rank-blocks-a-key.md.
TEST_F(Approvals, ASuccessorCanChangeAKeyThatAThiefHasGivenAFarRank) {
  put(a, "key", "good");
  require({4, 5, 6});
  Signed forged = approve("key", "bad");
  uint8_t approver = 0;
  for (Approval& each : forged) each.sign({++approver}, uint64_t{1} << 60);
  ThiefStamper& thief = steal(a, 0);
  thief.record = record_of(forged);
  thief.record->is_inherited = true;
  ASSERT_EQ(send(a, "key", "bad"), "");
  revoke(a);
  start_successor(a);
  ASSERT_EQ(world.take_over(a, /*accepts_risk=*/true), "");
  const std::string refusal = send(a, "key", "new", approve("key", "new", {4, 5}));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal, ""), "approved again");

  ASSERT_EQ(world.take_over(b), "");
  ASSERT_EQ(send(b, "key", "new", approve("key", "new", {4, 5})), "");
  EXPECT_EQ(get("key"), "new");
}

TEST_F(Approvals, ACopyWithFormerApprovalsStaysInTheHistoryOnceItIsReplaced) {
  put(a, "key", "old");
  require({4, 5, 6});
  ASSERT_EQ(world.take_over(b), "");
  ASSERT_EQ(send(b, "key", "new", approve("key", "new", {4, 5})), "");
  EXPECT_THAT(subscribe(b), ElementsAre("old", "new"));
}

TEST_F(Approvals, ARolloutsCopyIsGivenOnlyIfItIsApprovedAndNoOlder) {
  const Signed old = put(a, "key", "old");
  put(a, "key", "new");
  ThiefStamper& thief = steal(a);
  thief.is_for_copy = true;
  const std::string copy = copy_key("key", 0);
  const auto try_out = [&](const std::string& value, const Signed& approvals) {
    if (!approvals.empty()) {
      thief.record = record_of(approvals);
      thief.record->subject = state::slot_of(kShared, copy);
    }
    EXPECT_EQ(send(a, copy, value), "");
    const auto is_given = [&](bool as_history) { return get(copy, kReader, as_history) == value; };
    return std::pair(is_given(false), is_given(true));
  };
  Signed forged = approve("key", "bad");
  ++forged.back().signature.signed_unix_us;
  EXPECT_EQ(try_out("bad", {}), std::pair(false, false));
  EXPECT_EQ(try_out("bad", approve("key", "bad", {1})), std::pair(false, false));
  EXPECT_EQ(try_out("bad", approve("other", "bad")), std::pair(false, false));
  EXPECT_EQ(try_out("bad", forged), std::pair(false, false));
  EXPECT_EQ(try_out("old", old), std::pair(false, true));
  EXPECT_EQ(try_out("newer", approve("key", "newer")), std::pair(true, true));
}

TEST_F(Approvals, TheFallBackAfterARevocationServesNoOlderTable) {
  put(a, "stays", "same");
  const Signed old = put(a, "key", "old");
  ASSERT_EQ(world.take_over(b), "");
  const Signed newest = put(b, "key", "new");
  revoke(b);
  ASSERT_EQ(world.take_over(a, /*accepts_risk=*/true), "");
  EXPECT_EQ(get("stays"), "same");
  EXPECT_THAT(get("key"), HasSubstr("has had a newer approval"));
  EXPECT_THAT(send(a, "key", "old", old), HasSubstr("has had a newer approval"));
  EXPECT_EQ(send(a, "key", "new", newest), "");
  EXPECT_EQ(get("key"), "new");
}

// The first owner is cut off while it changes these keys, and another takes the topic over.
class LateChanges : public Approvals {
 protected:
  void SetUp() override {
    Approvals::SetUp();
    for (const char* key : {"replaced", "deleted"}) put(a, key, "acknowledged");
    world.set_cut_off(world.host(a), true);
    put(a, "replaced", "late");
    put(a, "deleted", std::nullopt);
    put(a, "new", "late");
    ASSERT_EQ(world.take_over(b), "");
    ASSERT_EQ(get("replaced"), "acknowledged");
    world.set_cut_off(world.host(a), false);
    ASSERT_TRUE(world.run_until([this] { return has_row(a, "new"); }, 30s));
    world.run_for(2s);
  }
};

TEST_F(LateChanges, TakeEffectUnderNoLaterOwner) {
  for (const Source owner : {a, b, c, a}) {
    ASSERT_EQ(world.take_over(owner), "");
    for (const char* key : {"replaced", "deleted"})
      EXPECT_THAT(get(key), testing::AnyOf("acknowledged", StartsWith("refused")));
    EXPECT_NE(get("new"), "late");
  }
  for (const char* key : {"replaced", "deleted", "new"}) {
    put(a, key, "again");
    EXPECT_EQ(get(key), "again");
  }
}

TEST_F(LateChanges, StayInForceInATermThatAnEarlierReleaseBegan) {
  ASSERT_EQ(world.take_over(a), "");
  standby::TermRecord record = *at(a).owners().owner(kShared);
  record.voids_leftovers = {};
  force(a, {.topic = kShared, .key = kTermKey, .data = record.encode()});
  world.run_for(1s);
  EXPECT_EQ(get("replaced"), "late");
}

TEST_F(LateChanges, MeetNoCondition) {
  ASSERT_EQ(world.take_over(a), "");
  const Seq late = at(a).keeper().table(a).rows().at(state::slot_of(kShared, "new")).seq;
  const Bytes transaction = Transaction{{{true, "other"}}, {{"new", late}}}.encode();
  EXPECT_TRUE(at(a).standby()->check_publish({.topic = kShared, .transaction = transaction}, a));
}

class TwoKeepers : public Approvals {
 protected:
  void SetUp() override {
    ASSERT_TRUE(world.add_topic());
    ASSERT_TRUE(world.change(b, [](ControllerPolicy& policy) {
      policy.topics.push_back(kShared);
      policy.state_topics = {kShared};
    }));
    require({1, 2, 3});
    first = put(a, "key", "first");
  }
  void seal(Source source) {
    world.run_for(1s);
    world.publish(source);
    world.run_for(1s);
  }
  void revoke_and_replace(Source source) {
    revoke(source);
    start_successor(source);
    world.run_for(20s);
  }

  Signed first;
};

TEST_F(TwoKeepers, OneThatNeverPublishedLeavesAndIsRevokedAtNoCost) {
  take_topic_from(b);
  seal(b);
  EXPECT_EQ(get("key"), "first");
  revoke_and_replace(b);
  EXPECT_EQ(get("key"), "first");
}

TEST_F(TwoKeepers, TheRanksOfOneDroppedTopicDoNotCountOnAnother) {
  take_topic_from(b);
  const auto keep = [this](std::vector<std::string> topics) {
    ASSERT_TRUE(world.change([&](Manifest& manifest) {
      for (const Source source : {b, c}) {
        ControllerPolicy policy = manifest.controller(source)->policy;
        policy.state_topics = source == b ? topics : std::vector<std::string>{"other"};
        policy.topics = policy.state_topics;
        policy.topics.push_back("routes");
        manifest.put({policy});
      }
      manifest.site.approvals = {manifest.site.approvals.back(), manifest.site.approvals.back()};
      manifest.site.approvals.front().topic = "other";
    }));
    seal(b);
  };
  keep({"other"});
  world.ledger().leave_out("other");
  std::string text;
  uint8_t approver = 0;
  for (Approval& each : approve("key", "value")) {
    each.topic = "other";
    each.sign({++approver}, each.signature.signed_unix_us);
    text += approval_to_text(each);
  }
  ASSERT_TRUE(at(b).node().publish(
      {.topic = "other", .key = "key", .data = as_bytes("value"), .approvals = as_bytes(text)}));
  seal(b);
  keep({});
  EXPECT_EQ(get("key"), "first");
}

TEST_F(TwoKeepers, TheRanksOfOneThatHasLeftOutlastItsRevocation) {
  put(b, "key", "second");
  put(a, "newer", "stays");
  take_topic_from(b);
  seal(b);
  EXPECT_THAT(send(a, "key", "first", first), HasSubstr("approved again"));
  revoke_and_replace(b);
  EXPECT_THAT(get("key"), StartsWith("refused"));
  EXPECT_EQ(get("newer"), "stays");
  const std::string text = approval_to_text(first[0]) + approval_to_text(first[1]);
  MessageView replay{.topic = kShared, .key = "key", .data = as_bytes("first")};
  replay.approvals = as_bytes(text);
  replay.origin.unix_ms = 1;
  const auto refused = at(a).node().publish(replay);
  EXPECT_THAT(refused ? "" : refused.error().reason, HasSubstr("approved again"));
  put(a, "key", "third");
  EXPECT_EQ(get("key"), "third");
}

TEST_F(TwoKeepers, OneThatHasLeftCannotDenyItsRanks) {
  put(b, "key", "second");
  take_topic_from(b);
  seal(b);
  steal(b, 0).falsify = [](state::Stamp& stamp) { stamp.approval_roots.clear(); };
  seal(b);
  EXPECT_THAT(get("key"), StartsWith("refused"));
}

TEST_F(TwoKeepers, AReplayIsRefusedAfterAFalseStamp) {
  put(b, "key", "second");
  steal(b, 0).falsify = [](state::Stamp& stamp) { stamp.fingerprint = {}; };
  seal(b);
  revoke_and_replace(b);
  ASSERT_THAT(get("key"), StartsWith("refused"));
  send(a, "key", "first", first);
  EXPECT_THAT(get("key"), StartsWith("refused"));
}

TEST_F(TwoKeepers, AReplayIsWithheldAlsoIfTheFenceDoesNotSaveTheTree) {
  put(b, "key", "second");
  steal(b, 0).falsify = [](state::Stamp& stamp) { stamp.fingerprint = {}; };
  seal(b);
  forget_false_stamp_of(b);
  revoke_and_replace(b);
  EXPECT_THAT(send(a, "key", "first", first), HasSubstr("approved again"));
  EXPECT_THAT(send(b, "key", "first", first), HasSubstr("approved again"));
  put(b, "another", "begins a new tree");
  put(a, "other", "writes the barrier");
  ThiefStamper& thief = steal(a, 0);
  thief.record = record_of(first);
  send(a, "key", "first");
  EXPECT_THAT(get("key"), HasSubstr("approved again"));
  EXPECT_EQ(get("other"), "writes the barrier");
}

TEST_F(Approvals, ARevokedOwnersRanksCountWhileANodeFetchesThemAndOnceTheyAreLost) {
  put(a, "key", "old");
  ASSERT_EQ(world.take_over(b), "");
  const Signed newest = put(b, "key", "new");
  steal(b).falsify = [](state::Stamp& stamp) { stamp.fingerprint = {}; };
  trim_the_claim();
  forget_false_stamp_of(b);
  revoke(b);
  ASSERT_EQ(world.take_over(a, /*accepts_risk=*/true), "");
  world.kill(kReader);
  world.machine(kReader).wipe_disk();
  world.machine(kReader).start();
  const auto gives_old = [this] {
    return world.machine(kReader).replica().owners().has_group(kShared) && get("key") == "old";
  };
  EXPECT_FALSE(world.run_until(gives_old, 20s));
  EXPECT_THAT(get("key"), HasSubstr("approved again"));
  ASSERT_EQ(send(a, "key", "new", newest), "");
  EXPECT_EQ(get("key"), "new");
}

TEST_F(Approvals, ASuccessorThatKeepsTheTableKeepsItsApprovals) {
  const Signed old = put(a, "key", "old");
  put(a, "key", "new");
  revoke(a, at(a).keeper().table(a).last_seq());
  start_successor(a);
  EXPECT_THAT(send(a, "key", "old", old), HasSubstr("approved again"));
  put(a, "key", "newer");
  EXPECT_EQ(get("key"), "newer");
}

TEST_F(Approvals, TheyOutlastTheLogsRestartsAndAReimagedController) {
  ASSERT_EQ(world.take_over(b), "");
  const Signed old = put(b, "key", "old");
  const Signed before_deletion = put(b, "deleted", "old");
  put(b, "key", "new");
  put(b, "deleted", std::nullopt);
  trim(at(b).log().next(b) - 1);
  reimage(world.host(b));
  reimage(kReader);
  world.kill(kReader);
  world.machine(kReader).start();
  ASSERT_TRUE(world.becomes_ready());
  EXPECT_EQ(get("key"), "new");
  for (const Source owner : {b, c}) {
    ASSERT_EQ(world.take_over(owner), "");
    EXPECT_THAT(send(owner, "key", "old", old), HasSubstr("approved again"));
    EXPECT_THAT(send(owner, "deleted", "old", before_deletion), HasSubstr("approved again"));
    EXPECT_EQ(get("deleted"), "absent");
  }
  put(c, "key", "newer");
  EXPECT_EQ(get("key"), "newer");
}

}  // namespace
}  // namespace toruscast::lab
