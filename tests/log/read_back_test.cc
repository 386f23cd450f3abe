// Readers that fall behind on a disk with little to spare. The disk and the clock are simulated, so
// the times are exact. See journal/reading-back.md.
#include "log/segment.h"
#include "tests/log/fixture.h"

namespace toruscast {
namespace {

using Seconds = std::chrono::duration<double>;

// One queue for reads and writes, below a page cache. It serves a log of one segment.
class QueuedDisk final : public ForwardingDisk {
 public:
  using ForwardingDisk::ForwardingDisk;

  Result<std::shared_ptr<File>> open(const std::string& name) override {
    return wrap(ForwardingDisk::open(name));
  }
  Result<std::shared_ptr<File>> create(const std::string& name) override {
    return wrap(ForwardingDisk::create(name));
  }

  Seconds occupy(Seconds time) { return free_at = std::max(free_at, now) + time; }

  double bytes_per_s = 1e9;
  Seconds seek_time{};  // of each read
  Seconds now{};
  Seconds free_at{};
  std::map<uint64_t, Seconds> cached_at;  // by block
  uint64_t bytes_read = 0;
  uint64_t blocking_reads = 0;

 private:
  struct QueuedFile final : File {
    QueuedFile(std::shared_ptr<File> file, QueuedDisk& disk) : file(std::move(file)), disk(disk) {}

    static auto blocks(uint64_t offset, uint64_t size) {
      return std::views::iota(offset / kBlockBytes, (offset + size - 1) / kBlockBytes + 1);
    }
    void prefetch(uint64_t offset, uint64_t size) override {
      bool is_new = true;
      for (const uint64_t block : blocks(offset, size)) {
        if (disk.cached_at.contains(block)) continue;
        if (std::exchange(is_new, false)) disk.occupy(disk.seek_time);
        disk.cached_at[block] = disk.occupy(Seconds(kBlockBytes / disk.bytes_per_s));
        disk.bytes_read += kBlockBytes;
      }
    }
    bool is_cached(uint64_t offset) override {
      const auto found = disk.cached_at.find(offset / kBlockBytes);
      return found != disk.cached_at.end() && found->second <= disk.now;
    }
    void evict(uint64_t /*offset*/, uint64_t size) override {
      if (size == 0) disk.cached_at.clear();
    }
    Result<size_t> read(uint64_t offset, std::span<uint8_t> into) override {
      for (const uint64_t block : blocks(offset, into.size()))
        disk.blocking_reads += !is_cached(block * kBlockBytes);
      return file->read(offset, into);
    }
    Result<> write(uint64_t offset, ByteSpan bytes) override {
      for (const uint64_t block : blocks(offset, bytes.size())) disk.cached_at.erase(block);
      disk.occupy(Seconds(static_cast<double>(bytes.size()) / disk.bytes_per_s));
      return file->write(offset, bytes);
    }
    Result<> write_cached(uint64_t offset, ByteSpan bytes) override {
      TRY(write(offset, bytes));
      for (const uint64_t block : blocks(offset, bytes.size())) disk.cached_at[block] = disk.now;
      return {};
    }
    Result<uint64_t> size() override { return file->size(); }
    Result<> sync() override { return file->sync(); }
    Result<> resize(uint64_t size) override { return file->resize(size); }
    Result<> check_name(const std::string& name) override { return file->check_name(name); }

    std::shared_ptr<File> file;
    QueuedDisk& disk;
  };

  Result<std::shared_ptr<File>> wrap(const Result<std::shared_ptr<File>>& file) {
    TRY(file);
    return std::make_shared<QueuedFile>(*file, *this);
  }
};

// Twelve sources send 6 MB a second in all. The parameter is the disk's rate over that.
class ReadBack : public LogTest, public testing::WithParamInterface<double> {
 protected:
  static constexpr uint32_t kSources = 12;
  static constexpr size_t kEntryBytes = 20'000;
  static constexpr double kLoad = 6e6;
  static constexpr Seconds kTurn{0.01};

  ReadBack() {
    log.reset();
    options.limits = {.segment_bytes = kMaxSegmentBytes, .scrub_bytes_per_s = 0};
    log = std::move(*Log::open(queued, options, now));
    queued.blocking_reads = queued.bytes_read = 0;
    queued.bytes_per_s = GetParam() * kLoad;
    for (uint32_t source = 0; source < kSources; ++source) cursors.push_back({Source(source + 10)});
  }
  ~ReadBack() override { log.reset(); }

  // How long the disk needs for this much of the load, beside the load itself.
  static Seconds least_time(Seconds backlog) { return backlog / (GetParam() - 1); }
  uint64_t offered() const {
    return static_cast<uint64_t>(queued.now.count() * kLoad / kEntryBytes);
  }
  Seconds lag() const { return Seconds(double(offered() - entries_read) * kEntryBytes / kLoad); }

  void turn() {
    queued.now += kTurn;
    now += 10ms;
    if (running && queued.now >= running_until) log->finish_commit(std::move(running));
    for (; appended < offered(); ++appended) {
      const Source source = cursors[appended % kSources].source;
      if (log->congested(source)) break;
      log->append(entry_after(source, log->newest(source), 1, kEntryBytes, '\0'));
    }
    if (!running && (running = log->begin_commit(now))) {
      ASSERT_TRUE(running->run());
      running_until = queued.free_at;
    }
    ASSERT_TRUE(do_chores(*log, now));
    while (const EntryPtr entry = has_subscriber ? log->try_read_next(cursors).entry : nullptr) {
      cursors[entry->source().value - 10].next = entry->header().next_seq();
      ++entries_read;
    }
  }
  void run(Seconds time) {
    for (const Seconds end = queued.now + time; queued.now < end;) turn();
  }
  // False if that takes longer.
  bool catches_up_within(Seconds time) {
    for (const Seconds end = queued.now + time; queued.now < end && lag() > Seconds(0.2);) turn();
    return lag() <= Seconds(0.2);
  }

  // The neighbour has missed 8 s. It takes two of the sources from this node, and every eighth vote
  // of the others. Returns the bytes of those entries.
  uint64_t supply_a_neighbour(Seconds patience) {
    has_subscriber = false;
    run(8s);
    const Index end = log->next(cursors.back().source);
    std::vector<Index> next(kSources, Index(1));
    uint64_t needed_bytes = 0;
    for (const Seconds until = queued.now + patience; queued.now < until; turn()) {
      for (uint32_t i = 0; i < kSources; ++i) {
        const Source source = cursors[i].source;
        const int stride = i < 2 ? 1 : 8;
        for (; next[i] < end && log->is_at_hand_in_stream(source, next[i], stride);
             next[i] = next[i] + stride) {
          needed_bytes += log->read(source, next[i])->bytes().size();
        }
      }
      if (std::ranges::min(next) >= end) return needed_bytes;
    }
    ADD_FAILURE() << "the neighbour has not caught up in " << patience.count() << " s";
    return needed_bytes;
  }

  QueuedDisk queued{disk};
  std::vector<Cursor> cursors;
  bool has_subscriber = true;
  uint64_t appended = 0;
  uint64_t entries_read = 0;
  std::unique_ptr<Commit> running;
  Seconds running_until{};
};

TEST_P(ReadBack, ASubscriberRecoversFromAStallOfTheDiskInTwiceTheLeastTime) {
  run(1s);
  queued.occupy(1.5s);
  run(1.5s);
  EXPECT_TRUE(catches_up_within(2 * least_time(1.5s))) << lag().count();
  EXPECT_EQ(queued.blocking_reads, 0);
}

TEST_P(ReadBack, ASubscriberRecoversFromItsOwnPauseInTwiceTheLeastTime) {
  run(1s);
  has_subscriber = false;
  run(3s);
  has_subscriber = true;
  EXPECT_TRUE(catches_up_within(2 * least_time(3s))) << lag().count();
  EXPECT_EQ(queued.blocking_reads, 0);
}

TEST_P(ReadBack, TheKernelsCacheIsLeftToOthersOnceNoReaderIsBehind) {
  run(1s);
  EXPECT_TRUE(queued.cached_at.empty() || queued.cached_at.rbegin()->first < 4);
  queued.occupy(1s);
  run(1.5s);
  ASSERT_GT(queued.cached_at.size(), MiB / kBlockBytes);
  run(12s);
  EXPECT_TRUE(queued.cached_at.empty());
}

TEST_P(ReadBack, ANeighbourCostsLittleMoreThanTheEntriesThatItNeeds) {
  const uint64_t needed_bytes = supply_a_neighbour(20s);
  EXPECT_LT(queued.bytes_read, 2 * needed_bytes);
  EXPECT_EQ(queued.blocking_reads, 0);
}

// One operation takes as long as a megabyte, as on a spinning disk. The 8 s of load have 375
// stretches of the size that the log asks for, and the neighbour needs 650 single records.
TEST_P(ReadBack, ANeighbourCostsFewOperationsOnADiskThatIsShortOfThose) {
  queued.bytes_per_s = 100e6 * GetParam();
  queued.seek_time = 7ms;
  supply_a_neighbour(3.5s);
  EXPECT_EQ(queued.blocking_reads, 0);
}

INSTANTIATE_TEST_SUITE_P(Headroom, ReadBack, testing::Values(1.35, 1.6, 1.9));

}  // namespace
}  // namespace toruscast
