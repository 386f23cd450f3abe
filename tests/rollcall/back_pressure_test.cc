#include <gmock/gmock.h>

#include "pressure_rig.h"

namespace toruscast::rollcall {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The site declares no more than the guaranteed rate, so that all these loads are surplus, and
// every node's backstop binds. site_rate_test.cc has the loads below the declared rate.
class Pressure : public PressureRig {
 protected:
  Pressure() : PressureRig(kGuarantee) {}
};

TEST_F(Pressure, UnderOverloadTheNodesStayBusyAndWithinTheWindow) {
  run_for(5s);
  EXPECT_LT(worst_lag_s_[1] * kCapacity, 100.1 * MiB);
  const uint64_t rounds = pressure_->status().rounds;
  EXPECT_NEAR(run_for(30s), kCapacity, kCapacity / 50);
  EXPECT_LT(worst_lag_s_[1] * kCapacity, 100.1 * MiB);
  EXPECT_LE(pressure_->status().rounds - rounds, 76u);
  EXPECT_TRUE(pressure_->status().is_held_back);
}

TEST_F(Pressure, AStormThatTheNodesCanTakeIsNotHeldBackEvenFromAColdStart) {
  set(1, kNodes - 1, 100 * kCapacity);
  run_for(5s);
  EXPECT_EQ(pressure_->status().held_back_for, 0s);
  EXPECT_LT(waiting_, 1);
  EXPECT_LT(pressure_->status().rounds, 5 * 7u);
}

TEST_F(Pressure, AControllerWithinItsGuaranteeNeverCalls) {
  offered_bytes_per_s_ = kGuarantee * 0.9;
  run_for(60s);
  EXPECT_EQ(pressure_->status().rounds, 0u);
  EXPECT_LT(waiting_, 1);
}

TEST_F(Pressure, NothingHoldsItBelowItsGuarantee) {
  set(1, kNodes - 1, kGuarantee / 5.0);
  run_for(5s);
  EXPECT_NEAR(run_for(60s), kGuarantee, kGuarantee / 50.0);
}

TEST_F(Pressure, ASlowMinorityDoesNotSlowItWhileTheLogsKeepWhatTheyLack) {
  start_with_window(200 * MiB);
  offered_bytes_per_s_ = 0.9 * kCapacity;
  set(10, 6, kCapacity / 3);
  run_for(20s);
  EXPECT_EQ(pressure_->status().held_back_for, 0s);
}

TEST_F(Pressure, ASingleSlowNodeNeverLacksMoreThanItsShareAndIsNamed) {
  start_with_window(10 * MiB);
  set(10, 1, kCapacity / 20);
  run_for(10s);
  EXPECT_NEAR(run_for(60s), kCapacity / 20, kCapacity / 400);
  EXPECT_LT(worst_lag_s_[10] * kCapacity / 20, 10.1 * MiB);
  ASSERT_THAT(pressure_->status().held_back_by, testing::SizeIs(1));
  EXPECT_EQ(pressure_->status().held_back_by[0].value, 10u);
}

// It takes four times the guaranteed rate, but decides a backlog at once and then writes it.
TEST_F(Pressure, NorOneWhoseDiskTakesFifteenSecondsForEachCommit) {
  start_with_window(10 * MiB);
  run_for(1s);
  set(10, 1, 0);
  for (int commit = 0; commit < 4; ++commit) {
    nodes_[10].decided += std::min(lag_bytes(10), 3e6) / kMessageBytes;
    run_for(15s);
    EXPECT_LT(lag_bytes(10), 11.0 * MiB) << commit;
  }
}

TEST_F(Pressure, ANodeThatAnswersAndStandsStillIsGivenUpInTheEnd) {
  start_with_window(10 * MiB);
  run_for(1s);
  set(10, 1, 0);
  run_for(75s);
  EXPECT_GT(run_for(5s), kCapacity / 2);
}

TEST_F(Pressure, NorHoweverOftenTheControllerRestarts) {
  set(10, 1, kCapacity / 20);
  for (int start = 0; start < 5; ++start) {
    start_with_window(10 * MiB);
    EXPECT_GT(run_for(5s), kCapacity / 25) << start;
    EXPECT_LT(lag_bytes(10), 10.5 * MiB) << start;
  }
}

TEST_F(Pressure, NorMoreThanItCanTakeWithinTheAgeOfRetention) {
  start_with_window(100 * MiB, 20s);
  set(10, 1, kCapacity / 20);
  run_for(60s);
  EXPECT_LT(worst_lag_s_[10], 10);
}

// The nodes that answer are up to date, so this looks like an outage.
TEST_F(Pressure, NorDoesASlowHalfWhoseReportsAreStuckForSecondsAtATime) {
  start_with_window(10 * MiB);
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

TEST_F(Pressure, LiarsThatCreepCannotHoldItBelowItsGuaranteeNorOnceTheyAreStopped) {
  start_with_window(10 * MiB);
  set(10, 2, kMessageBytes / 5);
  run_for(5s);
  EXPECT_NEAR(run_for(60s), kGuarantee, kGuarantee / 50.0);
  set(10, 2, 0, /*is_silent=*/true);
  run_for(15s);
  EXPECT_GT(run_for(5s), kCapacity * 0.95);
}

TEST_F(Pressure, OneSlowNodeMoreDoesAtItsBackstopAndTheyAreNamed) {
  site_bytes_per_s_ = uint64_t(10 * kCapacity);
  start_with_window(100 * MiB);
  offered_bytes_per_s_ = 0.9 * kCapacity;
  set(10, 7, kCapacity / 3);
  nodes_[13].bytes_per_s = kCapacity / 3.1;
  run_for(14s);
  EXPECT_EQ(pressure_->status().held_back_for, 0s);
  // At first half of what they take goes to free half of their windows.
  EXPECT_GT(run_for(45s), kCapacity / 6);
  EXPECT_LT(worst_lag_s_[13] * kCapacity / 3.1, 105.0 * MiB);
  EXPECT_NEAR(run_for(20s), kCapacity / 3, kCapacity / 25);
  EXPECT_LT(worst_lag_s_[13] * kCapacity / 3.1, 60.0 * MiB);
  std::vector<uint32_t> named;
  for (const NodeId node : pressure_->status().held_back_by) named.push_back(node.value);
  EXPECT_THAT(named, ElementsAre(13, 10, 11, 12, 14, 15, 16));
}

TEST_F(Pressure, OneOfThemThatTakesThreeQuartersOfTheOthersStaysWithinItsWindow) {
  site_bytes_per_s_ = uint64_t(10 * kCapacity);
  start_with_window(100 * MiB);
  offered_bytes_per_s_ = 0.9 * kCapacity;
  set(10, 7, kCapacity / 3);
  nodes_[13].bytes_per_s = kCapacity / 4;
  EXPECT_GT(run_for(5min), 0.95 * kCapacity / 4);
  EXPECT_LT(worst_lag_s_[13] * kCapacity / 4, 105.0 * MiB);
}

TEST_F(Pressure, ARackThatDiesAndCatchesUpLaterNeverSlowsIt) {
  offered_bytes_per_s_ = kCapacity / 2;
  run_for(2s);
  for (const Duration outage : {1s, 5s, 20s}) {
    set(8, 16, 0, true);
    run_for(outage);
    EXPECT_EQ(pressure_->status().left_out.size(), 16u);
    set(8, 16, kCapacity);
    run_for(outage + 5s);
    EXPECT_EQ(pressure_->status().held_back_for, 0s);
    EXPECT_THAT(pressure_->status().left_out, IsEmpty());
  }
}

TEST_F(Pressure, AHalfThatComesBackTooSlowToCatchUpIsFollowedAgain) {
  start_with_window(10 * MiB);
  offered_bytes_per_s_ = kCapacity / 2;
  set(32, 32, 0, true);
  run_for(10s);
  const double lag_on_return = lag_bytes(32);
  set(32, 32, kCapacity / 10);
  run_for(60s);
  EXPECT_LT(lag_bytes(32), lag_on_return + 12 * MiB);
}

TEST_F(Pressure, ItGoesOnWithoutAHalfThatIsSilentOrStandsStill) {
  offered_bytes_per_s_ = kCapacity / 2;
  for (const bool is_silent : {true, false}) {
    set(32, 32, 0, is_silent);
    run_for(10s);
    EXPECT_LT(waiting_, 1) << is_silent;
    set(32, 32, kCapacity);
    run_for(20s);
    EXPECT_THAT(pressure_->status().left_out, IsEmpty());
  }
}

TEST_F(Pressure, RoundsThatAreDraggedOutCostNoThroughput) {
  run_for(2s);
  round_time_ = 600ms;
  run_for(3s);
  EXPECT_GT(run_for(30s), kCapacity * 0.97);
}

TEST_F(Pressure, LongRoundsSoonStopHoldingBackALoadThatFits) {
  offered_bytes_per_s_ = kCapacity / 10;
  round_time_ = 500ms;
  run_for(4s);
  const Duration while_learning = pressure_->status().held_back_for;
  run_for(20s);
  EXPECT_EQ(pressure_->status().held_back_for, while_learning);
}

TEST_F(Pressure, TheLeadStaysWithinItsShareOfRetentionEvenIfAllStopAtOnce) {
  start_with_window(1 * MiB);
  run_for(10s);
  EXPECT_LT(worst_lag_s_[1] * kCapacity, 1.1 * MiB);
  set(1, kNodes - 1, 1);
  run_for(2s);
  EXPECT_LT(lag_bytes(1), 1.1 * MiB + 2 * kGuarantee);
}

TEST_F(Pressure, ItRecoversWhenTheClusterDoes) {
  set(1, kNodes - 1, kCapacity / 100);
  run_for(120s);
  set(1, kNodes - 1, kCapacity);
  run_for(5s);
  EXPECT_GT(run_for(2s), kCapacity * 0.95);
}

TEST(ByteOffsets, StayCloseToTheTruthHoweverLongTheStream) {
  ByteOffsets offsets;
  std::vector<uint64_t> truth{0};
  for (uint64_t count = 1; count <= 300'000; ++count) {
    const size_t bytes = count / 5000 % 2 ? 100 : 60'000;
    offsets.add(Seq(1000 + count), bytes);
    truth.push_back(truth.back() + bytes);
  }
  EXPECT_EQ(offsets.after(Seq(7)), 0u);
  EXPECT_EQ(offsets.after(Seq(UINT64_MAX)), truth.back());
  for (uint64_t count = 0; count < truth.size(); ++count) {
    ASSERT_NEAR(offsets.after(Seq(1000 + count)), truth[count],
                (truth.back() - truth[count]) / 16.0);
  }
}

TEST(Position, TwoLiarsCannotMakeANodeLookSlowHoweverFewTreesAreHeard) {
  const Position truth{1, Seq(100)};
  for (size_t honest = 1; honest <= 4; ++honest) {
    for (const uint32_t rounds_ago : {0, 1, 9}) {
      std::vector versions(honest, truth);
      versions.insert(versions.end(), 2, {rounds_ago, Seq(1)});
      const std::optional<Position> believed = believe(versions, 3);
      EXPECT_EQ(believed->decided, truth.decided);
      EXPECT_GE(believed->rounds_ago, truth.rounds_ago);
    }
  }
}

TEST(Position, NorQuickWhileThreeHonestTreesAreHeard) {
  std::vector<Position> versions(3, {0, Seq(100)});
  versions.insert(versions.end(), 2, {0, Seq(999)});
  EXPECT_EQ(believe(versions, 3)->decided, Seq(100));
}

TEST(Position, SurvivesTheWrapOfItsLowBits) {
  const Seq own(uint64_t{5} << 32);
  for (const Seq seq : {own - 1000, own - 1, own, own + 3}) {
    EXPECT_EQ(PositionReport::of(1, seq).seq_near(own), seq);
  }
  EXPECT_EQ(PositionReport::of(1, Seq(0)).seq_near(Seq(9)), Seq(0));
}

}  // namespace
}  // namespace toruscast::rollcall
