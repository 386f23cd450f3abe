#include "daemon/pacer.h"

#include <gtest/gtest.h>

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
