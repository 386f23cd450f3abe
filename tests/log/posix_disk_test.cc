// The log on a real directory, with its commits and chores on threads as in the daemon.
#include <atomic>
#include <filesystem>
#include <future>
#include <thread>

#include "tests/log/fixture.h"

namespace toruscast {
namespace {

using testing::HasSubstr;

class PosixDiskTest : public testing::Test {
 protected:
  ~PosixDiskTest() override { std::filesystem::remove_all(root); }

  std::string root = fmt::format("{}toruscast-log-{}", testing::TempDir(), getpid());
  std::string path = root + "/node/data";
};

TEST_F(PosixDiskTest, OneWriterAndAnyNumberOfReaders) {
  EXPECT_FALSE(open_directory(path, Access::kReadOnly));
  const auto writer = open_directory(path, Access::kReadWrite);
  ASSERT_TRUE(writer);
  EXPECT_THAT(open_directory(path, Access::kReadWrite).error(), HasSubstr("in use"));
  const auto reader = open_directory(path, Access::kReadOnly);
  ASSERT_TRUE(reader);
  EXPECT_FALSE((*reader)->create("file"));
}

TEST_F(PosixDiskTest, AReadAfterAWriteSeesNoStalePage) {
  const auto disk = *open_directory(path, Access::kReadWrite);
  const auto writer = *disk->create("file");
  const auto reader = *disk->open("file");
  alignas(kBlockBytes) std::array<uint8_t, kBlockBytes> written, read;
  for (uint8_t round = 1; round <= 10; ++round) {
    written.fill(round);
    ASSERT_TRUE(writer->write(0, written) && writer->sync());
    ASSERT_EQ(reader->read(0, read), kBlockBytes);
    EXPECT_EQ(read, written);
  }
}

TEST_F(PosixDiskTest, NothingBecomesDurableOnceTheLogHasVanished) {
  namespace fs = std::filesystem;
  const std::string segment = path + "/segment-000000001.open";
  const std::string aside = root + "/aside";
  const std::map<std::string, std::function<void()>> ways = {
      {"the folder is removed", [&] { fs::remove_all(path); }},
      {"the folder is renamed", [&] { fs::rename(path, aside); }},
      {"the folder above it is renamed", [&] { fs::rename(root + "/node", aside); }},
      {"the folder is replaced by a copy", [&] { fs::rename(path, aside), fs::copy(aside, path); }},
      {"the segment is removed", [&] { fs::remove(segment); }},
      {"the segment is moved away", [&] { fs::rename(segment, aside); }},
      {"the segment is replaced by a copy",
       [&] { fs::copy(segment, aside), fs::rename(aside, segment); }},
  };
  for (const auto& [way, vanish] : ways) {
    SCOPED_TRACE(way);
    fs::remove_all(root);
    const auto disk = *open_directory(path, Access::kReadWrite);
    const auto log = *Log::open(*disk, test_options(), {});
    log->append(entry_after(kFar, nullptr));
    ASSERT_TRUE(commit_all(*log, {}) && log->check_files());

    log->append(entry_after(kFar, log->newest(kFar)));
    const auto commit = log->begin_commit({});
    vanish();
    for (const Result<>& outcome : {log->check_files(), commit->run()}) {
      ASSERT_FALSE(outcome);
      EXPECT_THAT(outcome.error(), testing::AllOf(HasSubstr("has vanished"), HasSubstr(segment)));
    }
    EXPECT_EQ(log->delivered(kFar), Seq(1));
  }
}

TEST_F(PosixDiskTest, ASegmentIsStillWatchedOnceItsNameIsClosed) {
  const auto disk = *open_directory(path, Access::kReadWrite);
  const auto log = *Log::open(*disk, test_options(), {});
  const auto append_and_commit = [&] {
    log->append(entry_after(kFar, log->newest(kFar)));
    auto commit = log->begin_commit({});
    const bool succeeded = commit->run().has_value();
    if (succeeded) log->finish_commit(std::move(commit));
    return succeeded;
  };
  ASSERT_TRUE(disk->rename("segment-000000001.open", "segment-000000001"));
  EXPECT_TRUE(append_and_commit() && append_and_commit() && log->check_files());
  ASSERT_TRUE(disk->remove("segment-000000001"));
  EXPECT_FALSE(log->check_files());
  EXPECT_FALSE(append_and_commit());
}

TEST_F(PosixDiskTest, AGrowingLogMakesRoomSoThatMostCommitsOnlyOverwrite) {
  const auto disk = *open_directory(path, Access::kReadWrite);
  const auto probe = *disk->create("probe");
  alignas(kBlockBytes) const std::array<uint8_t, kBlockBytes> block{};
  probe->allocate(0, 2 * kBlockBytes);
  ASSERT_TRUE(probe->write(0, block) && probe->sync());
  if (probe->synced_descriptor() < 0 || probe->size() != 2 * kBlockBytes)
    GTEST_SKIP() << "this file system has no direct I/O, or cannot set room aside";

  LogOptions options = test_options();
  options.limits = {.segment_bytes = 10 * MiB};
  auto log = *Log::open(*disk, options, {});
  const auto count_overwrites = [&](int commits) {
    int overwrites = 0;
    while (commits-- > 0) {
      log->append(entry_after(kFar, log->newest(kFar), 1, 60 * KiB));
      auto commit = log->begin_commit({});
      overwrites += commit->as_overwrite() != nullptr;
      INVARIANT(commit->run());
      log->finish_commit(std::move(commit));
    }
    return overwrites;
  };
  EXPECT_EQ(count_overwrites(60), 0) << "a quiet log takes no more room than it needs";
  count_overwrites(10);
  EXPECT_EQ(count_overwrites(50), 50);
  EXPECT_EQ(std::filesystem::file_size(path + "/segment-000000001.open"), 10 * MiB);
  EXPECT_EQ(log->disk_bytes(), 10 * MiB);

  log.reset();
  log = *Log::open(*disk, options, {});
  EXPECT_THAT(log->findings(), testing::IsEmpty());
  EXPECT_EQ(log->delivered(kFar), Seq(120));
}

TEST_F(PosixDiskTest, InspectingBesideARunningWriterFindsNoDamage) {
  const auto disk = *open_directory(path, Access::kReadWrite);
  LogOptions options = test_options();
  options.limits = {.segment_bytes = MiB, .spare_bytes = 4 * MiB};
  const auto log = *Log::open(*disk, options, {});
  std::atomic<uint64_t> delivered = 0;
  const auto inspect = [&, reader = *open_directory(path, Access::kReadOnly)] {
    const Seq before(delivered);
    const auto seen = Log::inspect(*reader);
    ASSERT_TRUE(seen) << seen.error();
    EXPECT_THAT((*seen)->findings(), testing::Each(HasSubstr("torn")));
    EXPECT_GE((*seen)->delivered(kFar), before);
  };
  std::jthread inspector([&](std::stop_token stop) {
    while (!stop.stop_requested()) inspect();
  });

  std::vector<EntryPtr> entries;
  while (entries.size() < 400) {
    entries.push_back(entry_after(kFar, log->newest(kFar), 1, 20 * KiB, 'a' + entries.size() % 26));
    log->append(entries.back());
    auto commit = log->begin_commit({});
    auto ran = std::async(std::launch::async, [&] { return commit->run(); });
    auto chore = log->begin_chore({});
    auto did = std::async(std::launch::async, [&] { return !chore || chore->run(); });
    const EntryPtr& old = entries[entries.size() / 3];
    EXPECT_TRUE(same(log->read(kFar, old->index()), old));
    ASSERT_TRUE(ran.get() && did.get());
    if (chore) log->finish_chore(std::move(chore));
    log->finish_commit(std::move(commit));
    delivered = entries.size();
  }
  inspect();
}

}  // namespace
}  // namespace toruscast
