#include <gmock/gmock.h>

#include "state/changes.h"
#include "state/inquiry.h"
#include "tests/state/rig.h"

namespace toruscast::state {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Deletion : public testing::Test {
 protected:
  EntryPtr put(std::string_view key) { return author_.publish("routes", key, key); }
  EntryPtr remove(std::string_view key) {
    return author_.publish("routes", key, "", {.is_deletion = true});
  }

  void pass_seconds(int seconds) {
    for (; seconds > 0; --seconds) ASSERT_TRUE(node_.pass_a_second());
  }

  void fill_the_log() {
    for (int i = 0; i < 20; ++i)
      ASSERT_TRUE(node_.deliver(author_.publish("launch", "", std::string(30'000, 'x'))));
  }

  // The node asks a neighbour that has this keeper, until it has had one whole answer.
  void fetch_rows_from(Keeper& neighbour) {
    Witnesses own(kOnARing, *node_.keeper);
    const Witnesses other(kOnARing, neighbour);
    Inquiry inquiry(*node_.keeper, own, Port(0));
    while (const auto question = inquiry.step(node_.now)) {
      Bytes bytes;
      inquiry.receive(other.answer(*question, bytes));
    }
  }

  std::optional<Tombstone> deletion_of(std::string_view key, uint64_t held_seq) {
    return find_deletion(author_.controller, node_.table(), "routes", slot_of("routes", key),
                         {Seq(held_seq), Index(1)});
  }

  Author author_;
  Holder node_;
};

TEST_F(Deletion, FreesTheRowAndTheFile) {
  ASSERT_TRUE(node_.deliver(put("a")));
  const Digest with_one_key = node_.table().fingerprint();
  ASSERT_TRUE(node_.deliver(put("b")));
  pass_seconds(3);
  ASSERT_EQ(node_.keeper->shelf().saved().size(), 2);
  ASSERT_TRUE(node_.deliver(remove("b")));
  EXPECT_EQ(node_.table().fingerprint(), with_one_key);
  EXPECT_TRUE(node_.table().is_proven());
  pass_seconds(3);
  EXPECT_EQ(node_.keeper->shelf().saved().size(), 1);
  EXPECT_EQ(node_.keeper->keep_from(kKeeping), Index(UINT64_MAX));
}

TEST_F(Deletion, OutlastsARestartAfterAnyNumberOfRounds) {
  for (int rounds = 0; rounds < 5; ++rounds) {
    ASSERT_TRUE(node_.deliver(put("a")));
    pass_seconds(3);
    ASSERT_TRUE(node_.deliver(remove("a")));
    pass_seconds(rounds);
    for (int starts = 0; starts < 2; ++starts) {
      fill_the_log();
      node_.open();
      EXPECT_EQ(node_.get("a"), std::nullopt) << rounds;
      EXPECT_TRUE(node_.table().is_proven());
    }
  }
}

TEST_F(Deletion, LeavesALaterValueOfTheKeyAlone) {
  for (const EntryPtr& entry : {put("a"), remove("a"), put("a")}) ASSERT_TRUE(node_.deliver(entry));
  pass_seconds(3);
  node_.open();
  EXPECT_EQ(node_.keeper->shelf().saved().size(), 1);
  EXPECT_EQ(node_.get("a"), "a");
  EXPECT_FALSE(deletion_of("a", 1));
}

TEST_F(Deletion, HoldsWhateverTheOrderOfTheEntries) {
  std::vector<EntryPtr> entries{put("a"), put("b"), remove("a"), remove("b"), put("b")};
  std::ranges::sort(entries);
  do {
    Table table;
    for (const EntryPtr& entry : entries) table.apply(*entry);
    ASSERT_TRUE(table.is_proven());
    ASSERT_EQ(table.rows().size(), 1);
  } while (std::ranges::next_permutation(entries).found);
}

// The node is at its limit, and every leaf of the fingerprint that it had becomes empty or changes.
TEST_F(Deletion, ThatANodeHasMissedIsLearntFromANeighbour) {
  constexpr int kKeys = 600;
  node_.max_keys = kKeys;
  node_.open();
  for (int key = 0; key < kKeys; ++key) ASSERT_TRUE(node_.deliver(put(fmt::format("old-{}", key))));
  const EntryPtr missed = put("old-0");
  for (int key = 0; key < kKeys; ++key) remove(fmt::format("old-{}", key));
  for (int key = 0; key < kKeys; ++key) put(fmt::format("new-{}", key));
  ASSERT_TRUE(node_.deliver(author_.last));
  ASSERT_FALSE(node_.table().is_proven());

  fetch_rows_from(author_.keeper);
  EXPECT_TRUE(node_.table().is_proven());
  EXPECT_EQ(node_.table().tombstones().forgotten_seq(), node_.table().last_seq());
  EXPECT_EQ(deletion_of("old-7", 8).value().seq, Seq());
  node_.keeper->apply(*missed);  // as when a hole in the log is filled
  EXPECT_TRUE(node_.table().is_proven());
}

TEST_F(Deletion, OfEveryKeyIsLearntFromAnEmptyAnswer) {
  ASSERT_TRUE(node_.deliver(put("a")));
  remove("a");
  ASSERT_TRUE(node_.deliver(author_.publish("launch", "", "")));
  fetch_rows_from(author_.keeper);
  EXPECT_TRUE(node_.table().is_proven());
  EXPECT_TRUE(node_.table().rows().empty());
}

TEST_F(Deletion, IsNeitherUndoneNorInventedByANeighbour) {
  Author liar;
  for (const char* key : {"a", "b"}) {
    ASSERT_TRUE(node_.deliver(put(key)));
    liar.publish("routes", key, key);
  }
  remove("a");
  liar.publish("routes", "b", "", {.is_deletion = true});
  ASSERT_TRUE(node_.deliver(author_.publish("launch", "", "")));
  fetch_rows_from(liar.keeper);
  EXPECT_FALSE(node_.table().is_proven());
  EXPECT_EQ(node_.get("b"), "b");
}

TEST_F(Deletion, IsPassedOnAsHearsay) {
  ASSERT_TRUE(node_.deliver(put("a")));
  ASSERT_TRUE(node_.deliver(put("b")));
  Rows removal{*node_.table().rows().find(slot_of("routes", "a"))};
  removal.begin()->second.is_removal = true;
  remove("a");
  ASSERT_TRUE(node_.deliver(author_.publish("launch", "", "")));

  const Settings settings{.shape = *Shape::parse("3x3x3"), .fault_budget = 2};
  Witnesses witnesses(settings, *node_.keeper);
  ASSERT_TRUE(witnesses.offer(kKeeping, Port(0), 0, removal, node_.now, node_.now));
  ASSERT_FALSE(node_.table().is_proven());
  Bytes bytes;
  const RowsSent page = witnesses.answer({kKeeping}, bytes);
  EXPECT_EQ(page.complete_until, Seq(4));
  EXPECT_THAT(decode_rows(page.rows).value(), ElementsAre(testing::Key(slot_of("routes", "b"))));
  ASSERT_TRUE(witnesses.offer(kKeeping, Port(2), 0, removal, node_.now, node_.now));
  EXPECT_TRUE(node_.table().is_proven());
}

TEST_F(Deletion, IsNotInferredFromADroppedTopicOrFromANodeThatIsBehind) {
  ASSERT_TRUE(node_.deliver(put("a")));
  EXPECT_FALSE(deletion_of("later", 2));
  author_.restart({"policy"});
  ASSERT_TRUE(node_.deliver(author_.publish("policy", "", "")));
  author_.restart({"routes"});
  ASSERT_TRUE(node_.deliver(put("b")));
  ASSERT_EQ(node_.get("a"), std::nullopt);
  EXPECT_FALSE(deletion_of("a", 1));
}

TEST_F(Deletion, ByAnAttackerIsNotHandedOverAndLeavesTheOtherKeysGood) {
  for (const EntryPtr& entry : {put("a"), put("b"), remove("a")}) ASSERT_TRUE(node_.deliver(entry));
  EXPECT_EQ(deletion_of("a", 1).value().seq, Seq(3));
  pass_seconds(4);
  fill_the_log();
  node_.open();
  author_.controller.keys.push_back(
      {.starts_after = author_.last->id(), .good_state_until = Seq(2)});
  EXPECT_FALSE(deletion_of("a", 1));
  EXPECT_EQ(node_.keeper->checkpoint(kKeeping), Seq(1));
}

TEST_F(Deletion, ByAnAttackerIsNotInferredOnceTheNodeHasForgottenIt) {
  for (const EntryPtr& entry : {put("a"), put("b"), remove("a")}) ASSERT_TRUE(node_.deliver(entry));
  author_.controller.keys.push_back(
      {.starts_after = author_.last->id(), .good_state_until = Seq(2)});
  pass_seconds(4);
  fill_the_log();
  node_.open();
  EXPECT_FALSE(deletion_of("a", 1));
}

TEST_F(Deletion, UpToTheGoodSeqIsKnownBeforeASuccessorRuns) {
  for (const EntryPtr& entry : {put("a"), put("b"), remove("a"), remove("b")})
    ASSERT_TRUE(node_.deliver(entry));
  author_.controller.keys.push_back(
      {.starts_after = author_.last->id(), .good_state_until = Seq(3)});
  EXPECT_TRUE(deletion_of("a", 1));
  EXPECT_FALSE(deletion_of("b", 2));
}

TEST_F(Deletion, IsNotInferredOfKeysThatAnAttackersStampHasTakenAway) {
  ASSERT_TRUE(node_.deliver(put("a")));
  Table table = node_.table();
  EntryPtr last = author_.last;
  const auto stamp = [&](const Topics& topics, uint64_t unused_seqs) {
    Header header = header_after(last->source(), last.get(), last->header().incarnation);
    header.first_seq = header.first_seq + unused_seqs;
    Bytes body;
    append_stamp(body, encode_stamp({.topics = topics}));
    last = Entry::seal(header, body, {}, Unsigned());
    table.apply(*last);
  };
  stamp({}, 0);
  stamp({{"routes", Index(1)}}, 0);
  author_.controller.keys.push_back({.starts_after = last->id(), .good_state_until = Seq(1)});
  stamp({{"routes", Index(1)}}, kSafeUnusedSeqs);
  ASSERT_TRUE(table.is_proven());
  EXPECT_FALSE(find_deletion(author_.controller, table, "routes", slot_of("routes", "a"),
                             {Seq(1), Index(1)}));
}

// This fence has no list of the attacker's deletions. See
// journal/bugs/deletion-missed-after-a-fence.md.
TEST_F(Deletion, IsNotInferredIfAnAttackerMayHaveMadeIt) {
  for (const EntryPtr& entry : {put("a"), put("b")}) ASSERT_TRUE(node_.deliver(entry));
  author_.controller.keys.push_back(
      {.starts_after = author_.last->id(), .good_state_until = Seq(2)});
  ASSERT_TRUE(node_.deliver(remove("a")));
  ASSERT_TRUE(deletion_of("a", 1));
  pass_seconds(4);
  fill_the_log();
  node_.open();
  EXPECT_FALSE(deletion_of("a", 1));
}

TEST(Tombstones, AreBoundedInNumberAndInBytes) {
  for (const auto& [key_bytes, kept] : {std::pair(1u, 64u), std::pair(1024u, 4u)}) {
    Tombstones tombstones;
    for (uint8_t seq = 1; seq <= 100; ++seq)
      tombstones.add({{seq}, "routes", std::string(key_bytes, 'k'), Index(seq), Seq(seq)}, 64);
    EXPECT_EQ(tombstones.by_seq().size(), kept);
    EXPECT_EQ(tombstones.forgotten_seq(), Seq(100 - kept));
  }
}

TEST_F(Deletion, MakesRoomForThePutsOfItsTransaction) {
  for (size_t key = 0; key < kDefaultStateKeys; ++key) put(std::to_string(key));
  const auto check = [&](std::string_view deleted) {
    const MessageView request{.topic = "routes"};
    const Transaction transaction{.operations = {{false, "new"}, {true, deleted}}};
    return author_.digester->prepare(request, transaction.messages(request), PublishedBy::kClient);
  };
  EXPECT_TRUE(check("7"));
  ASSERT_FALSE(check("absent"));
  EXPECT_THAT(check("absent").error().reason, HasSubstr("would keep 4097 keys"));
}

}  // namespace
}  // namespace toruscast::state
