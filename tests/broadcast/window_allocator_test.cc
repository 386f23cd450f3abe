#include "broadcast/window_allocator.h"

#include <gtest/gtest.h>

#include "base/limits.h"

namespace toruscast {
namespace {

constexpr size_t kSources = 40;
constexpr size_t kLeast = 64 * KiB;
constexpr size_t kTotal = 4 * MiB;

struct LaneSharesTest : testing::Test {
  // For a second, each source decides this many bytes a millisecond.
  void run(auto bytes_per_ms) {
    for (int ms = 0; ms < 1000; ++ms) {
      now += 1ms;
      size_t total = 0;
      for (size_t source = 0; source < kSources; ++source) {
        narrowings += shares.note(source, decided[source] += bytes_per_ms(source), now).has_value();
      }
      for (size_t source = 0; source < kSources; ++source) {
        ASSERT_GE(shares.bytes(source), kLeast);
        total += shares.bytes(source);
      }
      ASSERT_LE(total, kTotal);
    }
  }

  Time now;
  WindowAllocator shares{kSources, kLeast, kTotal, now};
  std::array<uint64_t, kSources> decided{};
  size_t narrowings = 0;
};

TEST_F(LaneSharesTest, ABusySourceGetsWideLanesAndCostsTheOthersNothing) {
  run([](size_t source) { return source == 7 ? 16 * KiB : 200; });
  EXPECT_EQ(shares.bytes(7), kMaxLaneBytes);
  EXPECT_EQ(shares.bytes(8), kLeast);
  EXPECT_EQ(narrowings, 0u);
}

TEST_F(LaneSharesTest, TheSpareMemoryFollowsTheLoadAndThenStays) {
  run([](size_t source) { return source < 20 ? 16 * KiB : 0; });
  const auto later = [](size_t source) { return source == 30 ? 16 * KiB : 200; };
  run(later);
  EXPECT_EQ(shares.bytes(30), kMaxLaneBytes);
  EXPECT_GT(std::exchange(narrowings, 0), 0u);
  run(later);
  EXPECT_EQ(narrowings, 0u);
}

}  // namespace
}  // namespace toruscast
