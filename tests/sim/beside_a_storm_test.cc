// What the other sources pay while one storms on full links. All times are simulated.
#include <gtest/gtest.h>

#include "lab/sim/replay.h"

namespace toruscast::lab {
namespace {

constexpr Source kStorming{13};
constexpr Duration kStormBegins = 1200ms;
constexpr Duration kLoadEnds = 2000ms;

// Each node may receive 12.5 MB/s. Three sources send 4 MB/s in all, and then a fourth offers 20.
// Returns how long the slowest of the three's messages took in the storm.
Duration others_longest_wait(std::vector<NodeId> dead_nodes,
                             std::function<void(World&)> prepare = {}) {
  Replay load{.shape = *Shape::parse("4x4x3"),
              .controllers = {NodeId(0), NodeId(26), NodeId(47), NodeId(kStorming.value)},
              .hop = 500us,
              .sync = 500us,
              .load_ends = kLoadEnds,
              .bytes_per_s = 12'500'000,
              .dead_nodes = std::move(dead_nodes),
              .cores = 1,
              .prepare = std::move(prepare)};
  for (size_t i = 0; i * 2500us < kLoadEnds; ++i) {
    load.messages.push_back({i * 2500us, Source(load.controllers[i % 3].value), 10'000});
    if (i * 2500us >= kStormBegins) load.messages.push_back({i * 2500us, kStorming, 50'000});
  }
  const ReplayOutcome outcome = replay(load).value();
  EXPECT_EQ(outcome.missing, 0u);
  Duration longest{};
  for (size_t i = 0; i < load.messages.size(); ++i) {
    const auto& [due, source, bytes] = load.messages[i];
    if (source != kStorming && due >= kStormBegins && outcome.fates[i].sent)
      longest = std::max(longest, outcome.fates[i].everywhere.value() - due);
  }
  return longest;
}

TEST(BesideAStorm, TheOtherSourcesDoNotWaitBehindItsShards) {
  EXPECT_LT(others_longest_wait({}) / 1ms, 80);
}

// One node may receive 2 MB/s. A source sends 0.5, and another 4 for a second.
TEST(BesideAStorm, TheOtherSourcesDoNotShareAShortLag) {
  Replay load{
      .shape = *Shape::parse("3x3x3"),
      .controllers = {NodeId(0), NodeId(kStorming.value)},
      .load_ends = 1s,
      .prepare = [](World& world) { world.network().set_receive_rate(NodeId(26), 2'000'000); }};
  for (Duration due{}; due < load.load_ends; due += 10ms) {
    load.messages.push_back({due, Source(0), 5'000});
    load.messages.push_back({due, kStorming, 40'000});
  }
  const ReplayOutcome outcome = replay(load).value();
  ASSERT_EQ(outcome.missing, 0u);
  const auto last_wait = [&](size_t from_the_end) {
    const size_t i = load.messages.size() - from_the_end;
    return (outcome.fates[i].everywhere.value() - load.messages[i].due) / 1ms;
  };
  EXPECT_GT(last_wait(1), 1000);
  EXPECT_LT(last_wait(2), 150);
}

// The dead nodes are the first of two trees that carry data shards.
TEST(BesideAStorm, DeadNodesDoNotCostEachEntryATimeout) {
  EXPECT_LT(others_longest_wait({NodeId(9), NodeId(12)}) / 1ms, 110);
}

// Without their parity, the others would pull a part of most entries beside these two.
TEST(BesideAStorm, TheOtherSourcesKeepTheirParity) {
  size_t pulls = 0;
  others_longest_wait({NodeId(9), NodeId(12)}, [&](World& world) {
    const Time from = world.clock().now() + kStormBegins + 300ms;
    for (const NodeId node : world.nodes()) {
      world.machine(node).intercept({.on_send = [&, from](Port, const Frame& frame) {
        const Pull* pull = std::get_if<Pull>(&frame);
        pulls += pull && pull->source != kStorming && world.clock().now() > from;
        return true;
      }});
    }
  });
  EXPECT_EQ(pulls, 0u);
}

}  // namespace
}  // namespace toruscast::lab
