#include "assembly/pacer.h"

#include <gtest/gtest.h>

#include <functional>

#include "base/limits.h"

namespace toruscast {
namespace {

// The mean rest of a node that always has work, once its savings are gone. It wakes `lateness`
// late.
Duration busy_interval(Pacer pacer, Duration turn_cost, Duration lateness = {}) {
  Time now(1h);
  Duration total{};
  for (int turn = 1; turn <= 2000; ++turn) {
    pacer.begin_turn(now, turn * turn_cost);
    if (turn > 1000) total += pacer.next() - now;
    if (pacer.next() > now + turn_cost) {
      now = pacer.next() + lateness;
      pacer.note_lateness(lateness);
    } else {
      now += turn_cost;
    }
  }
  return total / 1000;
}

TEST(Pacer, KeepsABusyNodeToAQuarterOfACore) {
  EXPECT_NEAR(busy_interval(Pacer({}), 100us) / 1ns, 400'000, 100);
}

TEST(Pacer, RatherUsesMoreThanMakesAHopWaitLong) {
  EXPECT_EQ(busy_interval(Pacer({}), 600us), 1ms);
}

TEST(Pacer, RestsLongerOnAMachineThatIsShortOfCores) {
  EXPECT_NEAR(busy_interval(Pacer({}), 600us, 300us) / 1us, 1900, 5);
  EXPECT_NEAR(busy_interval(Pacer({}), 900us, 20ms) / 1us, 3600, 5);
}

TEST(Pacer, KeepsToAFixedInterval) { EXPECT_EQ(busy_interval(Pacer(5ms), 100us, 1ms), 5ms); }

// A node that always has work, and whose turns cost so little that only queues make it rest.
class PacerUnderLoad : public testing::Test {
 protected:
  static constexpr Duration kTurnCost = 25us;
  static constexpr Duration kRestForCpu = 4 * kTurnCost;

  // Takes turns, and returns the last rest in microseconds. `queueing` is given the rest before.
  int64_t rest_us(const std::function<Duration(Duration)>& queueing, uint64_t bytes_per_us) {
    for (int turn = 0; turn < 2000; ++turn) {
      pacer.note_load(now, queueing(rest), logged);
      pacer.begin_turn(now, cpu_time += kTurnCost);
      rest = std::max(pacer.next() - now, kTurnCost);
      now += rest;
      logged += bytes_per_us * (rest / 1us);
    }
    return rest / 1us;
  }
  int64_t rest_us(Duration queueing, uint64_t bytes_per_us = 10) {
    return rest_us([=](Duration) { return queueing; }, bytes_per_us);
  }

  Pacer pacer{{}};
  Time now{1h};
  Duration cpu_time{};
  Duration rest{};
  uint64_t logged = 0;
};

TEST_F(PacerUnderLoad, RestsLongerWhileThereAreQueuesUpToABound) {
  EXPECT_NEAR(rest_us(0ms), kRestForCpu / 1us, 1);
  EXPECT_EQ(rest_us(5ms), 3000);
  EXPECT_EQ(rest_us(1s), 4000);
  EXPECT_NEAR(rest_us(0ms), kRestForCpu / 1us, 1);
}

TEST_F(PacerUnderLoad, RestsOnlyUntilAStormHasFilledAQuarterOfALink) {
  constexpr uint64_t kBytesPerUs = 400;
  EXPECT_NEAR(rest_us(1s, kBytesPerUs), kLinkQueueBytes / 4 / kBytesPerUs, 5);
  EXPECT_LE(pacer.seal_spacing(), 3ms);
}

// A ping waits for a turn at each end, which is one rest in all, or at times two.
TEST_F(PacerUnderLoad, ComesBackFromLongRestsThatAreTheOnlyCauseOfTheQueues) {
  ASSERT_EQ(rest_us(1s), 4000);
  EXPECT_NEAR(rest_us([](Duration last) { return last * 3 / 2; }, 10), kRestForCpu / 1us, 1);
}

TEST_F(PacerUnderLoad, CopesWithALongSleepAndWithACountOfBytesThatBeginsAnew) {
  rest_us(5ms);
  now += 24h * 365;
  logged = 0;
  pacer.note_load(now, 5ms, logged);
  pacer.begin_turn(now, cpu_time);
  EXPECT_EQ(pacer.seal_spacing(), 6ms);
  EXPECT_EQ(rest_us(5ms), 3000);
}

TEST_F(PacerUnderLoad, GathersMessagesForTwoRests) {
  rest_us(0ms);
  EXPECT_NEAR(pacer.seal_spacing() / 1us, 2 * kRestForCpu / 1us, 1);
  rest_us(1s);
  EXPECT_EQ(pacer.seal_spacing(), 8ms);
}

TEST_F(PacerUnderLoad, KeepsToAFixedIntervalWhateverTheQueues) {
  pacer = Pacer(2ms);
  EXPECT_EQ(rest_us(1s), 2000);
}

TEST(Pacer, NeverMakesAQuietNodeWait) {
  Pacer pacer({});
  Time now(1h);
  for (int turn = 0; turn < 1000; ++turn) {
    now += turn % 12 == 0 ? 50ms : 100us;
    ASSERT_LE(pacer.next(), now);
    pacer.begin_turn(now, turn * 100us);
  }
}

TEST(Pacer, AllowsOnlyAFewInterruptionsBetweenTwoTurns) {
  Pacer pacer({});
  for (int turn = 0; turn < 2; ++turn) {
    pacer.begin_turn(Time(1h + turn * 1ms), 0s);
    int allowed = 0;
    for (int tries = 0; tries < 100; ++tries) allowed += pacer.allow_interruption();
    EXPECT_EQ(allowed, 8);
  }
}

}  // namespace
}  // namespace toruscast
