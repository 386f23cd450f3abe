// What logs with the default limits keep, on disks of real sizes. Only the segments' sizes are
// real.
#include <gtest/gtest.h>

#include "log/retention.h"

namespace toruscast {
namespace {

constexpr uint64_t kGiB = 1024 * MiB;
constexpr uint32_t kSegmentBytes = 64 * MiB;
// 3,000 entries a second with 10,000 bytes of data each, and a block of padding each millisecond.
constexpr uint64_t kPeakBytesPerS = 3000 * 10'400 + 1000 * kBlockBytes;

// The logs fill in step, and all measure the disk before any of them writes.
class SharedDisk {
 public:
  struct OneLog {
    Retention retention;
    Segments segments;
    uint64_t bytes() const { return segments.size() * kSegmentBytes; }
  };

  SharedDisk(uint64_t size_bytes, size_t count, const LogLimits& limits = {})
      : size(size_bytes), logs(count, {Retention(limits)}) {
    for (OneLog& log : logs) log.retention.set_disk_size(size);
  }

  void write(uint64_t bytes) {
    for (uint64_t rolls = bytes / kSegmentBytes; rolls > 0; --rolls) {
      for (OneLog& log : logs) log.retention.fit_to_disk(log.bytes() + size - used());
      for (auto& [retention, segments] : logs) {
        segments.erase(segments.begin(), segments.begin() + retention.surplus(segments, {}));
        segments.push_back({.bytes = kSegmentBytes});
      }
      ASSERT_LE(used(), size);
    }
  }
  uint64_t used() const { return other_files + logs.size() * logs[0].bytes(); }

  const uint64_t size;
  uint64_t other_files = 0;
  std::vector<OneLog> logs;
};

TEST(DefaultRetention, HoldsAQuarterOfAnHourOfThePeakWithAThirdToSpare) {
  SharedDisk disk(100 * kGiB, 1);
  disk.write(100 * kGiB);
  EXPECT_GE(disk.used(), 20 * 60 * kPeakBytesPerS);
  EXPECT_LE(disk.used(), LogLimits().retain_bytes);
}

TEST(DefaultRetention, LeavesAFifthOfASmallerDiskFreeAndDoesNotWarn) {
  SharedDisk disk(50 * kGiB, 1);
  disk.other_files = 20 * kGiB;
  disk.write(100 * kGiB);
  EXPECT_LE(disk.used(), 40 * kGiB);
  EXPECT_GE(disk.used(), 39 * kGiB);
  EXPECT_FALSE(disk.logs[0].retention.is_limited_by_disk());
}

TEST(DefaultRetention, TakesItsFirst8GiBFromThatFifthTooAndWarnsIfItCannot) {
  SharedDisk disk(100 * kGiB, 1);
  disk.other_files = 95 * kGiB;
  disk.write(20 * kGiB);
  EXPECT_TRUE(disk.logs[0].retention.is_limited_by_disk());
  disk.other_files = 90 * kGiB;
  disk.write(20 * kGiB);
  EXPECT_FALSE(disk.logs[0].retention.is_limited_by_disk());
  EXPECT_EQ(disk.logs[0].bytes(), 8 * kGiB - kSegmentBytes);  // There is room for a spare.
}

TEST(DefaultRetention, OfManyLogsDoesNotFillADiskThatHas8GiBForEach) {
  SharedDisk disk(1000 * kGiB, 64);
  disk.write(60 * kGiB);
  EXPECT_LE(disk.used(), 810 * kGiB);
  EXPECT_GE(disk.used(), 780 * kGiB);
}

// Only two surplus segments can wait for their unsettled entries to be written again.
TEST(DefaultRetention, GivesRoomBackByTwoSegmentsAtATime) {
  SharedDisk disk(100 * kGiB, 1);
  disk.write(50 * kGiB);
  const uint64_t before = disk.logs[0].bytes();
  disk.other_files = 55 * kGiB;
  disk.write(kSegmentBytes);
  EXPECT_EQ(disk.logs[0].bytes(), before - kSegmentBytes);
  disk.write(20 * kGiB);
  EXPECT_LE(disk.used(), 80 * kGiB);
}

// A controller goes by its own log, and the other nodes may have less room.
TEST(DefaultRetention, PromisesOnlyItsFirst8GiB) {
  const Retention by_default({}), fixed({.retain_bytes = 8 * kGiB});
  EXPECT_EQ(by_default.least_history_bytes(), fixed.least_history_bytes());
  EXPECT_EQ(by_default.least_time({}), fixed.least_time({}));
  EXPECT_EQ(by_default.unsettled_share_bytes(100), fixed.unsettled_share_bytes(100));
}

TEST(Retention, ThatAnOperatorHasSetMayTakeNearlyAllOfTheDisk) {
  SharedDisk disk(101 * kGiB, 1, {.retain_bytes = 100 * kGiB});
  disk.write(120 * kGiB);
  EXPECT_GE(disk.used(), 99 * kGiB);
}

}  // namespace
}  // namespace toruscast
