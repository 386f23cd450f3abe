#include "daemon/delivery_times.h"

#include <gtest/gtest.h>

#include "base/limits.h"

namespace toruscast {
namespace {

constexpr Source kQuiet(1);
constexpr Source kBusy(2);

WallTime at(uint64_t unix_ns) { return WallTime(std::chrono::nanoseconds(unix_ns)); }

TEST(DeliveryTimes, AMessageHasTheTimeOfTheFirstCommitThatHeldIt) {
  DeliveryTimes times;
  times.note(kQuiet, Seq(10), at(100));
  times.note(kQuiet, Seq(12), at(200));
  times.note(kQuiet, Seq(12), at(300));
  times.note(kQuiet, Seq(13), at(400));
  EXPECT_EQ(times.unix_ns(kQuiet, Seq(10)), 0);  // it was there at the start
  EXPECT_EQ(times.unix_ns(kQuiet, Seq(11)), 200);
  EXPECT_EQ(times.unix_ns(kQuiet, Seq(12)), 200);
  EXPECT_EQ(times.unix_ns(kQuiet, Seq(13)), 400);
  EXPECT_EQ(times.unix_ns(kQuiet, Seq(14)), 0);
  EXPECT_EQ(times.unix_ns(kBusy, Seq(1)), 0);
}

TEST(DeliveryTimes, WhatIsForgottenHasNoTimeAndNotALaterOne) {
  DeliveryTimes times;
  times.note(kQuiet, Seq(0), at(1));
  times.note(kQuiet, Seq(1), at(2));
  for (uint64_t seq = 0; seq <= kRememberedDeliveryTimes; ++seq) {
    times.note(kBusy, Seq(seq), at(1000 + seq));
  }
  times.note(kQuiet, Seq(2), at(999'999));
  EXPECT_EQ(times.unix_ns(kQuiet, Seq(1)), 0);
  EXPECT_EQ(times.unix_ns(kQuiet, Seq(2)), 999'999);
  EXPECT_EQ(times.unix_ns(kBusy, Seq(1)), 0);
  EXPECT_EQ(times.unix_ns(kBusy, Seq(2)), 1002);
}

}  // namespace
}  // namespace toruscast
