// The log's contract while nothing goes wrong.
#include <numeric>

#include "base/limits.h"
#include "log/block_buffer.h"
#include "log/segment.h"
#include "tests/log/fixture.h"

namespace toruscast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using StoreTest = LogTest;

TEST_F(StoreTest, AFoundedLogIsEmptySmallAndHasForgottenNothing) {
  EXPECT_EQ(log->acceptor_state(kNear), AcceptorState{});
  EXPECT_EQ(log->next(kFar), Index(1));
  EXPECT_THAT(log->findings(), IsEmpty());
  EXPECT_THAT(log->sources(), IsEmpty());
  EXPECT_LE(disk.used_bytes(), 24 * KiB);
  EXPECT_EQ(log->disk_bytes(), disk.used_bytes());
  EXPECT_FALSE(log->begin_commit(now + 100h));
  EXPECT_FALSE(Log::found(disk, options.cluster, options.self, now));
}

TEST_F(StoreTest, AnEntryIsDeliveredOnlyOnceItsCommitHasFinished) {
  log->append(entry(kFar, 1));
  const Lsn first = log->written();
  auto running = log->begin_commit(now);
  log->append(entry(kFar, 2));
  EXPECT_FALSE(log->begin_commit(now));
  ASSERT_TRUE(running->run());
  EXPECT_TRUE(holds(kFar, 1));
  EXPECT_EQ(log->delivered(kFar), Seq(0));
  EXPECT_LT(log->durable(), first);
  EXPECT_THAT(subscribe(kFar), IsEmpty());

  log->finish_commit(std::move(running));
  EXPECT_EQ(log->durable(), first);
  EXPECT_EQ(log->delivered(kFar), Seq(1));
  EXPECT_THAT(subscribe(kFar), ElementsAre(1));
}

TEST_F(StoreTest, ACommitIsOneWriteAndOneSync) {
  const uint64_t before = disk.changes();
  for (int i = 1; i <= 20; ++i) log->append(entry(kFar, i));
  log->set_acceptor_state(kNear, {Incarnation(1)});
  commit();
  EXPECT_EQ(disk.changes() - before, 2u);
}

TEST_F(StoreTest, ABacklogIsCongestionAndStaysReadablePastTheCache) {
  data_bytes = 60 * KiB;
  uint64_t last = 0;
  while (!log->congested(kFar)) log->append(entry(kFar, ++last));
  EXPECT_NEAR(last * data_bytes, 3 * MiB, 2 * data_bytes);
  auto running = log->begin_commit(now);
  EXPECT_TRUE(log->congested(kFar));
  for (int i = 0; i < 100; ++i) log->append(entry(kFar, ++last));
  ASSERT_TRUE(running->run());
  log->finish_commit(std::move(running));
  for (uint64_t i = 1; i <= last; ++i) EXPECT_TRUE(holds(kFar, i)) << i;
  commit();
  EXPECT_FALSE(log->congested(kFar));
}

TEST_F(StoreTest, TwoSourcesThatFillTheirSharesOfTheBacklogLeaveRoomForOthers) {
  data_bytes = 60 * KiB;
  std::vector<size_t> written;
  for (Source source{100}; source < Source(140); ++source) {
    uint64_t last = 0;
    while (!log->congested(source)) log->append(entry(source, ++last));
    written.push_back(last * data_bytes);
  }
  EXPECT_GE(written[2], 256 * KiB);
  EXPECT_LE(std::reduce(written.begin(), written.end()), kLogBacklogBytes + kMaxEntryBytes);
}

// Counts the entries that only the log keeps alive.
class LogMemory : public LogTest {
 protected:
  EntryPtr make(Source source, const EntryPtr& previous, char fill = 'x') {
    EntryPtr entry = entry_after(source, previous, 1, data_bytes, fill);
    made_.push_back(entry);
    return entry;
  }
  void append(Source source) { log->append(make(source, log->newest(source))); }
  size_t live_bytes() const {
    size_t bytes = 0;
    for (const auto& weak : made_) {
      if (const EntryPtr entry = weak.lock()) bytes += entry->bytes().size() + sizeof(Entry);
    }
    return bytes;
  }

 private:
  std::vector<std::weak_ptr<const Entry>> made_;
};

TEST_F(LogMemory, TheCacheGivesWayToTheBacklogAndTheNewestEntries) {
  options.limits.segment_bytes = 64 * MiB;
  reopen();
  for (const size_t bytes : {kMaxDataBytes, size_t{1}}) {
    data_bytes = kMaxDataBytes;
    for (Source idle{100}; idle < Source(137); ++idle) append(idle);
    data_bytes = bytes;
    for (int round = 0; round < 3; ++round) {
      commit();
      for (Source source{10}; source < Source(13); ++source) {
        while (!log->congested(source)) append(source);
      }
      EXPECT_LE(live_bytes(), kLogMemoryBytes);
    }
    EXPECT_GT(live_bytes(), kLogMemoryBytes * 3 / 4);
    commit();
  }
}

TEST_F(LogMemory, DecidedEntriesThatWereStagedLeaveWhileTheDiskHangs) {
  options.limits.segment_bytes = 64 * MiB;
  reopen();
  data_bytes = kMaxDataBytes;
  EntryPtr last;
  for (size_t bytes = 0; bytes < kMaxProposedBytes; bytes += data_bytes) {
    log->stage({last = make(kNear, last), true});
    commit();
  }
  last = nullptr;
  for (Source source : {Source(10), Source(11)}) {
    while (!log->congested(source)) append(source);
  }
  while (!log->staged(kNear).empty()) log->append(log->staged(kNear).front().entry);
  EXPECT_LE(live_bytes(), kLogMemoryBytes);
  for (Index index{1}; index < log->next(kNear); ++index) EXPECT_TRUE(log->read(kNear, index));
}

TEST_F(LogMemory, AStagedChainThatIsDroppedIsFreed) {
  options.limits.segment_bytes = 64 * MiB;
  reopen();
  EntryPtr last;
  for (int i = 0; i < 50; ++i) log->stage({last = make(kNear, last), true});
  log->stage({last = make(kNear, nullptr, 'y'), true});
  commit();
  EXPECT_EQ(live_bytes(), last->bytes().size() + sizeof(Entry));
}

TEST_F(StoreTest, ALargeCommitIsWrittenInPiecesAndSyncedOnce) {
  options.limits.segment_bytes = 64 * MiB;
  reopen();
  data_bytes = 60 * KiB;
  for (uint64_t index = 1; index <= 80; ++index) log->append(entry(kFar, index));
  const uint64_t before = disk.changes();
  commit();
  EXPECT_EQ(disk.changes() - before, 3u + 1u);
  disk.crash();
  reopen();
  for (uint64_t index = 1; index <= 80; ++index) EXPECT_TRUE(holds(kFar, index)) << index;
}

TEST_F(StoreTest, AnOpeningThatFillsTheBacklogIsCommittedAtOnce) {
  data_bytes = 60 * KiB;
  for (uint64_t index = 1; index * data_bytes < kLogBacklogBytes + MiB; ++index) {
    log->stage({entry(kNear, index), true});
    commit();
    ASSERT_FALSE(log->congested(kFar)) << index;
  }
  const size_t segments_before = segments().size();
  for (uint64_t index = 1; segments().size() < segments_before + 2; ++index) {
    fill(kFar, index);
    ASSERT_FALSE(log->congested(kFar)) << index;
  }
}

TEST_F(StoreTest, ReadNextFollowsTheLogsOrderAndPassesOverEmptyEntries) {
  const EntryPtr batch = entry_after(kFar, nullptr, 3);
  const EntryPtr closing = entry_after(kFar, batch, 0);
  const EntryPtr after = entry_after(kFar, closing, 2);
  for (const EntryPtr& each : {batch, closing, entry(kNear, 1), after}) log->append(each);
  commit();
  reopen();
  const auto next = [&](uint64_t near, uint64_t far) {
    return log->read_next(std::array{Cursor{kNear, Seq(near)}, Cursor{kFar, Seq(far)}});
  };
  EXPECT_TRUE(same(next(1, 2), batch));
  EXPECT_TRUE(same(next(1, 4), entry(kNear, 1)));
  EXPECT_TRUE(same(next(2, 4), after));
  EXPECT_FALSE(next(2, 6));
}

TEST_F(StoreTest, TryReadNextNeverWaitsForTheDisk) {
  for (const uint64_t index : {1, 2}) log->append(entry(kNear, index));
  commit();
  reopen();
  const std::array cursors{Cursor{kNear}};
  disk.set_cold(true);
  EXPECT_TRUE(log->try_read_next(cursors).waits_for_disk);
  EXPECT_EQ(disk.cold_reads(), 0);

  disk.set_cold(false);
  const NextEntry oldest = log->try_read_next(cursors);
  EXPECT_TRUE(same(oldest.entry, entry(kNear, 1)));
  EXPECT_TRUE(oldest.is_from_disk);
  EXPECT_FALSE(log->try_read_next(std::array{Cursor{kNear, Seq(2)}}).is_from_disk);
}

// A bad sector never reaches the cache, so a read is let through after very many questions. A sound
// disk that keeps delivering must never be waited for, however often a neighbour asks.
TEST_F(StoreTest, QuestionsForceAWaitOnlyWhileTheDiskDeliversNothing) {
  constexpr int kQuestionsPerEntry = 10'000;  // over half of what forces a wait
  for (const uint64_t last : {1, 2, 3, 4, 5}) {
    fill(kNear, last);
    reopen_in_a_new_segment();  // so that the disk is asked for each entry separately
  }
  for (const uint64_t index : {1, 2, 3, 4}) {
    disk.set_cold(false);
    ASSERT_TRUE(log->is_at_hand(kNear, Index(index)));
    disk.set_cold(true);
    for (int i = 0; i < kQuestionsPerEntry; ++i) {
      ASSERT_FALSE(log->is_at_hand(kNear, Index(index))) << "entry " << index << ", question " << i;
    }
  }
  int let_through = 0;
  for (int i = 0; i < kQuestionsPerEntry; ++i) let_through += log->is_at_hand(kNear, Index(1));
  EXPECT_EQ(let_through, 1);
}

TEST_F(StoreTest, ACommitNamesTheSourcesThatItMovedOnAndWhenItWasSynced) {
  log->append(entry(kNear, 1));
  auto running = log->begin_commit(WallTime());
  log->append(entry(kFar, 1));
  const WallTime before = std::chrono::system_clock::now();
  ASSERT_TRUE(running->run());
  const WallTime after = std::chrono::system_clock::now();
  log->finish_commit(std::move(running));
  EXPECT_EQ(log->last_delivery().sources, std::vector{kNear});
  EXPECT_GE(log->last_delivery().synced_at, before);
  EXPECT_LE(log->last_delivery().synced_at, after);

  log->stage({entry(kNear, 2)});
  commit();
  EXPECT_EQ(log->last_delivery().sources, std::vector{kFar});
}

TEST_F(StoreTest, ALeapTakesNoRecordAndCountsWithAnotherSourcesCommit) {
  log->leap_to(kFar, Index(7));
  log->append(entry(kNear, 1));
  EXPECT_EQ(log->durable_next(kFar), Index(1));
  commit();
  EXPECT_EQ(log->durable_next(kFar), Index(7));
}

TEST_F(StoreTest, DecidingTheStagedEntryKeepsTheRestAndDecidingAnotherDropsThem) {
  for (int i = 1; i <= 3; ++i) log->stage({entry(kNear, i), i == 2});
  fill(kNear, 1);
  reopen();
  ASSERT_EQ(log->staged(kNear).size(), 2u);
  EXPECT_TRUE(log->staged(kNear)[0].vouched);
  EXPECT_FALSE(log->staged(kNear)[1].vouched);

  log->append(entry_after(kNear, entry(kNear, 1), 1, 10, 'y'));
  EXPECT_THAT(log->staged(kNear), IsEmpty());
  commit();
  reopen();
  EXPECT_THAT(log->staged(kNear), IsEmpty());
}

TEST_F(StoreTest, EntriesStagedByAnotherNodeOrForNoNeighbourAreDropped) {
  log->stage({entry(kNear, 1), true});
  log->stage({entry(kFar, 1), true});
  commit();
  reopen();
  EXPECT_EQ(log->staged(kNear).size(), 1u);
  EXPECT_THAT(log->staged(kFar), IsEmpty());
  options.self = NodeId(8);
  reopen();
  EXPECT_THAT(log->staged(kNear), IsEmpty());
}

TEST_F(StoreTest, ASkipLeavesAGapAndKeepsWhatCameBefore) {
  fill(kFar, 2);
  log->skip_to(kFar, Index(10));
  fill(kFar, 11);
  for (int restarts = 0; restarts < 3; ++restarts, reopen()) {
    EXPECT_EQ(log->floor(kFar), Index(10));
    EXPECT_EQ(log->next(kFar), Index(12));
    EXPECT_FALSE(log->has_holes());
    EXPECT_THAT(subscribe(kFar), ElementsAre(1, 2, 10, 11));
  }
}

TEST_F(StoreTest, SkippingIntoTheStagedChainForgetsNothing) {
  for (int i = 1; i <= 3; ++i) log->stage({entry(kNear, i), true});
  log->skip_to(kNear, Index(3));
  commit();
  reopen();
  EXPECT_EQ(log->staged(kNear).size(), 3u);
  EXPECT_FALSE(log->acceptor_state(kNear).forgot);
  log->append(log->staged(kNear).back().entry);
  EXPECT_THAT(log->staged(kNear), IsEmpty());
}

TEST_F(StoreTest, AChainStagedAfterASkipOutlastsRestartsAndFurtherSkips) {
  fill(kNear, 2);
  log->skip_to(kNear, Index(10));
  for (int i = 10; i <= 12; ++i) log->stage({entry(kNear, i), true});
  for (const Index next : {Index(10), Index(11)}) {
    log->skip_to(kNear, next);
    commit();
    reopen();
    EXPECT_EQ(log->staged(kNear).size(), 3u);
  }
  log->append(entry(kNear, 11));
  EXPECT_EQ(log->staged(kNear).size(), 1u);
}

TEST_F(StoreTest, AnotherClustersLogIsRefusedAndLeftAlone) {
  const uint64_t before = disk.changes();
  options.cluster = cluster_id("another");
  EXPECT_THAT(Log::open(disk, options, now).error(), testing::HasSubstr("another cluster"));
  EXPECT_EQ(disk.changes(), before);
}

TEST_F(StoreTest, ALogOfAnUnknownFormatIsRefusedAndLeftAlone) {
  log.reset();
  const auto file = *disk.open(list_files(disk)->segments.begin()->second);
  BlockBuffer buffer;
  const std::span<uint8_t> blocks = buffer.take(2 * kBlockBytes);
  ASSERT_TRUE(file->read(0, blocks));
  SegmentHeader header = decode_header(blocks).value();
  for (const uint32_t version : {6u, 10u, kLogFormatVersion + 1}) {
    header.version = version;
    encode_headers(header, blocks);
    ASSERT_TRUE(file->write(0, blocks));
    const uint64_t before = disk.changes();
    const auto opened = Log::open(disk, options, now);
    ASSERT_FALSE(opened) << version;
    EXPECT_THAT(opened.error(), testing::HasSubstr("the log has format"));
    EXPECT_EQ(disk.changes(), before);
  }
}

// The release that wrote it would take a new kind of record for damage. It refuses the new segment.
TEST_F(StoreTest, ASegmentOfFormat11IsReadAndNotAddedTo) {
  fill(kFar, 3);
  log.reset();
  ASSERT_EQ(segments().size(), 1u);
  const auto file = *disk.open(segments().back());
  BlockBuffer buffer;
  const std::span<uint8_t> blocks = buffer.take(2 * kBlockBytes);
  ASSERT_TRUE(file->read(0, blocks));
  SegmentHeader header = decode_header(blocks).value();
  header.version = 11;
  encode_headers(header, blocks);
  ASSERT_TRUE(file->write(0, blocks));
  reopen();
  EXPECT_EQ(log->next(kFar), Index(4));
  EXPECT_FALSE(log->acceptor_state(kNear).forgot);
  ASSERT_EQ(segments().size(), 2u);
  EXPECT_EQ(decode_header(contents(segments().back()))->version, kLogFormatVersion);
}

TEST_F(StoreTest, ASkipPastAFenceIsTakenBackForGood) {
  fill(kNear, 2);
  log->skip_to(kNear, Index(9));
  log->stage({entry(kNear, 9), true});
  commit();
  options.fences[kNear] = {Index(2), Generation(1)};
  reopen();
  EXPECT_EQ(log->next(kNear), Index(3));
  EXPECT_EQ(log->floor(kNear), Index(1));
  EXPECT_TRUE(log->staged(kNear).empty());
  EXPECT_FALSE(log->acceptor_state(kNear).forgot);

  options.fences.clear();
  fill(kNear, 3);
  reopen();
  EXPECT_EQ(log->next(kNear), Index(4));
  EXPECT_EQ(log->floor(kNear), Index(1));
}

TEST_F(StoreTest, ASkipStandsIfItEndsByTheFenceOrACleanEntryFollowsIt) {
  const auto clean = [](Source source) {
    return Entry::seal({source, Index(9), first_incarnation_of(Generation(1)), Seq(9), 0}, {},
                       cluster_id("test"), NoSigner());
  };
  constexpr Source kThird{3};
  for (Source source : {kNear, kFar, kThird}) {
    log->skip_to(source, Index(9));
    options.fences[source] = {Index(source == kThird ? 9 : 2), Generation(1)};
  }
  log->stage({clean(kNear), true});
  log->append(clean(kFar));
  commit();
  reopen();
  for (Source source : {kNear, kFar, kThird}) EXPECT_EQ(log->floor(source), Index(9));
  EXPECT_EQ(log->staged(kNear).size(), 1u);
}

TEST_F(StoreTest, OpeningShowsEveryEntryAndInspectingChangesNothing) {
  fill(kFar, 30);
  int shown = 0;
  options.on_entry = [&](const Entry& each) { EXPECT_EQ(each.index(), Index(++shown)); };
  reopen();
  EXPECT_EQ(shown, 30);

  const uint64_t before = disk.changes();
  log = std::move(*Log::inspect(disk));
  EXPECT_EQ(subscribe(kFar).size(), 30u);
  EXPECT_THAT(log->sources(), ElementsAre(kFar));
  EXPECT_EQ(disk.changes(), before);
}

// A page cache as Linux 6.1 has it: a page comes only if it is asked for, and a question does not
// ask. Unreadable pages never come.
class CachingDisk final : public ForwardingDisk {
 public:
  using ForwardingDisk::ForwardingDisk;
  void drop_cache() { cached_.clear(); }

  Result<std::shared_ptr<File>> open(const std::string& name) override {
    return ForwardingDisk::open(name).map([&](std::shared_ptr<File> file) -> std::shared_ptr<File> {
      return std::make_shared<CachedFile>(std::move(file), name, cached_);
    });
  }

 private:
  using Pages = std::set<std::pair<std::string, uint64_t>>;
  struct CachedFile final : File {
    CachedFile(std::shared_ptr<File> file, std::string name, Pages& cached)
        : file(std::move(file)), name(std::move(name)), cached(cached) {}

    void prefetch(uint64_t offset, uint64_t size) override {
      std::array<uint8_t, 1> byte{};
      for (uint64_t page = offset / kBlockBytes; page * kBlockBytes < offset + size; ++page) {
        if (file->read(page * kBlockBytes, byte)) cached.emplace(name, page);
      }
    }
    bool is_cached(uint64_t offset) override {
      return cached.contains({name, offset / kBlockBytes});
    }
    Result<uint64_t> size() override { return file->size(); }
    Result<size_t> read(uint64_t offset, std::span<uint8_t> into) override {
      return file->read(offset, into);
    }
    Result<> write(uint64_t offset, ByteSpan bytes) override { return file->write(offset, bytes); }
    Result<> sync() override { return file->sync(); }
    Result<> resize(uint64_t size) override { return file->resize(size); }
    Result<> check_name(const std::string& wanted) override { return file->check_name(wanted); }

    std::shared_ptr<File> file;
    std::string name;
    Pages& cached;
  };

  Pages cached_;
};

class PageCacheTest : public LogTest {
 protected:
  static constexpr uint64_t kEntries = 100;

  PageCacheTest() {
    fill(kFar, kEntries);
    log.reset();
    log = std::move(*Log::open(caching, options, now));
  }
  ~PageCacheTest() override { log.reset(); }

  // How often a reader of all entries has to ask.
  int questions() {
    int asked = 0;
    for (Index index(1); index.value <= kEntries; ++index) {
      for (++asked; !log->is_at_hand(kFar, index);) ++asked;
      log->read(kFar, index);
    }
    return asked;
  }

  CachingDisk caching{disk};
};

TEST_F(PageCacheTest, HistoryThatHasLeftTheCacheIsAskedForAgain) {
  EXPECT_LE(questions(), 2 * kEntries);
  caching.drop_cache();
  EXPECT_LE(questions(), 2 * kEntries);
}

TEST_F(PageCacheTest, AnUnreadablePageCostsOneWaitAndNotOneForEachLaterEntry) {
  const std::string first = segments().front();
  disk.spoil_block(first, (contents(first).size() - 1) / kBlockBytes);
  EXPECT_LE(questions(), 20'000);
}

TEST_F(PageCacheTest, AStagedEntryThatIsInheritedOrThenVouchedForKeepsThoseAfterIt) {
  for (uint64_t index : {1, 2}) log->stage({.entry = entry(kNear, index), .inherited = true});
  log->stage({entry(kNear, 1), true});
  commit();
  reopen();
  ASSERT_EQ(log->staged(kNear).size(), 2u);
  EXPECT_TRUE(log->staged(kNear)[0].vouched && !log->staged(kNear)[0].inherited);
  EXPECT_TRUE(log->staged(kNear)[1].inherited && !log->staged(kNear)[1].vouched);
}

}  // namespace
}  // namespace toruscast
