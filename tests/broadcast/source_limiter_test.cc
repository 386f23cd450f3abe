#include "broadcast/source_limiter.h"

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
  EXPECT_GE(now, Time(60s - SourceRate::kBurst));
}

TEST(SourceLimiter, ALowLimitOnEntriesLetsAControllerReachItsLimitOnBytes) {
  constexpr SourceRate kRate{.bytes_per_s = 2'000'000, .entries_per_s = 2};
  using Sizes = std::array<size_t, 2>;
  for (const Sizes sizes : {Sizes{kMaxEntryBytes, kMaxEntryBytes}, Sizes{34 * KiB, 34 * KiB},
                            Sizes{kMaxDataBytes, 4 * KiB}}) {
    SourceLimiter controller = SourceLimiter::at_controller(kRate);
    SourceLimiter neighbour = SourceLimiter::at_neighbour(kRate);
    size_t bytes = 0;
    Time now;
    for (size_t entry = 0; now < Time(100s); ++entry, now = std::max(now, controller.paid_at())) {
      ASSERT_LE(neighbour.paid_at(), now);
      controller.charge(sizes[entry % 2], now);
      neighbour.charge(sizes[entry % 2], now);
      bytes += sizes[entry % 2];
    }
    EXPECT_NEAR(bytes / 100.0, 0.95 * kRate.bytes_per_s, 0.01 * kRate.bytes_per_s) << sizes[1];
  }
}

TEST(SourceLimiter, ALargeEntryBuysAtMostOneSmallOne) {
  constexpr SourceRate kRate{.bytes_per_s = 2'000'000, .entries_per_s = 2};
  SourceLimiter neighbour = SourceLimiter::at_neighbour(kRate);
  size_t rounds = 0;
  for (Time now; now < Time(100s); ++rounds) {
    for (const size_t bytes : {kMaxEntryBytes, size_t{200}, size_t{200}}) {
      neighbour.charge(bytes, now);
      now = std::max(now, neighbour.paid_at());
    }
  }
  EXPECT_LE(rounds, 100 * kRate.entries_per_s);
}

}  // namespace
}  // namespace toruscast
