#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "state/courier.h"
#include "state/lookup.h"
#include "tests/state/rig.h"

namespace toruscast::state::keeper_test {
namespace {

const std::string kFiller(8 * KiB, 'x');

void flood(Author& author, Holder& node) {
  for (int i = 0; i < 60; ++i) ASSERT_TRUE(node.deliver(author.publish("launch", "", kFiller)));
}

TEST(Keeper, HasAllItsStateAfterAStartThatReadsOnlyTheEndOfTheLog) {
  Author author;
  Holder node;
  node.limits = {.segment_bytes = 64 * KiB, .retain_bytes = 0, .scanned_bytes = 0};
  node.open();
  ASSERT_TRUE(node.deliver(author.publish("routes", "a", "1")));
  const auto bytes_to_restart = [&] {
    flood(author, node);
    const uint64_t before = node.disk.bytes_read();
    node.disk.crash();
    node.open();
    EXPECT_TRUE(node.table().is_proven());
    return node.disk.bytes_read() - before;
  };
  const uint64_t while_only_in_the_log = bytes_to_restart();
  EXPECT_EQ(node.get("a"), "1");
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(node.pass_a_second());
  EXPECT_LT(bytes_to_restart(), while_only_in_the_log / 2);
  EXPECT_EQ(node.get("a"), "1");
}

TEST(Table, IsTheSameInWhateverOrderItsEntriesCome) {
  Author author;
  std::vector<EntryPtr> entries{author.publish("routes", "dropped", "1")};
  author.restart({"policy"});
  entries.push_back(author.publish("policy", "a", "2"));
  entries.push_back(author.publish("routes", "never kept", "3"));
  author.restart({"policy", "routes"});
  entries.push_back(author.publish("routes", "a", "4"));
  entries.push_back(author.publish("routes", "a", "5"));
  do {
    Table table;
    for (const EntryPtr& entry : entries) table.apply(*entry);
    ASSERT_TRUE(table.is_proven());
    ASSERT_EQ(table.rows().size(), 2u);
  } while (std::ranges::next_permutation(entries, {}, &Entry::index).found);
}

// Such a row would outrank every later message for its key, and outlast a revocation.
TEST(Keeper, TakesNoRowFromTheFutureEvenIfTheStampVouchesForIt) {
  const Slot slot = slot_of("routes", "table");
  for (const auto& [index, seq] : {std::pair(1, 1), std::pair(9, 1), std::pair(1, 9)}) {
    Table invented;
    invented.keep_only({{"routes", Index(1)}});
    const Bytes value = encode_value({Index(9), Seq(9), {.topic = "routes", .key = "table"}});
    invented.put(slot, {"routes", Index(index), Seq(seq), sha256(value)});
    Bytes body;
    append_message(body, {.topic = "launch"});
    append_stamp(body, encode_stamp({invented.topics(), invented.fingerprint()}));

    Holder node;
    ASSERT_TRUE(node.deliver(
        Entry::seal({kKeeping, Index(1), Incarnation(1), Seq(1), 1}, body, {}, Unsigned())));
    EXPECT_EQ(node.keeper->offer_rows(kKeeping, invented.rows()), index == 1 && seq == 1);
    EXPECT_FALSE(node.keeper->offer_value(kKeeping, value));
  }
}

TEST(Table, ListsEachKeyOfATopicOnceAtItsNewestSeq) {
  Author author({"policy", "routes"});
  for (const char* key : {"a", "b", "c", "a"}) author.publish("routes", key, "");
  author.publish("policy", "b", "");
  const auto key = [](uint64_t seq, const char* name) {
    return std::pair(Seq(seq), slot_of("routes", name));
  };
  const Table& table = author.keeper.table(kKeeping);
  EXPECT_EQ(table.changed_after("routes", Seq(0), 2), (std::vector{key(2, "b"), key(3, "c")}));
  EXPECT_EQ(table.changed_after("routes", Seq(3), 2), (std::vector{key(4, "a")}));
  EXPECT_TRUE(table.changed_after("routes", Seq(UINT64_MAX), 2).empty());

  author.restart({"policy"});
  author.publish("launch", "", "");
  EXPECT_TRUE(table.changed_after("routes", Seq(0), 2).empty());
  EXPECT_EQ(table.changed_after("policy", Seq(0), 2).size(), 1u);
}

// As docs/guide/current-state.md defines it, for the rows whose slots begin with these hex digits.
Digest plain_fingerprint(const Rows& rows, size_t digits = 0) {
  if (rows.empty()) return {};
  Bytes bytes;
  std::array<Rows, 16> children;
  for (const auto& [slot, row] : rows) {
    if (digits == 3) append_row(bytes, slot, row);
    children[slot[digits / 2] >> (digits % 2 ? 0 : 4) & 15].emplace(slot, row);
  }
  if (digits == 3) return sha256(bytes);
  for (const Rows& child : children) {
    std::ranges::copy(plain_fingerprint(child, digits + 1), std::back_inserter(bytes));
  }
  return sha256(bytes);
}

// With this many keys, most leaves hold several rows, and old and new ones lie side by side.
TEST(Table, ItsFingerprintIsTheDocumentedOneWithAndWithoutOfferedRows) {
  const Topics topics{{"routes", Index(1)}};
  Rows whole, news;
  Table table(/*max_keys=*/9000);
  table.keep_only(topics);
  for (uint64_t key = 0; key < 9000; ++key) {
    const Slot slot = slot_of("routes", std::to_string(key));
    const Row old{"routes", Index(1), Seq(1 + key)};
    if (key % 3 != 0) table.put(slot, old);
    whole[slot] = key % 3 == 1 ? old : news[slot] = {"routes", Index(1), Seq(10'000 + key)};
  }
  Bytes body;
  append_stamp(body, encode_stamp({topics, plain_fingerprint(whole)}));
  table.apply(*Entry::seal({kKeeping, Index(1), Incarnation(1), Seq(1), 0}, body, {}, Unsigned()));

  EXPECT_TRUE(table.would_be_proven_by(news));
  EXPECT_EQ(table.fingerprint(), plain_fingerprint(table.rows()));
  EXPECT_TRUE(table.would_be_proven_by(news));
  news.erase(news.begin());
  EXPECT_FALSE(table.would_be_proven_by(news));
}

TEST(Table, ItsFingerprintFollowsEveryRowAndNotTheirHistory) {
  Table table(5000);
  table.keep_only({{"routes", Index(1)}});
  std::set<Digest> seen{table.fingerprint()};
  for (uint64_t seq = 1; seq <= 6000; ++seq) {
    table.put(slot_of("routes", std::to_string(seq % 5000)), {"routes", Index(1), Seq(seq)});
    ASSERT_TRUE(seen.insert(table.fingerprint()).second) << seq;
  }
  Table at_once(5000);
  at_once.keep_only(table.topics());
  for (const auto& [slot, row] : table.rows()) at_once.put(slot, row);
  EXPECT_EQ(at_once.fingerprint(), table.fingerprint());
}

TEST(Keeper, TheLogKeepsAValueUntilItsFileIsSynced) {
  Author author;
  Holder node;
  ASSERT_TRUE(node.deliver(author.publish("routes", "a", "1")));
  flood(author, node);
  node.wall += 48h;
  node.open();
  EXPECT_EQ(node.log->floor(kKeeping), Index(1));

  ASSERT_TRUE(node.pass_a_second());
  flood(author, node);
  EXPECT_GT(node.log->floor(kKeeping), Index(60));
  EXPECT_EQ(node.get("a"), "1");
}

TEST(Keeper, AStartTrimsPastSavedValuesAndNoFurther) {
  Author author;
  Holder node;
  ASSERT_TRUE(node.deliver(author.publish("routes", "saved", "1")));
  flood(author, node);
  ASSERT_TRUE(node.deliver(author.publish("routes", "unsaved", "2")));
  flood(author, node);
  const Slot saved = slot_of("routes", "saved");
  node.keeper->shelf().add({kKeeping, node.table().rows().at(saved).hash},
                           *node.keeper->read(kKeeping, saved));
  ASSERT_TRUE(node.pass_a_second());
  ASSERT_EQ(node.log->floor(kKeeping), Index(1));
  node.disk.set_capacity(node.disk.used_bytes());

  node.open();
  EXPECT_GT(node.log->floor(kKeeping), Index(40));
  EXPECT_EQ(node.get("saved"), "1");
  EXPECT_EQ(node.get("unsaved"), "2");
}

TEST(Keeper, APowerCutAtAnyWriteLosesNothingThatWasDelivered) {
  for (uint64_t writes = 0; writes < 400; ++writes) {
    Author author;
    Holder node(writes);
    node.disk.fail_after(writes);
    std::vector<std::pair<std::string, std::string>> sent;
    do {
      const size_t i = sent.size();
      sent.emplace_back(std::to_string(i % 3 ? i % 4 : i), kFiller + std::to_string(i));
    } while (node.deliver(author.publish("routes", sent.back().first, sent.back().second)) &&
             (sent.size() % 2 || node.pass_a_second()));
    node.disk.crash();
    node.open();

    const size_t delivered = node.log->delivered(kKeeping).value;
    ASSERT_GE(delivered + 1, sent.size());
    ASSERT_TRUE(node.table().is_proven()) << writes;
    std::map<std::string, std::string> newest;
    for (size_t i = 0; i < delivered; ++i) newest[sent[i].first] = sent[i].second;
    for (const auto& [key, data] : newest) ASSERT_EQ(node.get(key), data) << writes;
  }
}

// The table passes through every density, and is asked after any number of changes.
TEST(Table, HasThePlainFingerprintHoweverSeldomItIsAsked) {
  std::mt19937_64 random(1);
  Table table;
  table.keep_only({{"routes", Index(1)}});
  Seq seq;
  for (int look = 0; look < 60; ++look) {
    for (uint64_t left = random() % 200; left > 0; --left) {
      const std::string key = std::to_string(random() % 1500);
      const Change change{.is_deletion = random() % 60 < uint64_t(look)};
      table.put({Index(1), ++seq, {.topic = "routes", .key = key, .change = change}}, true);
    }
    ASSERT_EQ(table.fingerprint(), plain_fingerprint(table.rows())) << look;
  }
}

TEST(Table, ACopyOfItChangesWithoutTheOriginal) {
  const auto put = [](Table& table, int first_seq) {
    for (int key = 0; key < 50; ++key) {
      table.put({Index(1), Seq(first_seq + key), {.topic = "routes", .key = std::to_string(key)}},
                true);
    }
  };
  Table original, assigned;
  for (Table* table : {&original, &assigned}) {
    table->keep_only({{"routes", Index(1)}});
    put(*table, 1);
  }
  assigned = original;
  Table copy = original;
  for (Table* table : {&assigned, &copy}) {
    put(*table, 101);
    EXPECT_EQ(table->changed_after("routes", Seq(100), 100).size(), 50u);
    EXPECT_EQ(table->fingerprint(), plain_fingerprint(table->rows()));
  }
  EXPECT_EQ(original.changed_after("routes", Seq(), 100).back().first, Seq(50));
  EXPECT_TRUE(std::ranges::all_of(original.rows(),
                                  [](const auto& row) { return row.second.seq <= Seq(50); }));
}

TEST(Keeper, ChecksAStampWhenItIsAskedAndAtLeastOnceASecond) {
  for (const bool is_asked : {false, true}) {
    Author author;
    Holder node;
    Void outside;
    Courier courier(kOnARing, *node.keeper, outside);
    for (const char* key : {"a", "b", "c"})
      ASSERT_TRUE(node.deliver(author.publish("routes", key, "1")));
    courier.step(node.now);
    Bytes body;
    append_stamp(body, encode_stamp({node.table().topics(), sha256(as_bytes("of no table"))}));
    const Header header = header_after(kKeeping, author.last.get(), Incarnation(1));
    ASSERT_TRUE(node.deliver(Entry::seal(header, body, {}, Unsigned())));
    ASSERT_TRUE(node.table().follows_proof());
    if (is_asked) {
      EXPECT_FALSE(node.table().is_proven());
    } else {
      courier.step(node.now + 1s);
    }
    EXPECT_TRUE(courier.is_fetching());
  }
}

TEST(Keeper, AKeyThatChangesEverySecondIsNeverWritten) {
  Author author;
  Holder node;
  for (int i = 0; i < 5; ++i) {
    ASSERT_TRUE(node.deliver(author.publish("routes", "a", "1")));
    ASSERT_TRUE(node.pass_a_second());
    EXPECT_TRUE(node.keeper->shelf().saved().empty());
  }
}

TEST(Keeper, TakesNothingButWhatTheFingerprintVouchesFor) {
  Author author;
  Holder neighbour;
  ASSERT_TRUE(neighbour.deliver(author.publish("routes", "a", "old")));
  ASSERT_TRUE(neighbour.deliver(author.publish("routes", "b", "other")));
  const Slot a = slot_of("routes", "a");
  const Rows rolled_back = author.rows();
  const Bytes old_value = *neighbour.keeper->read(kKeeping, a);
  ASSERT_TRUE(neighbour.deliver(author.publish("routes", "a", "new")));
  Rows withheld = author.rows();
  withheld.erase(a);
  Rows invented = author.rows();
  invented[slot_of("routes", "c")] = invented[a];

  Holder node;
  ASSERT_TRUE(node.deliver(author.publish("launch", "", "")));
  for (const Rows& lie : {rolled_back, withheld, invented, Rows()}) {
    EXPECT_FALSE(node.keeper->offer_rows(kKeeping, lie));
    EXPECT_FALSE(node.table().is_proven());
  }
  Bytes page;
  for (const auto& [slot, row] : author.rows()) append_row(page, slot, row);
  EXPECT_TRUE(node.keeper->offer_rows(kKeeping, *decode_rows(page)));
  EXPECT_FALSE(node.keeper->offer_value(kKeeping, old_value));
  EXPECT_EQ(node.get("a"), std::nullopt);
  EXPECT_TRUE(node.keeper->offer_value(kKeeping, *neighbour.keeper->read(kKeeping, a)));
  EXPECT_EQ(node.get("a"), "new");
}

TEST(Courier, ANeighbourThatAsksWithoutEndIsHeldToItsAllowance) {
  Author author;
  Holder node;
  const std::string data(kMaxDataBytes, 'x');
  ASSERT_TRUE(node.deliver(author.publish("routes", "a", data)));
  Void outside;
  Courier courier(kOnARing, *node.keeper, outside);
  Bytes question;
  encode_frame(ValueWanted{kKeeping, slot_of("routes", "a")}, question);
  for (int i = 0; i < 4000; ++i) {
    courier.link_up(Port(0));
    courier.receive(Port(0), question);
    courier.step(node.now);
    courier.link_down(Port(0));
  }
  EXPECT_GT(outside.sent_bytes, kStateBurstBytes / 2);
  EXPECT_LT(outside.sent_bytes, 2 * kStateBurstBytes);
}

TEST(StateDigester, WithoutItsStateItRepeatsItsStampAndAdmitsOnlyOtherTopics) {
  Author author;
  author.publish("routes", "a", "1");
  Holder reimaged;
  ASSERT_TRUE(reimaged.deliver(author.publish("launch", "", "")));

  author.controller.state_topics = {"policy"};
  StateDigester digester(*reimaged.keeper, author.settings, kKeeping);
  EXPECT_FALSE(digester.resume(author.last, {}));
  EXPECT_TRUE(digester.admit({.topic = "routes"}, Index(3), Seq(3)));
  EXPECT_TRUE(digester.admit({.topic = "policy"}, Index(3), Seq(3)));
  EXPECT_FALSE(digester.admit({.topic = "launch"}, Index(3), Seq(3)));
  EXPECT_TRUE(same_bytes(digester.stamp(), author.last->stamp()));
}

// Or `apply` would pass over those orders.
TEST(StateDigester, WithoutItsStateItAdmitsNoTopicThatItsStampCallsRetired) {
  Author author({"policy", "routes"});
  author.publish("policy", "a", "1");
  author.publish("routes", "a", "1");
  author.restart({"routes"}, {"launch"});
  Holder reimaged;
  ASSERT_TRUE(reimaged.deliver(author.publish("launch", "", "")));

  author.change({"routes"});
  StateDigester digester(*reimaged.keeper, author.settings, kKeeping);
  digester.resume(author.last, {});
  ASSERT_EQ(decode_stamp(digester.stamp()).dropped, (DroppedTopics{{"policy", kRetired}}));
  const auto refusal = digester.admit(uncompressed({.topic = "policy"}), Index(4), Seq(4));
  ASSERT_TRUE(refusal);
  EXPECT_EQ(refusal->kind, Refusal::kNotReady);
  EXPECT_FALSE(digester.admit(uncompressed({.topic = "launch"}), Index(4), Seq(4)));
}

TEST(StateDigester, NamesTheTopicsThatItNoLongerKeeps) {
  Author author;
  const auto dropped = [&] {
    return decode_stamp(author.publish("launch", "", "")->stamp()).dropped;
  };
  author.publish("routes", "a", "1");
  author.restart({});
  EXPECT_EQ(dropped(), (DroppedTopics{{"routes", Seq(1)}}));
  author.restart({"policy"});
  EXPECT_EQ(dropped(), (DroppedTopics{{"routes", Seq(1)}}));
  author.restart({"routes"}, {"launch"});
  EXPECT_EQ(dropped(), (DroppedTopics{{"policy", kRetired}}));
  author.restart({"routes"});
  EXPECT_EQ(dropped(), (DroppedTopics{{"policy", Seq(4)}}));

  std::vector<std::string> most;
  while (most.size() < kMaxStateTopics) most.emplace_back(kMaxTopicBytes, 'a' + most.size());
  author.restart(most);
  EXPECT_TRUE(dropped().empty());
  EXPECT_EQ(author.keeper.table(kKeeping).topics().size(), kMaxStateTopics);
}

TEST(StateDigester, AnEarlierRetirementDropsNoLaterKeys) {
  Author author;
  author.publish("routes", "a", "1");
  author.restart({}, {"launch"});
  author.publish("launch", "", "");
  EXPECT_TRUE(author.rows().empty());
  author.restart({"routes"});
  author.publish("routes", "b", "2");
  author.restart({"routes", "policy"});
  author.publish("launch", "", "");
  EXPECT_EQ(author.rows().size(), 1);
  author.restart({}, {"launch"});
  author.publish("launch", "", "");
  EXPECT_TRUE(author.rows().empty());
}

TEST(StateDigester, DropsATopicThatWasTakenOutAndPutBackWhileItWasDown) {
  Author author({"policy", "routes"});
  author.publish("policy", "a", "1");
  author.publish("routes", "a", "1");
  author.change({"policy"});
  author.change({"policy", "routes"});
  const Table& table = author.keeper.table(kKeeping);
  EXPECT_FALSE(keeps_topic(author.controller, table, "routes"));
  EXPECT_TRUE(keeps_topic(author.controller, table, "policy"));
  author.restart({"policy", "routes"});
  author.publish("launch", "", "");
  EXPECT_TRUE(keeps_topic(author.controller, table, "routes"));
  EXPECT_TRUE(table.is_proven());
  ASSERT_EQ(author.rows().size(), 1);
  EXPECT_TRUE(author.rows().contains(slot_of("policy", "a")));
}

TEST(StateDigester, ADropOutlastsTheStampsThatItRepeatsWithoutItsState) {
  Author author({"policy", "routes"});
  author.publish("policy", "a", "1");
  author.publish("routes", "a", "1");
  Holder reimaged;
  ASSERT_TRUE(reimaged.deliver(author.last));
  author.change({"policy"});
  author.digester.emplace(*reimaged.keeper, author.settings, kKeeping).resume(author.last, {});
  author.publish("launch", "", "");
  EXPECT_EQ(author.rows().size(), 2);
  EXPECT_FALSE(keeps_topic(author.controller, author.keeper.table(kKeeping), "routes"));
  author.restart({"policy"});
  author.publish("launch", "", "");
  EXPECT_EQ(author.rows().size(), 1);
}

TEST(StateDigester, KeepsANewTopicFromTheStartOnlyIfNoEarlierMessageCanHaveIt) {
  Author author;
  author.publish("launch", "an", "order");
  author.restart({"routes", "launch", "new"});
  EXPECT_EQ(decode_stamp(author.digester->stamp()).topics,
            (Topics{{"routes", Index(1)}, {"launch", Index(2)}, {"new", Index(1)}}));
}

TEST(StateDigester, ARetirementFromBeforeTheManifestDropsKeysThatAreNoNewer) {
  Author author;
  author.publish("launch", "", "");
  author.publish("routes", "a", "1");
  author.publish("routes", "b", "2");
  author.controller.topics = {"launch"};
  for (const Seq last_seq : {Seq(2), Seq(3)}) {
    EXPECT_EQ(author.rows().size(), 2);
    author.controller.retired_topics = {{"routes", last_seq}};
    author.restart_as_before({});
    author.publish("launch", "", "");
  }
  EXPECT_TRUE(author.rows().empty());
}

TEST(Lookup, ARetirementFromBeforeTheManifestDeniesNoKeyThatCameAfterIt) {
  Author author;
  Holder node;
  for (const char* key : {"before", "after"})
    ASSERT_TRUE(node.deliver(author.publish("routes", key, "value")));
  const Status status{.sources = {{.source = kKeeping}}};
  const auto get = [&](std::optional<Seq> last_seq) {
    Settings settings{.controllers = {{kKeeping, NodeId(0), {"launch"}}}};
    settings.controllers[0].retired_topics = {{"routes", last_seq}};
    return look_up({"routes", slot_of("routes", "after")}, status, settings, *node.keeper);
  };
  EXPECT_TRUE(get(std::nullopt).value_or(std::nullopt));
  EXPECT_FALSE(get(Seq(1)));
}

// Source 2 may not publish "routes". Its stamp names that topic, and rows that the node lacks.
TEST(Lookup, AFalseStampStopsNoTopicOfAnotherSource) {
  for (const bool has_missed_an_entry : {false, true}) {
    Author author;
    Holder node;
    EXPECT_TRUE(node.deliver(author.publish("routes", "table", "value")));
    const EntryPtr later = author.publish("launch", "", "");
    const EntryPtr first =
        Entry::seal(header_after(Source(2), nullptr, Incarnation(1)), {}, {}, Unsigned());
    if (has_missed_an_entry) {
      node.log->skip_to(Source(2), Index(2));
    } else {
      node.log->append(first);
    }
    Bytes body;
    append_stamp(body, later->stamp());
    node.log->append(
        Entry::seal(header_after(Source(2), first.get(), Incarnation(1)), body, {}, Unsigned()));
    EXPECT_FALSE(node.keeper->table(Source(2)).is_proven());

    const Settings settings{.controllers = {kController, {Source(2), NodeId(2), {"launch"}}}};
    const Status status{.sources = {{.source = kKeeping}, {.source = Source(2)}}};
    EXPECT_TRUE(look_up({"routes", slot_of("routes", "table")}, status, settings, *node.keeper)
                    .value_or(std::nullopt));
  }
}

// Source 2 may not publish the topic, and its compromised controller keeps the node from being
// ready on it.
class LookupBesideAStalledStream : public testing::TestWithParam<State> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(node.deliver(author.publish("routes", "table", "value")));
    status.sources[1].state = GetParam();
    status.sources[1].delivered = Seq(1);
    status.sources[1].age = kUnknownAge;
  }
  Result<std::optional<Found>> get(const char* key, std::optional<Source> source = std::nullopt) {
    return look_up({"routes", slot_of("routes", key), source, /*wants_certain_absence=*/true},
                   status, settings, *node.keeper);
  }

  Author author;
  Holder node;
  Settings settings{.controllers = {kController, {Source(2), NodeId(2), {"launch"}}}};
  Status status{.sources = {{.source = kKeeping}, {.source = Source(2)}}};
};

TEST_P(LookupBesideAStalledStream, AnswersAsOfTheManifestsAge) {
  EXPECT_TRUE(get("table").value_or(std::nullopt));
  ASSERT_TRUE(get("none"));
  EXPECT_FALSE(*get("none"));
  for (const Duration age : {Duration(), Duration(300ms), kUnknownAge}) {
    status.manifest_age = age;
    EXPECT_EQ(age_of_answer({"routes"}, status, settings), age);
  }
}

TEST_P(LookupBesideAStalledStream, AnswersNothingOnAnOldManifest) {
  status.lacked_manifest = ManifestVersion(2);
  for (const char* key : {"table", "none"}) {
    EXPECT_FALSE(get(key));
    EXPECT_FALSE(get(key, kKeeping));
  }
}

TEST_P(LookupBesideAStalledStream, NeedsTheSourceNamedOnceThatStreamHasTheTopicToo) {
  settings.controllers[1].set_topics(++settings.manifest, {"routes"}, {"routes"});
  EXPECT_NE(get("table").error().find("on source 2"), std::string::npos);
  EXPECT_FALSE(get("none"));
  EXPECT_TRUE(get("table", kKeeping).value_or(std::nullopt));

  // Its controller is down, and so has sealed nothing under that version.
  status.sources[1].state = State::kReady;
  EXPECT_TRUE(get("table").value_or(std::nullopt));
  status.sources[1].manifest = settings.manifest;
  EXPECT_NE(get("table").error().find("does not keep it"), std::string::npos);
}

INSTANTIATE_TEST_SUITE_P(, LookupBesideAStalledStream,
                         testing::Values(State::kCatchingUp, State::kBehindRetention));

TEST(StateDigester, DoesNotNameARetiredTopicOfWhichNoMessageWasState) {
  Author author;
  author.restart({});
  author.publish("routes", "an", "order");
  author.restart({}, {"launch"});
  EXPECT_TRUE(decode_stamp(author.digester->stamp()).dropped.empty());
}

TEST(Stamp, PassesOverTheListThatOnlyStampsFromBeforeTheManifestHave) {
  const Stamp stamp{.topics = {{"routes", Index(1)}}, .dropped = {{"policy", Seq(7)}}};
  Bytes bytes = encode_stamp(stamp);
  Writer{bytes}(std::string_view(), uint64_t{1}, std::string_view("launch"), uint64_t{0});
  EXPECT_EQ(encode_stamp(decode_stamp(bytes)), encode_stamp(stamp));
}

TEST(Stamp, TheLargestFits) {
  Stamp stamp{.dropped = {{std::string(kMaxTopicBytes, 'z'), kRetired}},
              .repeated_from = ManifestVersion(UINT32_MAX)};
  for (char name = 'a'; stamp.topics.size() + 1 < kMaxStateTopics; ++name)
    stamp.topics.emplace(std::string(kMaxTopicBytes, name), Index(1));
  const Bytes bytes = encode_stamp(stamp);
  ASSERT_LE(bytes.size(), kMaxStampBytes);
  const Stamp decoded = decode_stamp(bytes);
  EXPECT_EQ(decoded.topics, stamp.topics);
  EXPECT_EQ(decoded.dropped, stamp.dropped);
  EXPECT_EQ(decoded.repeated_from, stamp.repeated_from);
}

TEST(StateDigester, StampsNoFalseFingerprintIfItsTailPassesALoweredLimit) {
  Author author;
  const EntryPtr decided = author.publish("routes", "a", "1");
  const EntryPtr tail = author.publish("routes", "b", "2");
  SimDisk disk(1);
  Keeper keeper(disk, /*max_keys=*/1);
  keeper.apply(*decided);
  StateDigester digester(keeper, author.settings, kKeeping);
  digester.resume(decided, {tail});
  EXPECT_TRUE(same_bytes(digester.stamp(), tail->stamp()));
}

TEST(StateDigester, OfASuccessorStillNamesWhatUsedToBeState) {
  Author author({"routes", "policy"});
  author.publish("routes", "withdrawn", "old");
  author.restart({"policy"});
  author.publish("policy", "withdrawn", "old");

  author.controller.keys.push_back({.starts_after = author.last->id()});
  author.restart({});
  const Stamp stamp = decode_stamp(author.digester->stamp());
  EXPECT_TRUE(stamp.topics.empty());
  EXPECT_EQ(stamp.dropped, (DroppedTopics{{"routes", Seq(1)}, {"policy", Seq(2)}}));
}

TEST(StateDigester, OfASuccessorDoesNotRepeatAStampThatAnAttackerHasFilled) {
  Author author;
  const Header header = author.publish("routes", "a", "1")->header();
  Stamp full{.topics = {{"routes", Index(1)}}, .fingerprint = {1}};
  full.topics.emplace(std::string(kMaxStampBytes - encode_stamp(full).size() - 12, 'x'), Index(1));
  ASSERT_EQ(encode_stamp(full).size(), kMaxStampBytes);
  Bytes body;
  append_stored(body, uncompressed({.topic = "launch"}));
  append_stamp(body, encode_stamp(full));
  author.last = Entry::seal(header, body, ClusterId(), Unsigned());

  author.controller.keys.push_back({.starts_after = author.last->id(), .good_state_until = Seq(1)});
  author.controller.terms_since = ++author.settings.manifest;
  SimDisk disk(1);
  Keeper without_the_table(disk);
  without_the_table.apply(*author.last);
  StateDigester successor(without_the_table, author.settings, kKeeping);
  successor.resume(author.last, {});
  EXPECT_LE(successor.stamp().size(), kMaxStampBytes);
}

TEST(StateDigester, RefusesTargetsOnlyOnATopicThatItKeeps) {
  Author author;
  StoredMessage message{.topic = "routes", .targets = as_bytes("some nodes")};
  EXPECT_EQ(author.digester->admit(message, Index(1), Seq(1)).value().kind, Refusal::kInvalid);
  message.topic = "launch";
  EXPECT_FALSE(author.digester->admit(message, Index(1), Seq(1)));
}

TEST(StateDigester, KeepsATopicFromBeforeTheManifestThatNoVersionLists) {
  for (const auto& older : std::vector<std::vector<std::string>>{{"routes"}, {}}) {
    Author author({"policy", "routes"});
    author.publish("policy", "firewall", "deny all");
    author.restart_as_before(older);
    author.publish("launch", "", "");
    author.restart({"launch"});
    author.publish("launch", "", "");
    EXPECT_TRUE(author.rows().contains(slot_of("policy", "firewall")));
    EXPECT_TRUE(author.keeper.table(kKeeping).is_proven());
  }
}

TEST(StateDigester, GivesUpATopicWithoutKeysThatItsConfigDoesNotName) {
  Author author({"policy", "routes"});
  author.publish("routes", "a", "1");
  author.restart_as_before({"routes"});
  EXPECT_FALSE(decode_stamp(author.publish("launch", "", "")->stamp()).topics.contains("policy"));
}

TEST(StateDigester, KeepsANewTopicInThePlaceOfOneWithoutKeysAndOtherwiseRefusesIt) {
  std::vector<std::string> topics;
  while (topics.size() < kMaxStateTopics) topics.push_back(fmt::format("t{}", topics.size()));
  Author author(topics);
  author.publish("launch", "", "");
  topics.back() = "routes";
  author.restart_as_before(topics);
  author.publish("routes", "a", "1");
  EXPECT_TRUE(author.rows().contains(slot_of("routes", "a")));

  topics.back() = "policy";
  author.restart_as_before(topics);
  StoredMessage message;
  message.topic = "policy";
  EXPECT_TRUE(author.digester->admit(message, Index(3), Seq(3)));
}

TEST(StateDigester, StampsNothingIfItHasNeverKeptState) {
  EXPECT_TRUE(Author(std::vector<std::string>()).publish("launch", "", "")->stamp().empty());
}

// The empty table of a new disk matches its own empty stamp, but it is not the state at the gap.
TEST(StateDigester, BuildsNoTableOnATailThatFollowsAGap) {
  Author author;
  author.publish("routes", "a", "1");
  const EntryPtr tail = author.publish("routes", "b", "2");

  Holder reimaged;
  StateDigester digester(*reimaged.keeper, author.settings, kKeeping);
  EXPECT_FALSE(digester.resume(nullptr, {tail}));
  EXPECT_TRUE(same_bytes(digester.stamp(), tail->stamp()));
}

TEST(StateDigester, CountsTheUndecidedTailThatItAdopts) {
  Author author;
  Holder restarted;
  const EntryPtr decided = author.publish("routes", "a", "1");
  ASSERT_TRUE(restarted.deliver(decided));
  const EntryPtr tail = author.publish("routes", "b", "2");

  StateDigester digester(*restarted.keeper, author.settings, kKeeping);
  EXPECT_FALSE(digester.resume(decided, {tail}));
  EXPECT_TRUE(same_bytes(digester.stamp(), tail->stamp()));
}

}  // namespace
}  // namespace toruscast::state::keeper_test
