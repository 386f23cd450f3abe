#include "rollcall/low_watermark.h"

#include <gtest/gtest.h>

namespace toruscast::rollcall::low_watermark_test {
namespace {

constexpr Source kBusy(0);
constexpr Source kQuiet(1);

// The quorum gets 100 entries a second of one stream, and 10 of the other. Each has two messages.
class Watermark : public testing::Test {
 protected:
  // The node takes so many entries of the busy stream in each tenth of a second, and all of the
  // other. Returns by how many seconds it then reports the quiet stream to be behind.
  double run_for(Duration duration, uint64_t busy_entries) {
    for (const Time end = now_ + duration; now_ < end; now_ += 100ms) {
      busy_.held = busy_.held + 10;
      quiet_.last = ++quiet_.held;
      busy_.last = std::min(busy_.held, busy_.last + busy_entries);
      busy_.decided = Seq(2 * busy_.last.value);
      quiet_.decided = Seq(2 * quiet_.last.value);
      watermark_.step(now_, std::array{busy_, quiet_});
      EXPECT_EQ(watermark_.report(kBusy, busy_.decided), busy_.decided);
      const Seq before = std::exchange(reported_, watermark_.report(kQuiet, quiet_.decided));
      EXPECT_GE(reported_, before);
    }
    return double(quiet_.decided - reported_) / 20;
  }

  LowWatermark watermark_;
  LowWatermark::Stream busy_{kBusy};
  LowWatermark::Stream quiet_{kQuiet};
  Seq reported_;
  Time now_ = Time() + 1h;
};

TEST_F(Watermark, FollowsTheStreamOnWhichTheNodeIsFurthestBehind) {
  EXPECT_EQ(run_for(5s, 10), 0);
  EXPECT_NEAR(run_for(10s, 5), 5, 0.2);
  EXPECT_NEAR(run_for(1000s, 9), 105, 0.5);
  EXPECT_NEAR(run_for(100s, 20), 5, 0.5);
  EXPECT_EQ(run_for(6s, 20), 0);
}

TEST_F(Watermark, PassesOverAStreamThatHasStoppedUntilItMovesAgain) {
  run_for(5s, 10);
  EXPECT_NEAR(run_for(3s, 0), 3, 0.2);
  EXPECT_LT(run_for(20s, 0), 0.1);
  EXPECT_GT(run_for(6s, 20), 5);
  EXPECT_EQ(run_for(20s, 20), 0);
}

TEST(WatermarkOfThreeStreams, WaitsForOneThatABusyNodeLeavesForLater) {
  LowWatermark watermark;
  Time now = Time() + 1h;
  for (uint64_t tick = 0; tick <= 200; ++tick, now += 100ms) {
    const auto stream = [&](uint32_t source, uint64_t last) {
      return LowWatermark::Stream{Source(source), Index(4 * tick), Index(last), Seq(last)};
    };
    watermark.step(now, std::array{stream(0, 0), stream(1, 2 * tick), stream(2, 4 * tick)});
  }
  EXPECT_EQ(watermark.report(Source(2), Seq(800)), Seq(0));
}

}  // namespace
}  // namespace toruscast::rollcall::low_watermark_test
