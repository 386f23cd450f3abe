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
      for (size_t source = 0; source < kSources; ++source)
        shares.note(source, bytes_per_ms(source));
      size_t total = 0;
      for (size_t source = 0; source < kSources; ++source) {
        narrowings += shares.bytes(source) < widths[source];
        total += widths[source] = shares.bytes(source);
        ASSERT_GE(widths[source], kLeast);
        ASSERT_LE(widths[source], kMaxLaneBytes);
      }
      ASSERT_LE(total, kTotal);
    }
  }

  // What a source gets through in a millisecond, if a lane's worth takes `loop_ms`.
  size_t most(size_t source, size_t loop_ms) const { return shares.bytes(source) / loop_ms; }

  static constexpr size_t kWide = kMaxLaneBytes * 8 / 9;  // a smaller step is not taken
  WindowAllocator shares{kSources, kLeast, kTotal};
  std::array<size_t, kSources> widths{};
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
  EXPECT_GE(shares.bytes(30), kWide);
  EXPECT_GT(std::exchange(narrowings, 0), 0u);
  run(later);
  EXPECT_EQ(narrowings, 0u);
}

// The storms take all that their lanes carry.
TEST_F(LaneSharesTest, StormsLeaveABusySourceTheLanesThatItNeeds) {
  const auto busy = [this](size_t source) {
    return source == 0 ? std::min(3 * KiB, most(0, 100)) : 0;
  };
  run(busy);
  for (int second = 0; second < 4; ++second) {
    run([&](size_t source) {
      return source == 1 || source == 2 ? most(source, 100) : busy(source);
    });
  }
  EXPECT_GE(shares.bytes(0), 100 * 3 * KiB);
}

// Their loop is short, or they could not go so fast.
TEST_F(LaneSharesTest, FastStormsLeaveABusySourceLanesThatLastLongerThanTheirOwn) {
  run([](size_t source) { return source == 0 ? 3 * KiB : 0; });
  run([](size_t source) { return source == 0 ? 3 * KiB : source < 3 ? 64 * KiB : 0; });
  EXPECT_GE(shares.bytes(0), 25 * 3 * KiB);
  EXPECT_GT(shares.bytes(0) / (3 * KiB), kMaxLaneBytes / (64 * KiB));
}

TEST_F(LaneSharesTest, StormsThatCameFirstDoNotKeepASourceAtItsLeastShare) {
  const auto storms = [this](size_t source) {
    return source == 1 || source == 2 ? most(source, 100) : 0;
  };
  for (int second = 0; second < 2; ++second) run(storms);
  for (int second = 0; second < 4; ++second) {
    run([&](size_t source) { return source == 0 ? most(0, 100) : storms(source); });
  }
  EXPECT_GE(shares.bytes(0), 4 * kLeast);
}

// The busy sources hold all the spare memory.
TEST_F(LaneSharesTest, BusySourcesDoNotKeepAStormAtItsLeastShare) {
  const auto busy = [](size_t source) { return source < 4 ? 3 * KiB : 0; };
  run(busy);
  run([&](size_t source) { return source == 7 ? 64 * KiB : busy(source); });
  EXPECT_GE(shares.bytes(7), 4 * kLeast);
}

// Source 7 would send more, but gets one lane through in each 250 ms.
TEST_F(LaneSharesTest, ASourceThatALongLoopHoldsBackGetsWiderLanes) {
  for (int second = 0; second < 2; ++second) {
    run([this](size_t source) { return source == 7 ? most(7, 250) : 0; });
  }
  EXPECT_EQ(shares.bytes(7), kMaxLaneBytes);
}

// At its least share it decides little more than each of the quiet ones.
TEST_F(LaneSharesTest, ItGetsThemBesideQuietSourcesToo) {
  for (int second = 0; second < 4; ++second) {
    run([this](size_t source) { return source == 7 ? most(7, 250) : 150; });
  }
  EXPECT_EQ(shares.bytes(7), kMaxLaneBytes);
}

TEST_F(LaneSharesTest, AStalledSourceGivesItsLanesUpAndGetsThemBack) {
  const auto others = [](size_t source) { return source >= 20 ? KiB : 0; };
  const auto all = [&](size_t source) { return source == 7 ? most(7, 20) : others(source); };
  run(all);
  const size_t before = shares.bytes(7);
  ASSERT_GE(before, 8 * kLeast);
  run(others);
  EXPECT_EQ(shares.bytes(7), kLeast);
  run(all);
  EXPECT_GE(shares.bytes(7), before * 8 / 9);
}

// Many sources that each keep a little would leave nothing for a storm.
TEST_F(LaneSharesTest, SourcesThatWereOnlyALittleBusyGiveAllOfItBack) {
  run([](size_t) { return 4 * KiB; });
  ASSERT_GT(shares.bytes(8), kLeast);
  run([](size_t source) { return source == 7 ? 64 * KiB : 0; });
  EXPECT_EQ(shares.bytes(8), kLeast);
  EXPECT_GE(shares.bytes(7), kWide);
}

TEST(LaneShares, ASourceThatIsAloneKeepsAllTheMemory) {
  WindowAllocator shares(1, 2 * kLeast, 3 * kLeast);
  shares.note(0, 3 * kLeast);
  for (size_t bytes = KiB; bytes < 3 * kLeast; bytes += KiB) {
    shares.note(0, bytes);
    ASSERT_NEAR(shares.bytes(0), 3 * kLeast, 2);
  }
}

}  // namespace
}  // namespace toruscast
