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
    usual_round_ = 280ms;
    round_time_ = round_time;
    deciding_time_ = 50ms;
    own_part_ = 1.0 / 40;
    start_with_most_window(history_bytes / 2 / 40);
    pressure_->set_history_window(history_bytes / 2);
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
  run_for(5s);
  const Duration while_starting = pressure_->status().held_back_for;
  run_for(30s);
  EXPECT_EQ(pressure_->status().held_back_for, while_starting);
  EXPECT_LT(waiting_, 1);
}

TEST_F(DeepTorus, CompressedMessagesTakeLessOfTheShareAsALoadBegins) {
  start(kShortHistory, 250ms);
  compression_ = 3;
  offer(1);
  EXPECT_LT(longest_wait_in(10s), 0.01);
}

// The room that compression has saved must not be left over for messages that do not compress.
TEST_F(DeepTorus, WhatNoReportCoversStaysWithinAShareOfTheLogs) {
  start(kShortHistory, 300ms);
  compression_ = 100;
  offer(0.1);
  run_for(20s);
  set(1, kNodes - 1, 0);
  compression_ = 1;
  offer(10);
  other_streams_bytes_per_s_ = 0;
  run_for(1s);
  const double covered = 1.2 * 0.1 * kOwnPeak;  // three rounds and the target lag, at the old rate
  EXPECT_LT(lag_bytes(1), kShortHistory / 2.0 / 40 + covered + 2 * kGuarantee);
}

TEST_F(DeepTorus, AWaitForReportsDoesNotCostTheNextBurstItsTrial) {
  start(kShortHistory, 300ms);
  offer(1);
  run_for(300ms);
  offer(0.1);
  run_for(4s);
  const Duration before = pressure_->status().held_back_for;
  ASSERT_GT(before, 0s);
  offer(1);
  run_for(150ms);
  EXPECT_EQ(pressure_->status().held_back_for, before);
}

TEST_F(DeepTorus, RoundsOfASecondHoldNothingBackOnceTheLoadHasBegun) {
  start(kShortHistory, 1s);
  compression_ = 3;
  offer(1);
  EXPECT_LT(longest_wait_in(10s), 1.6);
  for (int spell = 0; spell < 8; ++spell) {
    round_time_ = spell % 2 == 0 ? 600ms : 1400ms;
    EXPECT_LT(longest_wait_in(4s), 0.01) << spell;
  }
}

TEST_F(DeepTorus, OneEmptyRoundDoesNotCloseTheWindow) {
  start(kShortHistory, 650ms);
  compression_ = 3;
  for (int spell = 0; spell < 8; ++spell) {
    offer(1);
    run_for(4s);
    offer(0.02);
    for (int tenth = 0; tenth < 20; ++tenth) {
      if (tenth == 7) offer(1);
      run_for(100ms);
      ASSERT_GT(pressure_->status().window_bytes, 0.65 * kOwnPeak / 3) << spell;
    }
  }
}

TEST_F(DeepTorus, AWaitForTheFirstReportsIsNotTakenForLag) {
  start(kShortHistory, 300ms);
  offer(1);
  for (int tenth = 0; tenth < 50; ++tenth) {
    run_for(100ms);
    ASSERT_FALSE(pressure_->is_cluster_lagging()) << tenth;
  }
  ASSERT_GT(pressure_->status().held_back_for, 0s);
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
  pressure_->set_history_window(0);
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

// Only its backstops are obeyed, so nothing else protects it.
TEST_F(DeepTorus, ASlowBlockThatAnswersLateLacksNoMoreThanHalfOfTheHistory) {
  start(kShortHistory, 300ms);
  offer(1);
  run_for(5s);
  set(1, kNodes / 4, kOwnPeak / 20);
  for (Node& node : std::span(nodes_).subspan(1, kNodes / 4)) node.is_late = true;
  run_for(30s);
  const double own_part_of_half = kShortHistory / 2.0 / 4;
  EXPECT_LT(worst_lag_s_[1] * kOwnPeak / 20, 1.1 * own_part_of_half);
}

}  // namespace
}  // namespace toruscast::rollcall
