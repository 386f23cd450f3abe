// The pacer of a node on a deep torus whose machine lacks cores.
#include <gtest/gtest.h>

#include "replica/pacer.h"

namespace toruscast {
namespace {

struct BusyNode {
  explicit BusyNode(std::string_view shape) : pacer(*Shape::parse(shape), NodeId(0), {}) {}

  // Each turn first waits so long for a core. Returns the interval at the end.
  Duration run_for(Duration length, Duration core_wait) {
    Duration interval{};
    turns = commits = 0;
    for (const Time end = now + length; now < end; ++turns) {
      const Time before = pacer.next();
      for (int entry = 0; entry < 20; ++entry) pacer.note_entry();
      pacer.begin_turn(now, WallTime(now.time_since_epoch()), ++frames);
      if (now >= pacer.next_commit()) {
        pacer.note_commit();
        ++commits;
      }
      if (pacer.wants_core_waits(now)) pacer.note_core_waits(std::exchange(waits, {}), now);
      interval = pacer.next() - before;
      now = pacer.next() + core_wait;
      waits = {waits.count + 1, waits.time + core_wait};
    }
    return interval;
  }

  Pacer pacer;
  Time now{1h};
  CoreWaits waits;
  uint64_t frames = 0;
  int turns = 0;  // in the last run, like the commits
  int commits = 0;
};

TEST(StarvedPacer, TakesTheLongIntervalOnlyOnADeepTorus) {
  EXPECT_EQ(BusyNode("16x16x16").run_for(2s, 1ms), 10ms);
  EXPECT_EQ(BusyNode("4x4x3").run_for(2s, 1ms), 5ms);
}

TEST(StarvedPacer, LengthensItsTurnsWithItsLagOnlyWhileItLacksCores) {
  BusyNode node("16x16x16");
  ASSERT_EQ(node.run_for(2s, 15ms), 20ms);
  node.pacer.set_lag(400ms);
  EXPECT_EQ(node.run_for(2s, 15ms), 40ms);
  node.pacer.set_lag(10s);
  EXPECT_EQ(node.run_for(2s, 15ms), 80ms);
  EXPECT_EQ(node.run_for(2s, 1ms), 10ms);
}

TEST(StarvedPacer, KeepsItWhileItHidesTheLackOfCoresAndNoLonger) {
  BusyNode node("16x16x16");
  ASSERT_EQ(node.run_for(2s, 350us), 1250us);
  ASSERT_EQ(node.run_for(2s, 1ms), 10ms);
  EXPECT_EQ(node.run_for(60s, 350us), 10ms);
  EXPECT_EQ(node.run_for(5s, 100us), 10ms);
  EXPECT_EQ(node.run_for(6s, 100us), 1250us);
}

TEST(StarvedPacer, TakesItSoonAfterAMachineFills) {
  EXPECT_EQ(BusyNode("16x16x16").run_for(400ms, 550us), 10ms);
  EXPECT_EQ(BusyNode("4x4x3").run_for(2s, 550us), 2500us);
}

TEST(StarvedPacer, ComesBackByHalves) {
  BusyNode node("16x16x16");
  std::vector<Duration> intervals{node.run_for(2s, 1ms)};
  for (int i = 0; i < 120; ++i) {
    const Duration interval = node.run_for(100ms, 100us);
    // The turn in which the interval changes also moves to another phase.
    if (interval != intervals.back() && interval == node.run_for(30ms, 100us))
      intervals.push_back(interval);
  }
  EXPECT_EQ(intervals, (std::vector<Duration>{10ms, 5ms, 2500us, 1250us}));
}

TEST(StarvedPacer, CommitsInEveryThirdTurn) {
  BusyNode node("16x16x16");
  node.run_for(2s, 1ms);
  node.run_for(3s, 1ms);
  EXPECT_EQ(node.turns, 300);
  EXPECT_EQ(node.commits, 100);
}

}  // namespace
}  // namespace toruscast
