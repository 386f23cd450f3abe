#include "broadcast/source_limiter.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace toruscast {
namespace {

TEST(SourceLimiter, TheDefaultsLetOneControllerSend3000OfTheLargestMessagesASecond) {
  SourceLimiter limiter = SourceLimiter::at_controller({});
  for (Time now; now < Time(60s); now += Duration(1s) / 3000) {
    ASSERT_LE(limiter.paid_at(), now);
    limiter.charge(kMaxEntryBytes, now);
  }
}

TEST(SourceLimiter, AControllerAtItsLimitNeverFindsANeighbourInDebtThoughItsEntriesBunchUp) {
  constexpr SourceRate kRate{.bytes_per_s = 1'000'000, .entries_per_s = 50};
  SourceLimiter controller = SourceLimiter::at_controller(kRate);
  SourceLimiter neighbour = SourceLimiter::at_neighbour(kRate);
  Time sealed;
  for (size_t entry = 0; entry < 10'000; ++entry) {
    const size_t bytes = entry / 100 % 2 == 0 ? 400 : entry * 7919 % kMaxEntryBytes;
    sealed = std::max(sealed + (entry % 1000 == 0 ? 5s : 0s), controller.paid_at());
    controller.charge(bytes, sealed);
    const Time arrived = sealed + 100ms - sealed.time_since_epoch() % 100ms;
    ASSERT_LE(neighbour.paid_at(), arrived) << entry;
    neighbour.charge(bytes, arrived);
  }
}

TEST(SourceLimiter, TheCapOnDebtNeverForgivesPartOfAnEntryThatWasAllowed) {
  SourceLimiter limiter = SourceLimiter::at_neighbour({.bytes_per_s = 100'000});
  Time now;
  for (int entry = 0; entry < 100; ++entry) {
    limiter.charge(60'000, now);
    now = std::max(now, limiter.paid_at());
  }
  EXPECT_GE(now, Time(60s - SourceLimiter::kBurst));
}

TEST(KnownIssue, ALowLimitOnEntriesKeepsAControllerBelowItsLimitOnBytes) {
  constexpr SourceRate kRate{.bytes_per_s = 2'000'000, .entries_per_s = 2};
  SourceLimiter limiter = SourceLimiter::at_controller(kRate);
  size_t bytes = 0;
  for (Time now; now < Time(10s); now = std::max(now, limiter.paid_at())) {
    limiter.charge(kMaxEntryBytes, now);
    bytes += kMaxEntryBytes;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(bytes / 10, 0.9 * kRate.bytes_per_s), "bytes_per_s");
}

}  // namespace
}  // namespace toruscast
