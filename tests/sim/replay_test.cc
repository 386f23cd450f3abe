// What the windows allow, in simulated time. See docs/windows.md.
#include "lab/sim/replay.h"

#include <gtest/gtest.h>
#include "base/trial.h"

namespace toruscast::lab {
namespace {

// A hop takes 2 ms with the wait for a turn. Every node is a controller, so lanes start narrow.
TEST(Windows, CarryOneControllersStormAndLeaveRoomForAnother) {
  Replay storm{.shape = *Shape::parse("3x3x3"), .pace = 2ms, .hop = 1ms, .sync = 500us};
  for (NodeId node; node.value < storm.shape.nodes(); ++node) storm.controllers.push_back(node);
  storm.messages.push_back({0ms, Source(13), kMaxDataBytes});
  for (int i = 0; i < 360; ++i) storm.messages.push_back({50ms + i * 333us, Source(0), 64 * KiB});
  storm.messages.push_back({170ms, Source(13), kMaxDataBytes});

  storm.seed = TRIAL(SEED, 1);
  const ReplayOutcome outcome = replay(storm).value();
  std::vector<Duration> times;
  for (size_t i = 0; i < storm.messages.size(); ++i) {
    times.push_back(outcome.fates[i].everywhere.value() - storm.messages[i].due);
  }
  const Duration calm = times.front();
  printf("calm %.1f other %.2f storm %.2f\n", calm / 1.0ms, 1.0 * times.back() / calm, 1.0 * times[times.size() - 2] / calm);
  EXPECT_LT(times.back(), 2 * calm);
  EXPECT_LT(times[times.size() - 2], 2 * calm);  // the storm's last message
}

}  // namespace
}  // namespace toruscast::lab
