// What the windows allow, in simulated time. See docs/windows.md.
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

  // The calm time is that of one message, and varies by a third, so the mean of three is taken.
  constexpr int kRuns = 3;
  Duration calm{};
  Duration beside_storm{};
  Duration last_of_storm{};
  for (storm.seed = 1; storm.seed <= kRuns; ++storm.seed) {
    const ReplayOutcome outcome = replay(storm).value();
    const auto time_of = [&](size_t i) {
      return outcome.fates[i].everywhere.value() - storm.messages[i].due;
    };
    calm += time_of(0) / kRuns;
    beside_storm = std::max(beside_storm, time_of(storm.messages.size() - 1));
    last_of_storm = std::max(last_of_storm, time_of(storm.messages.size() - 2));
  }
  EXPECT_LT(beside_storm, 2 * calm);
  EXPECT_LT(last_of_storm, 2 * calm);
}

}  // namespace
}  // namespace toruscast::lab
