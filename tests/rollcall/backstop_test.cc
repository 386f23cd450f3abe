// No restart and no burst lets a node that takes the declared rate fall further than the logs
// allow.
#include <gmock/gmock.h>

#include "pressure_rig.h"
#include "wire/forced_jump.h"

namespace toruscast::rollcall {
namespace {

constexpr uint64_t kShare = 10 * MiB;
constexpr size_t kSlow = 10;

class Backstop : public PressureRig {
 protected:
  Backstop() : PressureRig(kGuarantee) {}
};

TEST_F(Backstop, HoldsIfTheMessagesAreLargerAfterTheControllersRestart) {
  set(kSlow, 1, kCapacity / 20);
  start_with_window(kShare);
  run_for(5s);
  const auto earlier = double(admitted_);
  start_with_window(kShare);
  admitted_bytes_ = 6 * size_t(kMessageBytes);
  run_for(15s);
  const double later = double(admitted_) - earlier;
  EXPECT_LT(lag_bytes(kSlow) + 5 * kMessageBytes * later, 1.2 * kShare);
}

TEST_F(Backstop, HoldsForANodeThatIsStillBeforeAForcedStartsJump) {
  set(kSlow, 1, kCapacity / 20);
  start_with_window(kShare);
  run_for(5s);
  jump_after_ = admitted_;
  jump_seqs_ = kLeastJumpSeqs;
  start_with_window(kShare);
  EXPECT_GT(run_for(15s), kCapacity / 25);
  EXPECT_LT(lag_bytes(kSlow), 1.2 * kShare);
}

TEST_F(Backstop, ANodeIsPastRetentionThoughTheLogStillBeginsBeforeAJump) {
  admitted_ = jump_after_ = 1'000'000;
  for (Node& node : nodes_) node.decided = double(admitted_);
  nodes_[kSlow] = {.bytes_per_s = 0, .decided = 1};
  retain_bytes_ = 500'000 * kMessageBytes;
  jump_seqs_ = kLeastJumpSeqs;
  reads_reports_past_jump_ = true;
  run_for(20s);
  EXPECT_EQ(pressure_->take_given_up()[GivenUp::kPastRetention], std::vector{NodeId(kSlow)});
}

TEST_F(Backstop, NodesThatAreOffKeepTheFirstValueAfterAStartWaitingOnlyBriefly) {
  offered_bytes_per_s_ = 0;
  admitted_ = 10;
  set(kSlow, 3, 0, /*is_silent=*/true);
  pressure_->set_value_share({MiB, 100});
  for (Seq seq(1); seq.value <= admitted_; ++seq) pressure_->note_value(seq, MiB);
  int tenths = 0;
  for (; !pressure_->may_send_value() && tenths < 200; ++tenths) run_for(100ms);
  EXPECT_GT(tenths, 0);
  EXPECT_LT(tenths, 20);
}

TEST_F(Backstop, AStartPaysForNoValueThatASlowNodeStillLacks) {
  offered_bytes_per_s_ = 0;
  admitted_ = 10;
  set(kSlow, 1, kMessageBytes / 10);
  pressure_->set_value_share({MiB, 100});
  pressure_->note_value(Seq(admitted_), 2 * MiB);
  run_for(5s);
  EXPECT_FALSE(pressure_->may_send_value());
}

TEST_F(Backstop, HoldsHoweverOftenASlowNodeLosesTheEndOfItsLog) {
  set(kSlow, 1, kCapacity / 20);
  start_with_window(kShare);
  for (int kill = 0; kill < 10; ++kill) {
    run_for(5s);
    nodes_[kSlow].decided -= 20;
  }
  EXPECT_LT(lag_bytes(kSlow), 1.1 * kShare);
}

TEST_F(Backstop, ASecondOfTheDeclaredRateIsNotSentAtOnceIfTheLogsKeepLess) {
  site_bytes_per_s_ = uint64_t(kCapacity);
  set(1, kNodes - 1, 100 * kCapacity);
  set(kSlow, 1, kCapacity);
  offered_bytes_per_s_ = 10 * kCapacity;
  start_with_window(MiB);
  run_for(5s);
  EXPECT_LT(worst_lag_s_[kSlow] * kCapacity, 1.5 * MiB);
}

TEST_F(Backstop, TheStartOfABurstStaysWithinTheAgeOfRetention) {
  set(1, kNodes - 1, 100 * kCapacity);
  set(kSlow, 1, 2 * kGuarantee);
  offered_bytes_per_s_ = 10 * kCapacity;
  start_with_window(100 * MiB, 10s);
  run_for(10s);
  EXPECT_LT(worst_lag_s_[kSlow], 5);
}

TEST_F(Backstop, TheControllerSaysOnceWhyItHasStoppedWaitingForANode) {
  using enum GivenUp;
  site_bytes_per_s_ = uint64_t(kCapacity / 4);
  start_with_window(kShare);
  set(1, 1, 0, /*is_silent=*/true);
  set(2, 1, 0);
  set(3, 1, kCapacity / 20);
  run_for(30s);
  EXPECT_EQ(pressure_->take_given_up(),
            (GivenUpNodes{{kSilent, {NodeId(1)}},
                          {kStandsStill, {NodeId(2)}},
                          {kBelowDeclaredRate, {NodeId(2), NodeId(3)}}}));
  retain_bytes_ = 2 * kShare;
  run_for(10s);
  EXPECT_EQ(pressure_->take_given_up(), (GivenUpNodes{{kPastRetention, {NodeId(3)}}}));
}

}  // namespace
}  // namespace toruscast::rollcall
