// A minority of slow or lying nodes can deny only what exceeds the site's declared rate, or half of
// what an overloaded cluster takes.
#include <gmock/gmock.h>

#include "pressure_rig.h"

namespace toruscast::rollcall::site_rate_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kShare = 10 * MiB;

// The cluster can take more than the site declares.
class SiteRate : public PressureRig {
 protected:
  static constexpr double kDeclared = kCapacity / 4;

  SiteRate() : PressureRig(uint64_t(kDeclared)) { offered_bytes_per_s_ = 0.9 * kDeclared; }
  void SetUp() override {
    start_with_window(kShare);
    run_for(2s);
  }
  void expect_never_held_back() {
    EXPECT_EQ(pressure_->status().held_back_for, 0s);
    EXPECT_LT(waiting_, 1);
  }
};

// The site declares far more than the cluster can take.
class OverloadedCluster : public PressureRig {
 protected:
  OverloadedCluster() : PressureRig(uint64_t(10 * kCapacity)) {}
  void SetUp() override { start_with_window(kShare); }
};

TEST_F(SiteRate, TwoNodesThatCrawlCostNothingAndAreNamedAsFallingBehind) {
  set(10, 2, kDeclared / 10);
  run_for(5min);
  expect_never_held_back();
  EXPECT_THAT(pressure_->status().falling_behind, ElementsAre(NodeId(10), NodeId(11)));
}

TEST_F(SiteRate, NorDoTwoThatHang) {
  set(10, 2, 0);
  run_for(2min);
  expect_never_held_back();
}

TEST_F(SiteRate, NorTwoThatStutter) {
  for (int spell = 0; spell < 30; ++spell) {
    set(10, 2, 0, /*is_silent=*/spell % 2 == 0);
    run_for(spell % 3 * 4s + 1s);
    set(10, 2, kCapacity);
    run_for(200ms);
  }
  expect_never_held_back();
}

// If they made it call without a break, they would cost every node CPU.
TEST_F(SiteRate, NorTwoLiarsThatStayRightAtTheirBackstops) {
  uint64_t rounds = pressure_->status().rounds;
  run_for(60s);
  const uint64_t calm_rounds = pressure_->status().rounds - rounds;
  set(10, 2, 0);
  run_for(4600ms);  // which is about a share
  set(10, 2, offered_bytes_per_s_);
  rounds = pressure_->status().rounds;
  run_for(60s);
  expect_never_held_back();
  EXPECT_NEAR(lag_bytes(10), kShare, kShare / 20.0);
  EXPECT_NEAR(pressure_->status().rounds - rounds, calm_rounds, calm_rounds / 10.0);
}

TEST_F(SiteRate, AboveItTheyDenyOnlyTheSurplusAndAreNamed) {
  offered_bytes_per_s_ = 3 * kDeclared;
  set(10, 2, kDeclared / 10);
  run_for(10s);
  EXPECT_NEAR(run_for(60s), kDeclared, kDeclared / 50);
  EXPECT_THAT(pressure_->status().held_back_by, ElementsAre(NodeId(10), NodeId(11)));
}

TEST_F(SiteRate, ANodeThatTakesItNeverLacksMuchMoreThanItsShare) {
  offered_bytes_per_s_ = 3 * kDeclared;
  set(10, 1, 1.1 * kDeclared);
  run_for(5min);
  EXPECT_LT(worst_lag_s_[10] * 1.1 * kDeclared, kShare + kDeclared);
}

TEST_F(SiteRate, OtherStreamsCountAgainstItDownToTheControllersOwnPart) {
  own_part_ = 0.2;
  start_with_window(kShare);
  offered_bytes_per_s_ = 3 * kDeclared;
  set(10, 1, kDeclared / 100);
  other_streams_bytes_per_s_ = 0.4 * kDeclared;
  run_for(10s);
  EXPECT_NEAR(run_for(20s), 0.6 * kDeclared, kDeclared / 50);
  other_streams_bytes_per_s_ = 10 * kDeclared;
  run_for(2s);
  EXPECT_NEAR(run_for(20s), 0.2 * kDeclared, kDeclared / 50);
}

TEST_F(SiteRate, NothingWaitsForNodesThatRetentionHasPassed) {
  retain_bytes_ = 3 * kShare;
  offered_bytes_per_s_ = 3 * kDeclared;
  set(10, 20, 0, /*is_silent=*/true);
  run_for(60s);
  const Duration while_away = pressure_->status().held_back_for;
  ASSERT_LT(waiting_, 1);
  set(10, 20, kDeclared / 100);
  run_for(60s);
  EXPECT_EQ(pressure_->status().held_back_for, while_away);
}

TEST_F(OverloadedCluster, AHiccupGivesNodesThatAreBehindNoHold) {
  offered_bytes_per_s_ = kCapacity / 4;
  set(10, 2, 0.8 * offered_bytes_per_s_);
  run_for(25s);
  ASSERT_GT(lag_bytes(10), kShare);
  set(12, kNodes - 12, kCapacity / 1000);
  run_for(2s);
  set(12, kNodes - 12, kCapacity);
  run_for(2s);
  const Duration in_the_hiccup = pressure_->status().held_back_for;
  EXPECT_LT(waiting_, 1);
  run_for(60s);
  EXPECT_EQ(pressure_->status().held_back_for, in_the_hiccup);
}

TEST_F(OverloadedCluster, NodesThatAreSlowerThanTheRestStayWithinRetention) {
  for (const double part : {0.95, 0.8, 0.6}) {
    set(10, 2, part * kCapacity);
    run_for(60s);
    EXPECT_LT(worst_lag_s_[10] * part * kCapacity, 2 * kShare) << part;
    EXPECT_NEAR(run_for(5min), part * kCapacity, kCapacity / 50) << part;
    EXPECT_LT(worst_lag_s_[10] * part * kCapacity, 2 * kShare) << part;
  }
}

// The nodes' rates are spread evenly from 60% to all of the capacity, so no two are alike.
TEST_F(OverloadedCluster, UnequalNodesAllStayWithinRetention) {
  for (const double load : {0.8, 1.05, 4.0}) {
    for (const uint64_t window : {kShare, 10 * kShare}) {
      for (size_t id = 1; id < kNodes; ++id)
        nodes_[id] = {.bytes_per_s = kCapacity * (0.6 + 0.4 * double(id - 1) / (kNodes - 2)),
                      .decided = double(admitted_)};
      waiting_ = 0;
      offered_bytes_per_s_ = load * kCapacity;
      start_with_window(window);
      EXPECT_GT(run_for(5min), 0.58 * kCapacity) << load;
      EXPECT_LT(worst_lag_s_[1] * nodes_[1].bytes_per_s, 1.5 * double(window)) << load;
    }
  }
}

// The other nodes never come near their backstops.
TEST_F(OverloadedCluster, AMildOverloadOnLongLogsLosesNothingOnASlowerNode) {
  start_with_window(100 * kShare);
  offered_bytes_per_s_ = 1.05 * kCapacity;
  set(10, 1, 0.65 * kCapacity);
  EXPECT_GT(run_for(20min), 0.65 * kCapacity);
  EXPECT_LT(worst_lag_s_[10] * 0.65 * kCapacity, 110.0 * kShare);
}

TEST_F(OverloadedCluster, NoRestartOfTheControllerAddsAWindowToTheLagOfManyNodes) {
  set(10, 12, kCapacity / 10);
  round_time_ = 500ms;
  for (int start = 0; start < 5; ++start) {
    run_for(5s);
    EXPECT_LT(worst_lag_s_[10] * kCapacity / 10, 1.2 * kShare) << start;
    start_with_window(kShare);
  }
}

// Ten nodes are slow, and while the slowest three set the pace, the other seven catch up.
class TwoSpeeds : public OverloadedCluster {
 protected:
  static constexpr double kSlowest = 0.07 * kCapacity;

  TwoSpeeds() {
    set(10, 3, kSlowest);
    set(13, 7, 0.1 * kCapacity);
  }
};

TEST_F(TwoSpeeds, NoRiseOfTheFloorTakesTheSlowestFarPastTheirBackstops) {
  offered_bytes_per_s_ = 0.12 * kCapacity;
  EXPECT_GT(run_for(10min), 0.95 * kSlowest);
  EXPECT_LT(worst_lag_s_[10] * kSlowest, 1.25 * kShare);
}

// The seven would need many seconds to fall behind by an eighth of such a window.
TEST_F(TwoSpeeds, NorOnLogsThatLastForMinutes) {
  start_with_window(10 * kShare);
  offered_bytes_per_s_ = 0.2 * kCapacity;
  EXPECT_GT(run_for(10min), 0.95 * kSlowest);
  EXPECT_LT(worst_lag_s_[10] * kSlowest, 1.1 * 10 * kShare);
}

TEST_F(TwoSpeeds, NorDoesARestartOfTheController) {
  run_for(60s);
  for (int start = 0; start < 20; ++start) {
    start_with_window(kShare);
    run_for(5s);
    EXPECT_LT(worst_lag_s_[10] * kSlowest, 1.25 * kShare) << start;
  }
}

TEST_F(TwoSpeeds, TheSlowestKeepNoHoldIfTheOverloadHasEndedAtTheRestart) {
  run_for(60s);
  set(12, 8, kCapacity);
  offered_bytes_per_s_ = kCapacity / 2;
  start_with_window(kShare);
  run_for(17s);
  EXPECT_GT(run_for(3s), 0.95 * kCapacity / 2);
}

TEST_F(TwoSpeeds, ButThreeOfThemStillSetThePace) {
  run_for(60s);
  set(13, 7, kCapacity);
  offered_bytes_per_s_ = kCapacity / 2;
  start_with_window(kShare);
  run_for(17s);
  EXPECT_NEAR(run_for(60s), kSlowest, kSlowest / 10);
  EXPECT_LT(worst_lag_s_[10] * kSlowest, 1.25 * kShare);
}

TEST_F(OverloadedCluster, LiarsCannotHalveTheRateOverAndOver) {
  run_for(20s);
  set(10, 2, kMessageBytes);
  for (int second = 0; second < 300; ++second) {
    // They keep just past their backstops, where they are waited for.
    nodes_[10].decided = nodes_[11].decided =
        std::max(nodes_[10].decided, double(admitted_) - 1.2 * kShare / kMessageBytes);
    EXPECT_GT(run_for(1s), 0.45 * kCapacity) << second;
  }
  EXPECT_THAT(pressure_->status().held_back_by, testing::Not(IsEmpty()));
}

TEST_F(OverloadedCluster, ANodeThatCannotTakeEvenHalfIsSoonLeftBehind) {
  set(10, 2, kCapacity / 10);
  run_for(15s);
  EXPECT_GT(run_for(60s), 0.95 * kCapacity);
  EXPECT_THAT(pressure_->status().falling_behind, ElementsAre(NodeId(10), NodeId(11)));
}

TEST_F(OverloadedCluster, SoItIsByAControllerThatSendsLittleOfTheLoad) {
  own_part_ = 1.0 / 40;
  start_with_window(40 * kShare);
  other_streams_bytes_per_s_ = 8 * kCapacity;
  set(10, 2, kCapacity / 10);
  run_for(40s);
  EXPECT_GT(run_for(30s), 0.95 * kCapacity);
}

TEST_F(OverloadedCluster, AMeasurementFromWorseTimesDoesNotLast) {
  set(1, kNodes - 1, kCapacity / 10);
  set(10, 2, kCapacity / 11);
  run_for(5min);
  ASSERT_THAT(pressure_->status().held_back_by, testing::Contains(NodeId(10)));
  set(1, 9, kCapacity);
  set(12, kNodes - 12, kCapacity);
  run_for(60s);
  EXPECT_GT(run_for(20s), 0.95 * kCapacity);
}

TEST_F(OverloadedCluster, ABlockThatAnswersLateIsWaitedForOnlyAtItsBackstop) {
  offered_bytes_per_s_ = kCapacity / 10;
  run_for(2s);
  set(8, 16, kCapacity / 20);
  for (Node& node : std::span(nodes_).subspan(8, 16)) node.is_late = true;
  run_for(15s);
  EXPECT_EQ(pressure_->status().held_back_for, 0s);
  run_for(60s);
  EXPECT_LT(lag_bytes(8), 1.05 * kShare);
}

// Its reports are stuck for seconds at a time.
TEST_F(OverloadedCluster, MoreThanAMinorityIsWaitedForAtAnyRate) {
  offered_bytes_per_s_ = kCapacity / 2;
  run_for(2s);
  for (int spell = 0; spell < 10; ++spell) {
    set(32, 32, kCapacity / 20, /*is_silent=*/true);
    run_for(spell == 0 ? 2s : 6s);
    set(32, 32, kCapacity / 20);
    run_for(500ms);
    EXPECT_LT(lag_bytes(32), 10.5 * MiB) << spell;
  }
}

}  // namespace
}  // namespace toruscast::rollcall::site_rate_test
