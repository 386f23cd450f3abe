#include "assembly/pacer.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

// The mean rest of a node that always has frames, once its savings are gone. It wakes `lateness`
// late.
Duration busy_interval(auto&& pacer, Duration turn_cost, Duration lateness = {}) {
  Time now = std::max(pacer.next(), Time(1h));
  Duration total{};
  for (int turn = 1; turn <= 2000; ++turn) {
    pacer.begin_turn(now, turn);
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

TEST(Pacer, GivesABusyNodeOneTurnAMillisecondWhateverItCosts) {
  EXPECT_EQ(busy_interval(Pacer({}), 100us), 1ms);
  EXPECT_EQ(busy_interval(Pacer({}), 600us), 1ms);
  EXPECT_EQ(busy_interval(Pacer({}), 600us, 150us), 1ms);
}

TEST(Pacer, RestsLongerOnAMachineThatIsShortOfCores) {
  EXPECT_NEAR(busy_interval(Pacer({}), 600us, 300us) / 1us, 1800, 5);
  EXPECT_EQ(busy_interval(Pacer({}), 900us, 20ms), 3ms);
}

TEST(Pacer, ComesBackFromLongRestsOnceThereAreCoresAgain) {
  Pacer pacer({});
  ASSERT_EQ(busy_interval(pacer, 600us, 20ms), 3ms);
  EXPECT_EQ(busy_interval(pacer, 600us, 70us), 1ms);
}

TEST(Pacer, KeepsToAFixedInterval) { EXPECT_EQ(busy_interval(Pacer(5ms), 100us, 1ms), 5ms); }

TEST(Pacer, GathersMessagesForTwoRestsButNoMoreThanAStretchHolds) {
  Pacer pacer({});
  busy_interval(pacer, 100us);
  EXPECT_EQ(pacer.seal_spacing(), 2ms);
  busy_interval(pacer, 100us, 20ms);
  EXPECT_EQ(pacer.seal_spacing(), 3ms);
}

TEST(Pacer, NeverMakesAQuietNodeWait) {
  Pacer pacer({});
  Time now(1h);
  for (int turn = 0; turn < 1000; ++turn) {
    now += turn % 12 == 0 ? 50ms : 100us;
    ASSERT_LE(pacer.next(), now);
    pacer.begin_turn(now, turn + 1);
  }
}

TEST(Pacer, NeverRestsForTurnsThatServeOnlyClients) {
  Pacer pacer({});
  for (Time now(1h); now < Time(1h + 1s); now += 20us) {
    ASSERT_LE(pacer.next(), now);
    pacer.begin_turn(now, 1);
  }
}

TEST(Pacer, AllowsOnlyAFewInterruptionsBetweenTwoTurns) {
  Pacer pacer({});
  for (int turn = 0; turn < 2; ++turn) {
    pacer.begin_turn(Time(1h + turn * 1ms), turn);
    int allowed = 0;
    for (int tries = 0; tries < 100; ++tries) allowed += pacer.allow_interruption();
    EXPECT_EQ(allowed, 8);
  }
}

}  // namespace
}  // namespace toruscast
