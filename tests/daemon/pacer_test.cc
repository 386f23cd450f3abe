#include "daemon/pacer.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

// The mean time between the turns of a node that always has work, once its savings are gone.
Duration busy_interval(Pacer pacer, Duration turn_cost) {
  Time now(1h);
  Time halfway;
  for (int turn = 1; turn <= 2000; ++turn) {
    now = std::max(now + turn_cost, pacer.next());
    pacer.spend(now, turn * turn_cost);
    if (turn == 1000) halfway = now;
  }
  return (now - halfway) / 1000;
}

TEST(Pacer, KeepsABusyNodeToAQuarterOfACore) {
  EXPECT_NEAR(busy_interval(Pacer({}), 100us) / 1ns, 400'000, 100);
}

TEST(Pacer, RatherUsesMoreThanMakesAHopWaitLong) { EXPECT_EQ(busy_interval(Pacer({}), 1ms), 2ms); }

TEST(Pacer, KeepsToAFixedInterval) { EXPECT_EQ(busy_interval(Pacer(5ms), 100us), 5ms); }

TEST(Pacer, NeverMakesAQuietNodeWait) {
  Pacer pacer({});
  Time now(1h);
  for (int turn = 0; turn < 1000; ++turn) {
    now += turn % 12 == 0 ? 50ms : 100us;
    ASSERT_LE(pacer.next(), now);
    pacer.spend(now, turn * 100us);
  }
}

}  // namespace
}  // namespace toruscast
