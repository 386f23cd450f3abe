// The busiest of 40 controllers, on a torus so deep that a round takes a good part of a second.
#include "pressure_rig.h"

namespace toruscast::rollcall {
namespace {

constexpr double kOwnPeak = 7.5e6;
constexpr uint64_t kDefaultHistory = 5120 * MiB;
constexpr uint64_t kShortHistory = 110 * MiB;

class DeepTorus : public PressureRig {
 protected:
  DeepTorus() : PressureRig(64'000'000) {}

  void start(uint64_t history_bytes, Duration round_time) {
    round_time_ = round_time;
    deciding_time_ = 50ms;
    own_part_ = 1.0 / 40;
    start_with_window(std::min(history_bytes / 2, 1024 * MiB));
    set(1, kNodes - 1, 100 * kOwnPeak);
  }
  void offer(double times_the_peak) {
    offered_bytes_per_s_ = times_the_peak * kOwnPeak;
    other_streams_bytes_per_s_ = 3 * offered_bytes_per_s_;
  }
  // The longest that a message waits, in seconds.
  double longest_wait_in(Duration duration) {
    double most_waiting = 0;
    for (; duration > 0s; duration -= 10ms) {
      run_for(10ms);
      most_waiting = std::max(most_waiting, waiting_);
    }
    return most_waiting * kMessageBytes / offered_bytes_per_s_;
  }
  // Long enough to be measured. Afterwards the nodes take this many times the load.
  void overload_for_a_while(double headroom) {
    set(1, kNodes - 1, 0.7 * offered_bytes_per_s_);
    run_for(8s);
    set(1, kNodes - 1, headroom * offered_bytes_per_s_);
  }
};

TEST_F(DeepTorus, ABurstFromAQuietStartIsTakenAtOnce) {
  start(kDefaultHistory, 500ms);
  offer(3);
  run_for(1s);
  offer(1);
  run_for(10s);
  EXPECT_EQ(pressure_->status().held_back_for, 0s);
}

TEST_F(DeepTorus, ShortLogsDoNotHoldTheBusiestToAnEqualShare) {
  start(kShortHistory, 300ms);
  offer(1);
  run_for(35s);
  EXPECT_EQ(pressure_->status().held_back_for, 0s);
  EXPECT_LT(waiting_, 1);
}

TEST_F(DeepTorus, ThePeakCallsTheRollEveryFewSecondsBesideASlowTenth) {
  start(kShortHistory, 700ms);
  compression_ = 4;
  offer(1);
  deciding_time_ = 300ms;
  run_for(20s);
  set(1, kNodes / 10 + 1, kOwnPeak / 2);
  run_for(2s);
  set(1, kNodes / 10 + 1, kOwnPeak);
  run_for(38s);
  EXPECT_EQ(pressure_->status().held_back_for, 0s);
  EXPECT_LE(pressure_->status().rounds, 20u);
}

TEST_F(DeepTorus, ABurstAfterALullInWhichOthersHaveFilledTheLogsIsTakenAtOnce) {
  start(kShortHistory, 700ms);
  offer(1);
  offered_bytes_per_s_ = kGuarantee / 10.0;
  run_for(60s);
  offer(1);
  EXPECT_LT(longest_wait_in(5s), 0.01);
}

TEST_F(DeepTorus, CompressedMessagesTakeLessOfTheShareAsALoadBegins) {
  start(kShortHistory, 250ms);
  compression_ = 3;
  offer(1);
  EXPECT_LT(longest_wait_in(10s), 0.01);
}

// The room that compression has saved must not be left over for messages that do not compress.
TEST_F(DeepTorus, WhatNoReportCoversStaysWithinHalfOfTheLogs) {
  start(kShortHistory, 300ms);
  compression_ = 100;
  offer(0.1);
  run_for(20s);
  set(1, kNodes - 1, 0);
  compression_ = 1;
  offer(10);
  other_streams_bytes_per_s_ = 0;
  run_for(1s);
  EXPECT_LT(lag_bytes(1), kShortHistory / 2.0 + 2 * kGuarantee);
}

TEST_F(DeepTorus, RoundsOfASecondHoldNothingBackOnceTheLoadHasBegun) {
  start(kShortHistory, 1s);
  compression_ = 3;
  offer(1);
  EXPECT_LT(longest_wait_in(10s), 0.01);
  for (int spell = 0; spell < 8; ++spell) {
    round_time_ = spell % 2 == 0 ? 600ms : 1400ms;
    EXPECT_LT(longest_wait_in(4s), 0.01) << spell;
  }
}

TEST_F(DeepTorus, TheFirstReportsOfALoadAreNotTakenForLag) {
  start(kShortHistory, 300ms);
  offer(1);
  for (int tenth = 0; tenth < 50; ++tenth) {
    run_for(100ms);
    ASSERT_FALSE(pressure_->is_cluster_lagging()) << tenth;
  }
  set(1, kNodes - 1, kOwnPeak / 2);
  run_for(3s);
  EXPECT_TRUE(pressure_->is_cluster_lagging());
}

// Beside dead nodes, some reports get through only now and then.
TEST_F(DeepTorus, NodesThatSeldomReportDoNotMakeAnOverloadLast) {
  start(kShortHistory, 400ms);
  offer(1.0 / 3);
  overload_for_a_while(1.5);
  for (int spell = 0; spell < 24; ++spell) {
    nodes_[5].is_silent = nodes_[6].is_silent = true;
    run_for(2s);
    nodes_[5].is_silent = nodes_[6].is_silent = false;
    run_for(500ms);
  }
  EXPECT_LT(waiting_, 1);
}

// The other controllers have seen no overload, and go on taking more than half of what it measured.
TEST_F(DeepTorus, LiarsCannotTakeMoreThanHalfFromOneController) {
  start(kDefaultHistory / 16, 400ms);
  offer(1.0 / 3);
  overload_for_a_while(0.7);
  double least_admitted = 0;
  const uint64_t before = admitted_;
  for (int tenth = 0; tenth < 600; ++tenth, least_admitted += 0.07 * offered_bytes_per_s_ / 2) {
    set(10, 2, kMessageBytes);
    nodes_[10].decided = nodes_[11].decided =
        std::max(nodes_[10].decided, double(admitted_) - 5 * MiB / kMessageBytes);
    run_for(100ms);
  }
  EXPECT_GT(double(admitted_ - before) * kMessageBytes, 0.9 * least_admitted);
}

// Two nodes are slower than the load for good, and always seem worth a wait. Meanwhile others stall
// for a while, and then take a backlog at once.
TEST_F(DeepTorus, AFewSlowNodesGainNoHoldFromAStallOfOthers) {
  for (const size_t stalled : {size_t{4}, kNodes / 5, kNodes - 3}) {
    for (Node& node : nodes_) node.decided = double(admitted_);
    start(kShortHistory, 300ms);
    offer(1);
    run_for(5s);
    const auto run_beside_slow_nodes = [&](Duration duration) {
      const uint64_t before = admitted_;
      for (Duration passed{}; passed < duration; passed += 100ms, run_for(100ms)) {
        for (Node& node : std::span(nodes_).subspan(1, 2)) {
          node.bytes_per_s = kOwnPeak / 20;
          node.decided = std::max(node.decided, double(admitted_) - 6e7 / kMessageBytes);
        }
      }
      return double(admitted_ - before) * kMessageBytes / (duration / 1.0s);
    };
    set(3, stalled, kOwnPeak / 50);
    run_beside_slow_nodes(20s);
    set(3, stalled, 100 * kOwnPeak);
    other_streams_bytes_per_s_ = 0;
    run_beside_slow_nodes(6s);
    EXPECT_GT(run_beside_slow_nodes(20s), 0.99 * kOwnPeak) << stalled;
    EXPECT_LT(waiting_, 1) << stalled;
  }
}

// Only its backstops are obeyed, so nothing else protects it.
TEST_F(DeepTorus, ASlowBlockThatAnswersLateStaysWithinTheHistory) {
  start(kShortHistory, 300ms);
  offer(1);
  run_for(5s);
  set(1, kNodes / 4, kOwnPeak / 20);
  for (Node& node : std::span(nodes_).subspan(1, kNodes / 4)) node.is_late = true;
  run_for(30s);
  const double own_part_of_history = kShortHistory / 4.0;
  EXPECT_LT(worst_lag_s_[1] * kOwnPeak / 20, 0.75 * own_part_of_history);
}

}  // namespace
}  // namespace toruscast::rollcall
