#include "replica/seal_pacer.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

constexpr Time kStart = Time() + 1h;

TEST(SealPacer, LetsMessagesThatComeCloseTogetherGoAtOnce) {
  SealPacer pacer;
  for (Time now = kStart; now < kStart + 1s; now += 20ms) {
    for (int i = 0; i < 8; ++i) {
      ASSERT_LE(pacer.next(), now);
      pacer.note_seal(2ms, now);
    }
  }
}

TEST(SealPacer, HoldsAStormToItsSpacing) {
  SealPacer pacer;
  int seals = 0;
  for (Time now = kStart; now < kStart + 1s; now = std::max(now, pacer.next()), ++seals)
    pacer.note_seal(2ms, now);
  EXPECT_GE(seals, 500);
  EXPECT_LE(seals, 510);
}

TEST(SealPacer, DoesNotMakeALonePublisherWaitBesideAPipelinedOne) {
  SealPacer pacer;
  for (Time now = kStart; now < kStart + 10s; now += 1ms) {
    const bool is_hurried = (now - kStart) % 170ms == 30ms;
    if (is_hurried) {
      ASSERT_LE(pacer.next(is_hurried), now);
    }
    if (now >= pacer.next(is_hurried)) pacer.note_seal(100ms, now);
  }
}

TEST(SealPacer, ManyLonePublishersAtMostDoubleTheSeals) {
  SealPacer pacer;
  int seals = 0;
  for (Time now = kStart; now < kStart + 10s; now = std::max(now, pacer.next(true)), ++seals)
    pacer.note_seal(100ms, now);
  EXPECT_LE(seals, 202);
}

}  // namespace
}  // namespace toruscast
