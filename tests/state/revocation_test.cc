#include "state/revocation.h"

#include <gmock/gmock.h>

#include "state/changes.h"
#include "state/lookup.h"
#include "tests/state/rig.h"

namespace toruscast::state {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Seqs 1 and 2 are the honest controller's, and 3 and 4 the attacker's.
class Revoked : public testing::Test {
 protected:
  Revoked() {
    publish("untouched", "good");
    publish("replaced", "good");
    publish("replaced", "evil");
    publish("invented", "evil");
  }

  void publish(std::string_view key, std::string_view data) {
    author_.publish("routes", key, data);
    deliver();
  }

  // An entry without messages, as the one that ends a controller's recovery.
  void close_with(ByteSpan stamp) {
    Bytes body;
    append_stamp(body, stamp);
    author_.last = Entry::seal(header_after(kKeeping, author_.last.get(), Incarnation(1)), body, {},
                               Unsigned());
    author_.keeper.apply(*author_.last);
    deliver();
  }

  void deliver() { ASSERT_TRUE(node_.deliver(author_.last)); }

  void revoke(uint64_t good_state_until = 0) {
    author_.controller.keys.push_back(
        {.starts_after = author_.last->id(), .good_state_until = Seq(good_state_until)});
  }

  void start_successor() {
    author_.restart_as_before({"routes"});
    close_with(author_.digester->stamp());
  }

  // Source 2 shares the topic, and publishes one key.
  void add_rival(std::string_view key) {
    Author rival;
    const EntryPtr own = rival.publish("routes", key, "rival");
    Header header = own->header();
    header.source = Source(2);
    Bytes body;
    append_stored(body, *own->messages().begin());
    append_stamp(body, own->stamp());
    node_.log->append(Entry::seal(header, body, {}, Unsigned()));
    has_rival_ = true;
  }

  Settings settings() const {
    return {.controllers = {author_.controller,
                            {Source(2), NodeId(2), {has_rival_ ? "routes" : "launch"}}}};
  }

  Status status() const {
    return {.sources = {{.source = kKeeping,
                         .delivered = author_.last->header().last_seq(),
                         .last_entry = author_.last->id()},
                        {.source = Source(2)}}};
  }

  // The value, "absent", or the reason for a refusal.
  std::string get(std::string_view key, bool wants_certain_absence = true) {
    const auto found = look_up({"routes", slot_of("routes", key), {}, wants_certain_absence},
                               status(), settings(), *node_.keeper);
    if (!found) return found.error();
    if (!*found) return "absent";
    return std::string(as_text(decode_value((*found)->value)->message.data.stored));
  }

  Result<std::vector<uint64_t>> listed_seqs(uint64_t after = 0, size_t count = 100) const {
    const auto keys =
        list_keys({"routes", kKeeping, Seq(after), count}, status(), settings(), *node_.keeper);
    TRY(keys);
    std::vector<uint64_t> seqs;
    for (const auto& [seq, slot] : *keys) seqs.push_back(seq.value);
    return seqs;
  }

  size_t withheld() const {
    return withheld_slots(author_.controller, node_.table(), "routes").size();
  }

  Author author_;
  Holder node_;
  bool has_rival_ = false;
};

TEST_F(Revoked, NoneOfItsStateIsHandedOver) {
  EXPECT_EQ(get("replaced"), "evil");
  EXPECT_EQ(withheld(), 0);
  revoke();
  for (const char* key : {"untouched", "replaced", "invented", "never published"}) {
    EXPECT_THAT(get(key), HasSubstr("source 1 was revoked"));
    EXPECT_EQ(get(key, /*wants_certain_absence=*/false), "absent");
  }
  EXPECT_EQ(listed_seqs().value(), std::vector<uint64_t>());
  EXPECT_EQ(withheld(), 3);
}

TEST_F(Revoked, ValuesUpToTheLastGoodSeqStayInForce) {
  revoke(2);
  EXPECT_EQ(get("untouched"), "good");
  EXPECT_THAT(get("replaced"), HasSubstr("trusted only up to seq 2"));
  EXPECT_THAT(get("invented"), HasSubstr("trusted only up to seq 2"));
  EXPECT_THAT(listed_seqs().value(), ElementsAre(1));
  EXPECT_THAT(listed_seqs(1).value(), ElementsAre());
  EXPECT_EQ(withheld(), 2);
}

TEST_F(Revoked, TheLastGoodSeqItselfIsGood) {
  revoke(1);
  EXPECT_EQ(get("untouched"), "good");
}

TEST_F(Revoked, WithoutAGoodSeqItsSuccessorBeginsEmpty) {
  revoke();
  start_successor();
  EXPECT_TRUE(node_.table().rows().empty());
  EXPECT_THAT(get("untouched"), HasSubstr("has not been published since"));
}

TEST_F(Revoked, ItsSuccessorKeepsTheGoodValuesAndRevivesNoOthers) {
  revoke(2);
  start_successor();
  EXPECT_EQ(get("untouched"), "good");
  EXPECT_THAT(get("replaced"), HasSubstr("withholds"));
  EXPECT_THAT(get("never published"), HasSubstr("the attacker may have removed it"));

  publish("replaced", "clean");
  EXPECT_EQ(get("replaced"), "clean");
  EXPECT_THAT(get("invented"), HasSubstr("withholds"));
  EXPECT_THAT(listed_seqs().value(), ElementsAre(1, 5));
  EXPECT_EQ(withheld(), 1);
}

TEST_F(Revoked, AListingGoesOnPastPagesOfWithheldKeys) {
  for (int key = 0; key < 600; ++key) publish(std::to_string(key), "evil");
  revoke(2);
  start_successor();
  publish("new", "clean");
  EXPECT_THAT(listed_seqs(0, 1).value(), ElementsAre(1));
  EXPECT_THAT(listed_seqs(1, 1).value(), ElementsAre(605));
  EXPECT_EQ(withheld(), 602);
}

TEST_F(Revoked, ASecondRevocationNeitherRevivesNorSparesTheFirstOnesState) {
  revoke(2);
  start_successor();
  publish("new", "clean");
  revoke(5);
  EXPECT_EQ(get("untouched"), "good");
  EXPECT_EQ(get("new"), "clean");
  EXPECT_THAT(get("replaced"), HasSubstr("withholds"));

  author_.controller.keys.back().good_state_until = Seq();
  EXPECT_THAT(get("untouched"), HasSubstr("withholds"));
  EXPECT_EQ(withheld(), 4);
}

TEST_F(Revoked, AWithheldValueIsNoRivalOfAnotherControllers) {
  add_rival("replaced");
  EXPECT_THAT(get("replaced"), HasSubstr("have each published"));
  revoke();
  EXPECT_EQ(get("replaced"), "rival");
  EXPECT_THAT(listed_seqs().value(), ElementsAre());
}

TEST_F(Revoked, AFalseLastStampStopsNoKeyOfAnotherController) {
  close_with(encode_stamp({.topics = {{"routes", Index(1)}}, .fingerprint = {1}}));
  revoke(2);
  EXPECT_THAT(get("untouched"), HasSubstr("was revoked, and this node has no complete table"));
  EXPECT_THAT(listed_seqs().error(), HasSubstr("was revoked"));
  add_rival("replaced");
  EXPECT_EQ(get("replaced"), "rival");
  EXPECT_THAT(listed_seqs().value(), ElementsAre());
}

TEST_F(Revoked, ANodeShortOfTheFenceHandsOverNothing) {
  author_.controller.keys.push_back(
      {.starts_after = EntryId{author_.last->index() + 1}, .good_state_until = Seq(2)});
  EXPECT_THAT(get("untouched"), HasSubstr("was revoked, and this node has no complete table"));
}

TEST_F(Revoked, ACheckpointOutlastsTrimmingAndRestarts) {
  for (int round = 0; round < 40; ++round) {
    publish("busy", std::string(30'000, 'x'));
    ASSERT_TRUE(node_.pass_a_second());
  }
  ASSERT_FALSE(node_.log->read(kKeeping, Index(1)));
  node_.open();
  EXPECT_EQ(node_.keeper->checkpoint(kKeeping), Seq(1));
}

// The node needs no witness to be misled, since its own old table has the attacker's fingerprint.
TEST_F(Revoked, AGapMovesTheCheckpointEvenIfTheNodeCrashesBeforeItsNextChore) {
  for (int round = 0; round < 3; ++round) ASSERT_TRUE(node_.pass_a_second());
  const EntryPtr old = author_.last;
  author_.publish("routes", "untouched", "newer");
  close_with(old->stamp());
  ASSERT_TRUE(node_.table().is_proven());
  EXPECT_FALSE(author_.keeper.table(kKeeping).is_proven());
  EXPECT_EQ(node_.keeper->checkpoint(kKeeping), Seq(6));
  EXPECT_EQ(node_.keeper->keep_from(kKeeping), old->index());
  node_.open();
  EXPECT_EQ(node_.keeper->checkpoint(kKeeping), Seq(6));
  ASSERT_TRUE(node_.pass_a_second());
  EXPECT_EQ(node_.keeper->keep_from(kKeeping), Index(UINT64_MAX));
}

// The attacker drops the topic, and stamps an old table that two returning nodes still have.
TEST_F(Revoked, RowsFromWitnessesMoveTheCheckpointOfANodeThatHasMissedNoEntry) {
  const EntryPtr old = author_.last;
  const Rows old_rows = author_.rows();
  publish("untouched", "newer");
  close_with(encode_stamp({}));
  author_.publish("launch", "job", "");
  deliver();
  close_with(old->stamp());
  EXPECT_EQ(node_.keeper->checkpoint(kKeeping), Seq(1));
  ASSERT_TRUE(node_.keeper->offer_rows(kKeeping, old_rows));
  EXPECT_EQ(node_.keeper->checkpoint(kKeeping), Seq(7));
}

TEST_F(Revoked, ItsSuccessorDropsOnlyTheTopicThatTheAttackerHasMadeState) {
  author_.restart_as_before({"routes", "launch"});
  author_.publish("launch", "job", "evil");
  deliver();
  revoke(2);
  start_successor();
  EXPECT_FALSE(node_.table().topics().contains("launch"));
  EXPECT_EQ(node_.table().rows().size(), 3);
  EXPECT_EQ(get("untouched"), "good");
}

TEST_F(Revoked, ItsSuccessorDropsOnlyTheTopicThatTheManifestHasDropped) {
  author_.restart({"routes", "policy"});
  author_.publish("policy", "rule", "good");
  deliver();
  revoke(5);
  author_.change({"routes"});
  start_successor();
  EXPECT_FALSE(node_.table().topics().contains("policy"));
  EXPECT_EQ(get("untouched"), "good");
}

TEST_F(Revoked, NoProgramIsToldOfTheAttackersDeletionOnceTheSuccessorHasTheTable) {
  author_.publish("routes", "untouched", "", {.is_deletion = true});
  deliver();
  revoke(2);
  start_successor();
  EXPECT_FALSE(find_deletion(author_.controller, node_.table(), "routes",
                             slot_of("routes", "untouched"), {Seq(1), Index(1)}));
}

// `apply` would take the coming orders for dropped state.
TEST_F(Revoked, ASuccessorThatStillLacksTheTableRepeatsNoFalseDrop) {
  Stamp stamp = decode_stamp(author_.last->stamp());
  stamp.dropped = {{"launch", Seq(1'000'000)}, {"policy", kRetired}};
  close_with(encode_stamp(stamp));
  revoke(2);

  SimDisk empty_disk(0);
  Keeper keeper(empty_disk);
  keeper.apply(*author_.last);
  StateDigester digester(keeper, author_.settings, kKeeping);
  digester.resume(author_.last, {});
  const Stamp repeated = decode_stamp(digester.stamp());
  EXPECT_EQ(repeated.fingerprint, stamp.fingerprint);
  EXPECT_EQ(repeated.dropped, (DroppedTopics{{"launch", Seq(4)}, {"policy", Seq(4)}}));
}

}  // namespace
}  // namespace toruscast::state
