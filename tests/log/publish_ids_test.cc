// Publish ids outlive the entries that held them.
#include <random>

#include "base/limits.h"
#include "consensus/dedup_cache.h"
#include "tests/log/fixture.h"
#include "wire/content_hash.h"

namespace toruscast {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr uint64_t kSecret = 0x9e3779b97f4a7c15;

MessageView with_id(std::string_view id) { return {.topic = "t", .publish_id = id}; }

IdRecord record_of(std::string_view id, Seq seq) {
  return {.seq = seq, .id = hash_publish_id("t", id), .content_hash = hash_content(with_id(id))};
}

// In the stream of kNear, the message with seq N has the id "N".
// The cache has been given the ids from 1 to `ids`. The older ones are unknown, and others are new.
void expect_seqs_of_the_latest(DedupCache& cache, uint64_t ids) {
  for (uint64_t n = 1; n <= 2 * ids; ++n) {
    const auto found = cache.find(with_id(std::to_string(n)), Seq(ids + 1));
    if (n + kRememberedPublishIds <= ids) {
      ASSERT_TRUE(!found && found.error().kind == Refusal::kForgotten) << n;
    } else {
      ASSERT_EQ(found.value(), n <= ids ? std::optional(Seq(n)) : std::nullopt) << n;
    }
  }
}

TEST(IdFingerprints, GiveUpOnlyTheirOldestTableWhenTheyAreFull) {
  constexpr uint64_t kIds = IdFingerprints::kMaxTables * IdFingerprints::kIdsPerTable + 1;
  const auto id = [](uint64_t n) { return hash_publish_id("t", std::to_string(n)); };
  IdFingerprints used;
  for (uint64_t n = 1; n <= kIds; ++n)
    used.add(IdFingerprints::table_of(n), IdFingerprints::fingerprint_of(id(n)), Index(1));
  EXPECT_TRUE(used.is_surplus(0));
  EXPECT_FALSE(used.is_surplus(1));
  used.drop(0, IdFingerprints::kIdsPerTable - 1);
  EXPECT_TRUE(used.contains(id(1)));
  used.drop(0, IdFingerprints::kIdsPerTable);
  for (uint64_t n = 1; n <= kIds + 1000; ++n)
    ASSERT_EQ(used.contains(id(n)), n > IdFingerprints::kIdsPerTable && n <= kIds) << n;
}

class PublishIdsTest : public LogTest {
 protected:
  PublishIdsTest() {
    options.limits = {.segment_bytes = 16 * KiB, .retain_bytes = 128 * KiB};
    reopen();
  }

  EntryPtr next_entry(uint32_t messages = 1) {
    Header header = entry_after(kNear, last)->header();
    header.count = messages;
    if (last) header.ids = last->ids_after();
    Bytes body;
    for (Seq seq = header.first_seq; seq < header.next_seq(); ++seq) {
      const std::string id = std::to_string(seq.value);
      StoredMessage message = uncompressed(with_id(id));
      if (has_content_hashes) message.content_hash = hash_content(with_id(id));
      append_stored(body, message);
    }
    return last = Entry::seal(header, body, options.cluster, NoSigner());
  }
  void append(size_t entries, uint32_t messages = 1) {
    for (; entries > 0; --entries) {
      log->append(next_entry(messages));
      commit();
    }
  }
  void turn_over() { fill(kFar, log->next(kFar).value + 100); }

  // What the log deletes gives it no room, as when root has used the file system's reserve.
  void stay_full_through_a_restart() {
    disk.set_capacity(0);
    for (int tries = 0; tries < 10; ++tries) {
      if (tries == 5) reopen();
      log->note_full_disk();
      if (auto chore = log->begin_chore(now += 1s)) {
        ASSERT_TRUE(chore->run());
        log->finish_chore(std::move(chore));
      }
    }
    disk.set_capacity({});
    reopen();
  }

  // What a controller that starts with this log makes of a publish.
  tl::expected<std::optional<Seq>, Refusal> find(std::string_view id) {
    return DedupCache(log->id_history(kNear), kSecret).find(with_id(id), last->header().next_seq());
  }

  EntryPtr last;
  bool has_content_hashes = true;
};

TEST_F(PublishIdsTest, OutliveRetentionAndARestart) {
  append(10);
  turn_over();
  reopen();
  ASSERT_EQ(log->floor(kNear), Index(10));
  EXPECT_EQ(find("1").value(), Seq(1));
  EXPECT_EQ(find("11").value(), std::nullopt);
}

TEST_F(PublishIdsTest, OutliveAFullDisk) {
  options.limits.retain_bytes = 1024 * MiB;
  reopen();
  append(20);
  turn_over();
  stay_full_through_a_restart();
  EXPECT_EQ(find("1").value(), Seq(1));
}

TEST_F(PublishIdsTest, OneThatWasUsedForOtherContentIsRefusedWithItsSeq) {
  append(10);
  turn_over();
  reopen();
  DedupCache cache(log->id_history(kNear), kSecret);
  std::vector others(4, with_id("7"));
  others[0].key = "other";
  others[1].data = as_bytes("other");
  others[2].targets = as_bytes("other");
  others[3].expires_unix_ms = 1;
  for (const MessageView& other : others) {
    const Refusal refusal = cache.find(other, Seq(11)).error();
    EXPECT_EQ(refusal.kind, Refusal::kInvalid);
    EXPECT_NE(refusal.reason.find("used for seq 7,"), std::string::npos);
  }
}

TEST_F(PublishIdsTest, TargetsFromBeforeARenumberingAreNotCalledOtherContent) {
  append(2);
  DedupCache cache(log->id_history(kNear), kSecret, /*earlier_epoch_end=*/Seq(1));
  MessageView retry = with_id("1");
  EXPECT_EQ(cache.find(retry, Seq(3)).value(), Seq(1));
  retry.targets = as_bytes("renumbered");
  EXPECT_EQ(cache.find(retry, Seq(3)).error().kind, Refusal::kForgotten);
  retry.publish_id = "2";
  EXPECT_EQ(cache.find(retry, Seq(3)).error().kind, Refusal::kInvalid);
}

TEST_F(PublishIdsTest, ThoseWithoutAContentHashShareAChainAndAFileWithLaterOnes) {
  has_content_hashes = false;
  append(5);
  has_content_hashes = true;
  append(5);
  turn_over();
  reopen();
  EXPECT_EQ(find("5").error().kind, Refusal::kUnchecked);
  EXPECT_EQ(find("5").error().first_seq, Seq(5));
  EXPECT_EQ(find("6").value(), Seq(6));
}

TEST_F(PublishIdsTest, ANeighbourCannotAlterOrStripAContentHash) {
  const IdRecord truth = next_entry()->id_records().front();
  IdHistory history;
  history.add(*next_entry());
  for (const uint64_t content_hash : {uint64_t{0}, truth.content_hash + 1}) {
    IdRecord forged = truth;
    forged.content_hash = content_hash;
    EXPECT_FALSE(history.fill(forged));
  }
  EXPECT_TRUE(history.fill(truth));
}

// The history takes each entry's ids five entries after the cache has.
TEST_F(PublishIdsTest, ExactlyTheLatestAreFoundWhileTheLogTrailsTheCache) {
  IdHistory history;
  history.keep_fingerprints();
  DedupCache cache(history, kSecret);
  ASSERT_EQ(cache.find(with_id("1"), Seq(1)).value(), std::nullopt);
  std::deque<EntryPtr> unlogged;
  for (int entries = 0; entries < 140; ++entries) {
    unlogged.push_back(next_entry(1000));
    for (const IdRecord& record : last->id_records()) cache.remember(record);
    if (unlogged.size() <= 5) continue;
    history.add(*unlogged.front());
    unlogged.pop_front();
  }
  const uint64_t ids = last->header().last_seq().value;
  expect_seqs_of_the_latest(cache, ids);
}

TEST_F(PublishIdsTest, OneThatLeavesTheIndexBeforeItIsLoggedIsStillRecognised) {
  const IdHistory history;
  DedupCache cache(history, kSecret);
  ASSERT_EQ(cache.find(with_id("1"), Seq(1)).value(), std::nullopt);
  for (uint64_t n = 1; n <= kRememberedPublishIds + 1; ++n)
    cache.remember(record_of(std::to_string(n), Seq(n)));
  EXPECT_EQ(cache.find(with_id("1"), Seq(1'000'000)).error().kind, Refusal::kForgotten);
}

// The log of the source's own controller.
class OlderPublishIdsTest : public PublishIdsTest {
 protected:
  OlderPublishIdsTest() {
    options.limits = {.segment_bytes = 256 * KiB, .retain_bytes = 2 * MiB};
    options.own_source = kNear;
    reopen();
  }

  void expect_all_recognised() {
    DedupCache cache(log->id_history(kNear), kSecret);
    expect_seqs_of_the_latest(cache, last->header().last_seq().value);
  }
};

TEST_F(OlderPublishIdsTest, OutliveRetentionAndPowerCuts) {
  for (const size_t entries : {70, 1, 45, 90, 3}) {
    append(entries, 1000);
    disk.crash();
    reopen();
    ASSERT_NO_FATAL_FAILURE(expect_all_recognised());
  }
  EXPECT_GT(log->floor(kNear), Index(100));
}

TEST_F(OlderPublishIdsTest, AreReadFromTheWholeLogIfTheirFilesEndTooEarly) {
  options.limits = {.segment_bytes = 256 * KiB, .retain_bytes = 0, .scanned_bytes = 4 * MiB};
  reopen();
  append(250, 1000);
  const std::vector<std::string> names = disk.list().value();
  for (const std::string& name : names) {
    if (name.starts_with("publish-ids-")) std::ignore = disk.remove(name);
  }
  reopen();
  expect_all_recognised();
}

TEST_F(OlderPublishIdsTest, AreTakenFromTheRecordsOfAReleaseThatSavedNoFingerprints) {
  options.own_source.reset();
  reopen();
  append(60, 1000);
  turn_over();
  options.own_source = kNear;
  reopen();
  append(100, 1000);
  disk.crash();
  reopen();
  expect_all_recognised();
}

TEST_F(OlderPublishIdsTest, AreReadFromTheWholeLogOfANeighbourThatBecomesTheController) {
  options.limits = {.segment_bytes = 256 * KiB, .retain_bytes = 0, .scanned_bytes = 256 * KiB};
  options.own_source.reset();
  reopen();
  append(150, 1000);
  options.own_source = kNear;
  reopen();
  expect_all_recognised();
}

TEST_F(OlderPublishIdsTest, ADamagedFileIsReportedAndHoldsUpNoPublish) {
  append(120, 1000);
  disk.flip_bit("publish-ids-1.older-0", 8 * 100);
  reopen();
  EXPECT_THAT(log->findings(), Contains(HasSubstr("publish-ids-1.older-0")));
  EXPECT_EQ(find("120000").value(), Seq(120'000));
  EXPECT_EQ(find("fresh").value(), std::nullopt);
}

// The successor of a revoked controller must be free to use the ids that the attacker has used.
TEST_F(OlderPublishIdsTest, GoWithTheirChain) {
  append(120, 1000);
  ASSERT_FALSE(find("1"));
  Header header = entry_after(kNear, last)->header();
  header.ids = {.begins_after = header.first_seq - 1};
  Bytes body;
  append_stored(body, uncompressed(with_id("")));
  log->append(last = Entry::seal(header, body, options.cluster, NoSigner()));
  commit();
  EXPECT_EQ(find("1").value(), std::nullopt);
  reopen();
  EXPECT_EQ(find("1").value(), std::nullopt);
}

TEST_F(OlderPublishIdsTest, APlainOneWaitsWhileTheHistoryIsFetched) {
  append(70, 1000);
  DedupCache cache(log->id_history(kNear), kSecret);
  cache.is_fetching_history = [] { return true; };
  EXPECT_EQ(cache.find(with_id("fresh"), Seq(70'001)).error().kind, Refusal::kNotReady);
  EXPECT_EQ(cache.find(with_id("70000"), Seq(70'001)).value(), Seq(70'000));
  EXPECT_EQ(cache.find(with_id("after:70000:fresh"), Seq(70'001)).value(), std::nullopt);
}

// Each entry claims the place of a whole table in the chain of ids, so that the stream soon has
// more tables than fit in memory.
class ArchivedPublishIdsTest : public OlderPublishIdsTest {
 protected:
  ArchivedPublishIdsTest() {
    options.limits = {.segment_bytes = 256 * KiB, .retain_bytes = 0, .scanned_bytes = 256 * KiB};
    reopen();
  }

  void add_tables(size_t count) {
    for (; count > 0; --count) {
      Header header = entry_after(kNear, last)->header();
      header.count = kIdsInEntry;
      header.ids.count = tables++ * IdFingerprints::kIdsPerTable;
      Bytes body;
      for (Seq seq = header.first_seq; seq < header.next_seq(); ++seq) {
        const std::string id = std::to_string(seq.value);
        append_stored(body, uncompressed(with_id(id)));
      }
      log->append(last = Entry::seal(header, body, options.cluster, NoSigner()));
      commit();
    }
  }
  IdLookup look_up(uint64_t id) {
    const ShortDigest key = hash_publish_id("t", std::to_string(id));
    const IdHistory& history = log->id_history(kNear);
    return history.fingerprints().contains(key) ? IdLookup::kUsed : history.find_archived(key);
  }
  void expect_those_in_the_log() {
    const uint64_t end = tables * kIdsInEntry;
    for (uint64_t id = (log->floor(kNear).value - 1) * kIdsInEntry + 1; id <= end + 2000; id += 7)
      ASSERT_EQ(look_up(id), id <= end ? IdLookup::kUsed : IdLookup::kUnused) << id;
  }
  std::vector<std::string> runs() {
    std::vector<std::string> names = disk.list().value();
    std::erase_if(names, [](const auto& name) { return !name.starts_with("publish-ids-1.run-"); });
    return names;
  }

  static constexpr uint32_t kIdsInEntry = 1000;
  uint64_t tables = 0;
};

TEST_F(ArchivedPublishIdsTest, AreKnownInBoundedMemoryAndFewFiles) {
  add_tables(150);
  expect_those_in_the_log();
  EXPECT_EQ(log->id_history(kNear).fingerprints().tables().size(), IdFingerprints::kMaxTables);
  EXPECT_LE(runs().size(), 8);
}

TEST_F(ArchivedPublishIdsTest, OutlivePowerCutsAtAnyMoment) {
  options.limits.retain_bytes = 2 * MiB;
  reopen();
  std::mt19937 random(1);
  while (tables < 150) {
    add_tables(random() % 9);
    disk.crash();
    reopen();
    ASSERT_NO_FATAL_FAILURE(expect_those_in_the_log()) << tables;
  }
  EXPECT_GT(log->floor(kNear), Index(1));
}

TEST_F(ArchivedPublishIdsTest, OutliveAFullDisk) {
  options.limits = {.segment_bytes = 64 * KiB, .retain_bytes = 1024 * MiB};
  reopen();
  add_tables(8);
  turn_over();
  stay_full_through_a_restart();
  for (uint64_t id = 1; id <= tables * kIdsInEntry; id += 7)
    ASSERT_EQ(look_up(id), IdLookup::kUsed) << id;
}

TEST_F(ArchivedPublishIdsTest, GoOnceTheLogHasTrimmedThem) {
  options.limits.retain_bytes = 2 * MiB;
  reopen();
  add_tables(40);
  ASSERT_FALSE(runs().empty());
  data_bytes = 30'000;
  turn_over();
  EXPECT_THAT(runs(), testing::IsEmpty());
}

TEST_F(ArchivedPublishIdsTest, ADamagedRunDeniesNoIdAndIsMadeAgainFromTheLog) {
  add_tables(41);
  ASSERT_EQ(runs().size(), 1);
  const std::string name = runs().front();
  disk.flip_bit(name, 8 * 100);
  size_t damaged = 0;
  for (uint64_t id = 1; id <= 32'000; ++id) {
    ASSERT_NE(look_up(id), IdLookup::kUnused) << id;
    damaged += look_up(id) == IdLookup::kDamaged;
  }
  EXPECT_GT(damaged, 0);
  reopen();
  EXPECT_THAT(log->findings(), Contains(HasSubstr(name)));
  expect_those_in_the_log();
}

TEST_F(ArchivedPublishIdsTest, AreNotWaitedForOnAColdDisk) {
  add_tables(20);
  disk.set_cold(true);
  EXPECT_EQ(look_up(1), IdLookup::kBeingRead);
  EXPECT_EQ(disk.cold_reads(), 0);
  disk.set_cold(false);
  EXPECT_EQ(look_up(1), IdLookup::kUsed);
}

TEST(ContentHash, IgnoresWhenAMessageExpiresAndKeepsFieldsApart) {
  EXPECT_EQ(hash_content({.expires_unix_ms = 1}), hash_content({.expires_unix_ms = 2}));
  EXPECT_NE(hash_content({.key = "ab"}), hash_content({.key = "a", .data = as_bytes("b")}));
}

TEST_F(PublishIdsTest, AreAllKnownAfterAStartThatReadsOnlyTheEndOfTheLog) {
  options.limits = {.segment_bytes = 64 * KiB, .retain_bytes = 0, .scanned_bytes = 64 * KiB};
  size_t shown = 0;
  options.on_entry = [&](const Entry&) { ++shown; };
  for (int round = 0; round < 40; ++round) {
    append(round % 23);
    disk.crash();
    shown = 0;
    reopen();
    ASSERT_FALSE(log->id_history(kNear).missing()) << round;
  }
  EXPECT_EQ(find("1").value(), Seq(1));
  EXPECT_LT(shown, last->index().value / 3);
}

TEST_F(PublishIdsTest, AreReadFromTheWholeLogByANodeThatHasBecomeTheController) {
  options.limits = {.segment_bytes = 64 * KiB, .retain_bytes = 0, .scanned_bytes = 64 * KiB};
  options.staging_for.clear();
  reopen();
  append(200);
  options.own_source = kNear;
  reopen();
  ASSERT_FALSE(log->id_history(kNear).missing());
  EXPECT_EQ(find("1").value(), Seq(1));
}

TEST_F(PublishIdsTest, AreSavedOnceTheLogIsHalfWayToItsLimitAndBeforeItTrims) {
  options.limits.retain_bytes = 1 * MiB;
  reopen();
  while (log->disk_bytes() < 400 * KiB) append(1);
  EXPECT_FALSE(disk.open("publish-ids-1"));
  while (log->disk_bytes() < 600 * KiB) append(1);
  EXPECT_TRUE(disk.open("publish-ids-1"));
  EXPECT_EQ(log->floor(kNear), Index(1));
}

TEST_F(PublishIdsTest, OutliveAStartThatTrims) {
  options.limits.retain_bytes = 0;
  reopen();
  turn_over();
  append(10);
  fill(kFar, 130);
  ASSERT_FALSE(disk.open("publish-ids-1"));
  options.limits.retain_bytes = 64 * KiB;
  reopen();
  reopen();
  ASSERT_EQ(log->floor(kNear), Index(10));
  EXPECT_EQ(find("1").value(), Seq(1));
}

TEST_F(PublishIdsTest, ADamagedFileLeavesThemMissingAndNotForgotten) {
  append(10);
  turn_over();
  disk.flip_bit("publish-ids-1", 8 * 100);
  reopen();
  EXPECT_THAT(log->findings(), Contains(HasSubstr("publish-ids-1")));
  EXPECT_EQ(find("1").error().kind, Refusal::kNotReady);
  EXPECT_EQ(find("").value(), std::nullopt);
}

TEST_F(PublishIdsTest, ThoseOfAGapAreTakenFromWhatWasStaged) {
  append(2);
  for (int i = 0; i < 3; ++i) log->stage({next_entry()});
  log->skip_to(kNear, Index(6));
  append(1);
  reopen();
  EXPECT_EQ(find("4").value(), Seq(4));
}

TEST_F(PublishIdsTest, AGapTakesOnlyTheTrueRecordAndKeepsItAcrossARestart) {
  append(2);
  const IdRecord truth = next_entry()->id_records().front();
  log->skip_to(kNear, Index(4));
  append(1);

  IdHistory& history = log->id_history(kNear);
  EXPECT_FALSE(history.fill({truth.seq, hash_publish_id("routes", "another"), truth.previous}));
  EXPECT_FALSE(history.fill({truth.seq + 1, truth.id, truth.previous}));
  EXPECT_FALSE(history.fill({truth.seq, truth.id, {}}));
  EXPECT_EQ(find("3").error().kind, Refusal::kNotReady);
  EXPECT_TRUE(history.fill(truth));
  commit();
  reopen();
  EXPECT_EQ(find("1").value(), Seq(1));
  EXPECT_EQ(find("3").value(), Seq(3));
}

TEST_F(PublishIdsTest, ThoseFetchedBeforeTheNextChoreAreSaved) {
  append(2);
  const IdRecord fetched = next_entry()->id_records().front();
  log->skip_to(kNear, Index(4));
  log->append(next_entry());
  ASSERT_TRUE(log->id_history(kNear).fill(fetched));
  commit();
  reopen();
  EXPECT_FALSE(log->id_history(kNear).missing());
}

TEST_F(PublishIdsTest, ThoseFetchedBeforeTheFirstChoreOfAStartAreSaved) {
  options.limits = {};  // so that nothing else is a reason to save them
  reopen();
  append(2);
  const IdRecord fetched = next_entry()->id_records().front();
  log->skip_to(kNear, Index(4));
  append(1);
  reopen();
  ASSERT_TRUE(log->id_history(kNear).fill(fetched));
  commit();
  reopen();
  EXPECT_FALSE(log->id_history(kNear).missing());
}

TEST_F(PublishIdsTest, OnlyTheLatestAreKeptAndAnIdWithABoundKnowsIt) {
  append(kRememberedPublishIds / 1024 + 1, 1024);
  turn_over();
  reopen();
  EXPECT_EQ(find("1025").value(), Seq(1025));
  EXPECT_EQ(find("1024").value(), std::nullopt);
  EXPECT_EQ(find("after:1023:job").error().kind, Refusal::kForgotten);
  EXPECT_EQ(find("after:1024:job").value(), std::nullopt);
  EXPECT_EQ(find("after:99999:job").error().kind, Refusal::kForgotten);
}

TEST_F(PublishIdsTest, ARetryWithABoundIsNotFreshOnceLaterIdsHavePushedItOut) {
  DedupCache cache(log->id_history(kNear), kSecret);
  Seq seq{1};
  ASSERT_EQ(cache.find(with_id("after:0:job"), seq).value(), std::nullopt);
  cache.remember(record_of("after:0:job", seq));
  while (seq.value < kRememberedPublishIds) {
    ++seq;
    cache.remember(record_of(std::to_string(seq.value), seq));
  }
  EXPECT_EQ(cache.find(with_id("after:0:job"), seq + 1).value(), Seq(1));
  cache.remember(record_of("one more", seq + 1));
  EXPECT_EQ(cache.find(with_id("after:0:job"), seq + 2).error().kind, Refusal::kForgotten);
}

// A publisher can find ids whose digests agree in any 16 bits. If those chose the chain, each start
// would take two billion steps to index the ids, where it takes about 65,536.
TEST_F(PublishIdsTest, IdsWhoseDigestsLookAlikeAreIndexedAsFastAsOthers) {
  const auto cpu_time_to_index = [&](bool alike) {
    Header header = header_after(kNear, nullptr, Incarnation(1));
    std::vector<IdRecord> records;
    for (Seq& seq = header.first_seq; records.size() < kRememberedPublishIds; ++seq) {
      ShortDigest id = hash_publish_id("t", std::to_string(seq.value));
      if (alike) id[0] = id[1] = id[6] = id[7] = 0;
      records.push_back(header.ids.extend(seq, id, 1));
    }
    IdHistory history;
    history.add(*Entry::seal(header, {}, options.cluster, NoSigner()));
    for (; !records.empty(); records.pop_back()) history.fill(records.back());

    const std::clock_t began = std::clock();
    EXPECT_EQ(DedupCache(history, kSecret).find(with_id("new"), header.first_seq).value(),
              std::nullopt);
    return std::clock() - began;
  };
  EXPECT_LT(cpu_time_to_index(true), 100 * cpu_time_to_index(false) + CLOCKS_PER_SEC / 10);
}

TEST_F(PublishIdsTest, ExactlyTheLatestAreFoundAfterManyTurnsOfTheRing) {
  constexpr uint64_t kIds = 3 * kRememberedPublishIds + 1000;
  DedupCache cache(log->id_history(kNear), kSecret);
  ASSERT_EQ(cache.find(with_id("1"), Seq(1)).value(), std::nullopt);
  for (uint64_t n = 1; n <= kIds; ++n) cache.remember(record_of(std::to_string(n), Seq(n)));
  expect_seqs_of_the_latest(cache, kIds);
}

TEST_F(PublishIdsTest, NoneIsLostThoughMoreComeWhileTheFileIsWritten) {
  append(kRememberedPublishIds / 1024, 1024);
  for (int step = 0; step < 200; ++step) {
    log->append(next_entry(300));
    for (const bool is_chore : {false, true}) {
      auto work = is_chore ? log->begin_chore(now) : log->begin_commit(now);
      if (!work) continue;
      ASSERT_TRUE(work->run());
      is_chore ? log->finish_chore(std::move(work)) : log->finish_commit(std::move(work));
    }
  }
  disk.crash();
  reopen();
  ASSERT_GT(log->floor(kNear), Index(100));
  const Seq oldest = last->header().next_seq() - kRememberedPublishIds;
  EXPECT_EQ(find(std::to_string(oldest.value)).value(), oldest);
}

TEST_F(PublishIdsTest, AnEntryCannotNameIdsThatWereNeverSent) {
  const EntryPtr first = next_entry();
  const auto follows_with = [&](IdChain ids) {
    Header header = entry_after(kNear, first, 0)->header();
    header.ids = ids;
    return Entry::seal(header, {}, options.cluster, NoSigner())->follows(first.get());
  };
  EXPECT_TRUE(follows_with(first->ids_after()));
  EXPECT_TRUE(follows_with({.begins_after = Seq(1)}));
  EXPECT_FALSE(follows_with({.begins_after = Seq(2)}));
  EXPECT_FALSE(follows_with({.count = 1}));
  EXPECT_FALSE(follows_with({.count = 2, .last = first->ids_after().last}));
}

}  // namespace
}  // namespace toruscast
