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
        decided[source] += bytes_per_ms(source);
        narrowings += shares.note(source, {decided[source], crowded == source}, across, now).size();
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
  std::optional<size_t> crowded;
  Duration across{};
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

TEST_F(LaneSharesTest, StormsLeaveABusySourceTheLanesThatItNeeds) {
  run([](size_t source) { return source == 0 ? 3 * KiB : 0; });
  run([](size_t source) { return source == 0 ? 3 * KiB : source < 3 ? 64 * KiB : 0; });
  EXPECT_GE(shares.bytes(0), 100 * 3 * KiB);
}

// The busy sources hold all the spare memory, in lanes that last under 200 ms.
TEST_F(LaneSharesTest, BusySourcesDoNotKeepAStormAtItsLeastShare) {
  const auto busy = [](size_t source) { return source < 4 ? 3 * KiB : 0; };
  run(busy);
  run([&](size_t source) { return source == 7 ? 64 * KiB : busy(source); });
  EXPECT_GE(shares.bytes(7), 4 * kLeast);
}

// Source 7 would send more, but gets one lane through in each 250 ms.
TEST_F(LaneSharesTest, ASourceThatALongLoopHoldsBackGetsWiderLanes) {
  const auto held_back = [this](size_t source) { return source == 7 ? shares.bytes(7) / 250 : 0; };
  run(held_back);
  EXPECT_EQ(shares.bytes(7), kLeast);
  crowded = 7;
  run(held_back);
  EXPECT_EQ(shares.bytes(7), kMaxLaneBytes);
}

TEST_F(LaneSharesTest, SlowHopsMakeALongerLapCountAsQuick) {
  across = 300ms;
  run([](size_t source) { return source == 7 ? KiB : 0; });
  EXPECT_EQ(shares.bytes(7), 8 * kLeast);  // the first that lasts over 300 ms
}

TEST_F(LaneSharesTest, AStalledSourceKeepsItsLanesButNotForEver) {
  const auto others = [](size_t source) { return source >= 20 ? KiB : 0; };
  run([](size_t source) { return source == 7 ? 32 * KiB : 0; });
  crowded = 7;
  run(others);
  EXPECT_EQ(shares.bytes(7), kMaxLaneBytes);
  for (int second = 0; second < 5; ++second) run(others);
  EXPECT_LT(shares.bytes(7), kMaxLaneBytes);
}

}  // namespace
}  // namespace toruscast
