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
