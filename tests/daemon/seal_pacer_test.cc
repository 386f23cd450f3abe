#include "assembly/seal_pacer.h"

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

}  // namespace
}  // namespace toruscast
