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
      pacer.note_seal({2ms}, now);
    }
  }
}

TEST(SealPacer, HoldsAStormToItsSpacing) {
  SealPacer pacer;
  int seals = 0;
  for (Time now = kStart; now < kStart + 1s; now = std::max(now, pacer.next()), ++seals)
    pacer.note_seal({2ms}, now);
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
    if (now >= pacer.next(is_hurried)) pacer.note_seal({100ms}, now);
  }
}

TEST(SealPacer, ManyLonePublishersAtMostDoubleTheSeals) {
  SealPacer pacer;
  int seals = 0;
  for (Time now = kStart; now < kStart + 10s; now = std::max(now, pacer.next(true)), ++seals)
    pacer.note_seal({100ms}, now);
  EXPECT_LE(seals, 202);
}

struct Sealing {
  int seals = 0;
  Duration longest_wait{};
};

// Ten seconds of a controller with turns of 10 ms, to which a message comes every `gap`.
Sealing seal_on_long_turns(Duration gap) {
  SealPacer pacer;
  Sealing result;
  Time oldest = kStart;
  for (Time now = kStart; now < kStart + 10s; now += 10ms) {
    const size_t waiting = oldest <= now ? (now - oldest) / gap + 1 : 0;
    pacer.note_waiting(waiting, now);
    if (waiting == 0 || now < pacer.next()) continue;
    pacer.note_seal({2ms, 200ms}, now);
    result = {result.seals + 1, std::max(result.longest_wait, now - oldest)};
    oldest += gap * static_cast<int64_t>(waiting);
  }
  return result;
}

TEST(SealPacer, SealsAboutTwiceAsOftenForFourTimesTheMessages) {
  const Sealing few = seal_on_long_turns(20ms);
  const Sealing many = seal_on_long_turns(5ms);
  EXPECT_NEAR(few.seals, 110, 20);
  EXPECT_NEAR(1.0 * many.seals / few.seals, 1.8, 0.3);
  EXPECT_LE(many.longest_wait, 60ms);
}

TEST(SealPacer, DoesNotLeaveARareMessageWaitingForOthers) {
  EXPECT_EQ(seal_on_long_turns(250ms).longest_wait, 0s);
  EXPECT_LE(seal_on_long_turns(150ms).longest_wait, 130ms);
}

TEST(SealPacer, KeepsTheLeastSpacingHoweverManyMessagesWait) {
  SealPacer pacer;
  int seals = 0;
  for (Time now = kStart; now < kStart + 1s; now += 100us) {
    pacer.note_waiting(100'000, now);
    if (now < pacer.next()) continue;
    pacer.note_seal({2ms, 200ms}, now);
    ++seals;
  }
  EXPECT_LE(seals, 510);
}

}  // namespace
}  // namespace toruscast
