// What the windows allow, in simulated time. See docs/design/windows.md.
#include "lab/sim/replay.h"

#include <gtest/gtest.h>

namespace toruscast::lab {
namespace {

// A hop takes 2 ms with the wait for a turn. Every node is a controller, so lanes start narrow.
TEST(Windows, CarryOneControllersStormAndLeaveRoomForAnother) {
  Replay storm{.shape = *Shape::parse("3x3x3"), .pace = 2ms, .hop = 1ms, .sync = 500us};
  for (NodeId node; node.value < storm.shape.nodes(); ++node) storm.controllers.push_back(node);
  storm.messages.push_back({0ms, Source(13), kMaxDataBytes});
  for (int i = 0; i < 360; ++i) storm.messages.push_back({50ms + i * 333us, Source(0), 64 * KiB});
  storm.messages.push_back({170ms, Source(13), kMaxDataBytes});

  const ReplayOutcome outcome = replay(storm).value();
  std::vector<Duration> times;
  for (size_t i = 0; i < storm.messages.size(); ++i) {
    times.push_back(outcome.fates[i].everywhere.value() - storm.messages[i].due);
  }
  const Duration calm = times.front();
  EXPECT_LT(times.back(), 2 * calm);
  EXPECT_LT(times[times.size() - 2], 2 * calm);  // the storm's last message
}

// A node that is not beside the controller would otherwise get six shards of each entry.
TEST(BusyNodes, AreSparedShardsThatWouldComeAfterTheirDecision) {
  Replay load{.shape = *Shape::parse("6x6x6"),
              .controllers = {NodeId(0)},
              .hop = 200us,
              .sync = 100us,
              .cores = 1};
  for (int i = 0; i < 100; ++i) load.messages.push_back({i * 2ms, Source(0), 16'000});
  const ReplayOutcome outcome = replay(load).value();
  EXPECT_EQ(outcome.missing, 0u);
  EXPECT_LT(outcome.wire.by_kind[Frame(Copy{}).index()], 1.35 * outcome.delivered_bytes);
}

TEST(Storm, IsPulledWholeBesideBrokenTrees) {
  Replay storm{.shape = *Shape::parse("3x3x3"),
               .controllers = {NodeId(0)},
               .hop = 200us,
               .sync = 100us,
               .dead_nodes = {NodeId(1), NodeId(3)}};
  for (int i = 0; i < 400; ++i) storm.messages.push_back({i * 1ms, Source(0), 64 * KiB});
  const ReplayOutcome outcome = replay(storm).value();
  EXPECT_EQ(outcome.missing, 0u);
  EXPECT_GT(1.0 * outcome.wire.by_kind[Frame(Pulled{}).index()] / outcome.delivered_bytes, 0.4);
}

}  // namespace
}  // namespace toruscast::lab
