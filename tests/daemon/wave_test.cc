// The turns and writes of relays on a deep torus with long turns.
#include <gtest/gtest.h>

#include "replica/pacer.h"

namespace toruscast {
namespace {

constexpr Time kWaveStart{1h};

// A busy node whose turns all begin a little late.
struct WaveNode {
  WaveNode(std::string_view shape, NodeId self, Duration pace = 10ms)
      : pacer(*Shape::parse(shape), self, pace) {
    run_for(200ms);
  }

  void run_for(Duration length, size_t bytes_a_turn = 60'000) {
    turns.clear();
    writes = {};
    commits = 0;
    for (const Time end = now + length; now < end; now = pacer.next() + 300us) {
      for (int entry = 0; entry < 10; ++entry) pacer.note_entry(bytes_a_turn / 10);
      pacer.begin_turn(now, WallTime(now.time_since_epoch() + clock_offset), ++frames);
      turns.push_back(now);
      for (size_t port = 0; port < writes.size(); ++port) {
        if (pacer.ports_to_write()[port]) writes[port].push_back(now);
      }
      if (now < pacer.next_commit()) continue;
      pacer.note_commit();
      ++commits;
    }
  }

  Pacer pacer;
  Time now = kWaveStart;
  Duration clock_offset{};
  uint64_t frames = 0;
  // These three are of the last run.
  std::vector<Time> turns;
  std::array<std::vector<Time>, 6> writes;  // by port
  int commits = 0;
};

TEST(Wave, HasHalfOfThePacketsAndThreeQuartersOfTheTurns) {
  for (NodeId self; self.value < 4; ++self) {
    WaveNode node("16x16x16", self);
    node.run_for(1s);
    EXPECT_EQ(node.turns.size(), self.value % 2 == 0 ? 100 : 50);
    EXPECT_EQ(node.commits, 50);
    for (const auto& writes : node.writes) EXPECT_EQ(writes.size(), 50);
  }
}

TEST(Wave, CarriesACopyOneHopInHalfAnIntervalAlongEachRing) {
  const Shape shape = *Shape::parse("16x8x4");
  for (Port port; port.value < shape.links(); ++port) {
    NodeId self(77);
    std::optional<Time> sent_at;
    for (int hop = 0; hop < 17; ++hop, self = shape.neighbour(self, port)) {
      WaveNode node("16x8x4", self);
      node.run_for(1s);
      const Time passed_on_at =
          *std::ranges::upper_bound(node.writes[port.value], sent_at.value_or(kWaveStart + 300ms));
      if (sent_at) {
        ASSERT_EQ(passed_on_at - *sent_at, 5ms);
      }
      sent_at = passed_on_at;
    }
  }
}

TEST(Wave, IsOnlyForPlainRelaysWithLongTurnsOnADeepTorusWhoseLevelsClose) {
  const auto writes_in_ten_intervals = [](WaveNode node) {
    node.run_for(100ms);
    node.run_for(10 * node.pacer.interval());
    return node.writes[0].size();
  };
  EXPECT_EQ(writes_in_ten_intervals({"8x8x4", NodeId(1)}), 5);
  EXPECT_EQ(writes_in_ten_intervals({"8x8x4", NodeId(1), 20ms}), 5);
  EXPECT_EQ(writes_in_ten_intervals({"8x8x4", NodeId(1), 5ms}), 10);
  EXPECT_EQ(writes_in_ten_intervals({"8x8x4", NodeId(1), 50ms}), 10);
  EXPECT_EQ(writes_in_ten_intervals({"8x8x6", NodeId(1)}), 10);
  EXPECT_EQ(writes_in_ten_intervals({"4x4x4", NodeId(1)}), 10);
  WaveNode acceptor("8x8x4", NodeId(1));
  acceptor.pacer.set_near_controller(true);
  EXPECT_EQ(writes_in_ten_intervals(acceptor), 10);
}

TEST(Wave, IsLeftForAStormAndJoinedAgainAfterIt) {
  WaveNode node("16x16x16", NodeId(1));
  node.run_for(1s, 600'000);
  EXPECT_EQ(node.writes[0].size(), 100);
  node.run_for(1s);
  node.run_for(1s);
  EXPECT_EQ(node.writes[0].size(), 50);
}

TEST(Wave, IsLeftToSupplyANeighbourThatCatchesUp) {
  WaveNode node("16x16x16", NodeId(1));
  node.pacer.note_sent(Port(3), 400'000, node.now);
  node.run_for(400ms);
  EXPECT_EQ(node.writes[3].size(), 40);
}

TEST(Wave, HoldsNoLinkForOverAPeriodWhenTheWallClockJumps) {
  WaveNode node("16x16x16", NodeId(0));
  for (const Duration jump : std::array<Duration, 4>{-1h + 3ms, 7ms, -12ms, 24h + 1ms}) {
    node.clock_offset += jump;
    const Time jumped_at = node.now;
    node.run_for(100ms);
    for (const auto& writes : node.writes) {
      Time last = jumped_at;
      for (const Time write : writes) EXPECT_LE(write - std::exchange(last, write), 21ms);
      EXPECT_GE(writes.size(), 4);
    }
  }
}

}  // namespace
}  // namespace toruscast
