#include <gtest/gtest.h>

#include "broadcast/parity_demand.h"

namespace toruscast {
namespace {

constexpr uint64_t kLightBytesPerS = 20'000'000;

struct TrafficMeterTest : testing::Test {
  // After two seconds at this share of the light rate, which is time to fill or empty the bucket.
  bool is_heavy_at(int percent, Duration queueing) {
    for (int ms = 0; ms < 2000; ++ms) {
      meter.add(kLightBytesPerS / 1000 * percent / 100, queueing, now += 1ms);
    }
    return meter.is_heavy();
  }

  Time now;
  TrafficMeter meter{kLightBytesPerS};
};

TEST_F(TrafficMeterTest, IsHeavyAboveTheLightRateWhileQueuesAreShort) {
  EXPECT_FALSE(is_heavy_at(95, 0ms));
  EXPECT_FALSE(is_heavy_at(95, 3900us));
  EXPECT_TRUE(is_heavy_at(105, 0ms));
}

TEST_F(TrafficMeterTest, IsHeavyAboveAQuarterOfThatWhereTheLinksQueue) {
  EXPECT_FALSE(is_heavy_at(24, 1s));
  EXPECT_TRUE(is_heavy_at(26, 4ms));
}

TEST_F(TrafficMeterTest, IsLightAgainOnceTheQueuesHaveGone) {
  ASSERT_TRUE(is_heavy_at(40, 4ms));
  EXPECT_FALSE(is_heavy_at(40, 0ms));
}

}  // namespace
}  // namespace toruscast
