// See journal/bugs/dump-called-a-hole-damage.md.
#include <filesystem>

#include "cli/commands.h"
#include "tests/log/fixture.h"

namespace toruscast {
namespace {

TEST(LogDump, DoesNotCallTheHoleOfALeapDamage) {
  const std::string path = fmt::format("{}toruscast-dump-{}", testing::TempDir(), getpid());
  {
    const auto disk = open_directory(path, Access::kReadWrite).value();
    const auto log = Log::open(*disk, {}, WallTime()).value();
    const EntryPtr first = entry_after(kFar, nullptr);
    log->append(first);
    log->leap_to(kFar, Index(3));
    log->append(entry_after(kFar, entry_after(kFar, first)));
    EXPECT_TRUE(commit_all(*log, WallTime()));
  }
  const Result<> dumped = cli::log_dump({.data = path});
  std::filesystem::remove_all(path);
  ASSERT_FALSE(dumped);
  EXPECT_THAT(dumped.error(), testing::HasSubstr("the files are sound"));
}

}  // namespace
}  // namespace toruscast
