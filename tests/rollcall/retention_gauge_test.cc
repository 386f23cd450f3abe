#include "rollcall/retention_gauge.h"

#include <gtest/gtest.h>

#include "rollcall/report.h"

namespace toruscast::rollcall::retention_gauge_test {
namespace {

class Gauge : public testing::Test {
 protected:
  // The neighbours' figure goes evenly to `used`.
  double drift_to(double used, Duration time, bool advances = true) {
    const double from = lack_.used;
    for (Duration passed = 200ms; passed <= time; passed += 200ms) {
      lack_.used = from + (used - from) * (1.0 * passed / time);
      lack_.progress += advances;
      gauge_.step(now_ += 200ms, {&lack_, 1}, 0);
    }
    return gauge_.used();
  }

  RetentionGauge gauge_;
  RetentionGauge::Lack lack_;
  Time now_ = Time() + 1h;
};

TEST_F(Gauge, ShowsAllThatASlowNodeHasLost) { EXPECT_NEAR(drift_to(0.6, 10s), 0.6, 0.001); }

TEST_F(Gauge, ShowsOnlyWhatANodeLosesAfterItsReturn) {
  const double at_return = drift_to(0.8, 200ms);
  EXPECT_LT(at_return, 0.2);
  EXPECT_NEAR(drift_to(0.5, 10s), at_return, 0.001);
  EXPECT_NEAR(drift_to(0.7, 10s), at_return + 0.2, 0.001);
}

TEST_F(Gauge, ShowsNothingOfAStreamThatStandsStill) {
  drift_to(0.5, 10s);
  EXPECT_GT(drift_to(0.6, 9s, /*advances=*/false), 0.5);
  EXPECT_EQ(drift_to(0.7, 2s, /*advances=*/false), 0);
}

TEST_F(Gauge, AStreamThatWaitsGetsOnOnlyWhileAnOlderOneDoes) {
  std::array<RetentionGauge::Lack, 2> lacks{{{Source(0), 0.3}, {Source(1), 0.2}}};
  const auto gets_on_after = [&](Duration time) {
    for (; time > 0s; time -= 200ms, ++lacks[0].progress) gauge_.step(now_ += 200ms, lacks, 0);
    return gauge_.gets_on(Source(1));
  };
  EXPECT_TRUE(gets_on_after(30s));
  lacks[1].used = 0.4;
  EXPECT_FALSE(gets_on_after(1s));
}

TEST_F(Gauge, DoesNotTakeABurstForAReturn) {
  lack_.level_at = now_;
  EXPECT_NEAR(drift_to(0.4, 200ms), 0.4, 0.001);
  drift_to(0.4, 20s);
  EXPECT_NEAR(drift_to(0.7, 200ms), 0.7, 0.001);
}

TEST_F(Gauge, ButAJumpAfterAPause) {
  lack_.level_at = now_;
  drift_to(0, 1s);
  now_ += 20s;
  EXPECT_LT(drift_to(0.7, 200ms), 0.2);
}

TEST_F(Gauge, DoesNotTakeASkipForAReturn) {
  drift_to(1, 20s);
  EXPECT_GE(drift_to(0, 200ms), 0.9);
  EXPECT_GE(drift_to(0.95, 200ms), 0.9);
}

TEST(RetentionReport, TwoLiarsCanMakeNoPartOfItWorse) {
  const RetentionReport truth{100, 90, 80, 0, 70, 60};
  std::vector<Position> versions(3, {.retention = truth});
  versions.insert(versions.end(), 2, {.retention = RetentionReport{UINT16_MAX, 1, 1, 1, 1, 200}});
  EXPECT_EQ(believe(versions, 3)->retention->fields(), RetentionReport(truth).fields());
}

}  // namespace
}  // namespace toruscast::rollcall::retention_gauge_test
