#include "rollcall/delivery_latency.h"

#include <gtest/gtest.h>

namespace toruscast::rollcall {
namespace {

// One millisecond before the reports' time wraps.
constexpr uint64_t kAdmitted = ((uint64_t{1'000'000} << 24) - 10) * 100'000;

Report delivered_after(Duration latency, uint64_t seq = 1000) {
  Report report{.delivered = Seq(seq), .held = 1000};
  add_delivery_time(report, kAdmitted + latency / 1ns);
  return report;
}

std::optional<Duration> believed(const std::vector<Report>& versions) {
  AdmissionTimes times;
  times.note(Seq(990), Time() + 1s, [] { return kAdmitted; });
  times.note(Seq(7), Time() + 2s, [] { return kAdmitted + 1; });  // a retry
  times.note(Seq(1001), Time() + 2s, [] { return kAdmitted + 20ms / 1ns; });
  return believe_latency(versions, 3, [&](Seq seq) { return times.unix_ns(seq); });
}

TEST(DeliveryLatency, IsNeitherRaisedNorHiddenByTwoLiars) {
  const Report truth = delivered_after(7ms);
  for (const Report& lie : {delivered_after(0ms), delivered_after(9min), Report()})
    EXPECT_EQ(believed({lie, truth, truth, lie, truth, truth}), 7ms);
  EXPECT_EQ(believed({truth, truth, Report(), Report()}), std::nullopt);
}

TEST(DeliveryLatency, HoldsEachVersionAgainstItsOwnMessage) {
  EXPECT_EQ(
      believed({delivered_after(7ms), delivered_after(25ms, 1001), delivered_after(26ms, 1002)}),
      5ms);
  EXPECT_EQ(believed(std::vector(3, delivered_after(7ms, 989))), std::nullopt);
}

TEST(DeliveryLatency, IsZeroForAClockThatIsBehind) {
  EXPECT_EQ(believed(std::vector(3, delivered_after(-3s))), 0s);
}

TEST(DeliveryLatency, NeverMakesAReportVouchForMoreMessages) {
  for (const uint32_t held : {0, 1, 255, 256, 1000}) {
    Report report{.delivered = Seq(1000), .held = held};
    add_delivery_time(report, kAdmitted);
    for (uint64_t seq = 1; seq <= 1001; ++seq)
      ASSERT_EQ(report.holds(Seq(seq)), seq <= 1000 && seq > 1000 - std::min(held, 255U));
  }
}

}  // namespace
}  // namespace toruscast::rollcall
