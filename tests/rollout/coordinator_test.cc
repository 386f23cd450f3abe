#include "rollout/coordinator.h"

#include <gmock/gmock.h>

#include "rollout/tuning.h"

namespace toruscast::rollout {
namespace {

using client::ResultGroup;
using client::RolloutResult;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using enum ResultGroup::Outcome;

constexpr Seq kValue{1};
constexpr Seq kClosing{2};

// Plays a torus of 100 nodes, of which 0 and 1 are vital.
class CoordinatorTest : public testing::Test {
 protected:
  using Fault = std::optional<ResultGroup::Outcome>;

  RolloutResult run() {
    Coordinator coordinator(plan, kValue);
    while (true) {
      if (now >= interrupt_at) coordinator.abort("interrupted");
      const Coordinator::Action action = coordinator.next(now);
      if (const auto* publish = std::get_if<Coordinator::Publish>(&action)) {
        if (publish->targets != targets()) {
          stages.push_back(publish->targets);
          begun_at.push_back(now);
        }
        coordinator.on_published(++last_record, now);
      } else if (const auto* ask = std::get_if<Coordinator::Ask>(&action)) {
        answer(coordinator, *ask);
      } else if (const auto* sleep = std::get_if<Coordinator::Sleep>(&action)) {
        now = sleep->until;
      } else if (const auto* close = std::get_if<Coordinator::Close>(&action)) {
        closed_at = now;
        coordinator.on_closed(
            close->reason.empty() ? RolloutResult::kKept : RolloutResult::kWithdrawn, kClosing,
            now);
      } else {
        return coordinator.result();
      }
    }
  }

  void answer(Coordinator& coordinator, const Coordinator::Ask& ask) {
    now += 10ms;
    if (is_controller_down()) return coordinator.on_no_results("it is down", now);
    std::map<ResultGroup::Outcome, Nodes> by_outcome;
    for (const uint32_t node : ask.nodes) {
      by_outcome[fault(node, ask.seq).value_or(kSucceeded)].push_back(node);
    }
    if (by_outcome.contains(kNoAnswer) || by_outcome.contains(kRunning)) now += ask.timeout;
    Groups groups;
    for (const auto& [outcome, nodes] : by_outcome)
      groups.push_back({.outcome = outcome, .hostlist = std::to_string(nodes[0]), .nodes = nodes});
    coordinator.on_results(groups, now);
  }

  Nodes targets() const { return stages.empty() ? Nodes() : stages.back(); }
  bool is_target(uint32_t node) const { return std::ranges::count(targets(), node) > 0; }
  static Fault when(bool condition, ResultGroup::Outcome outcome) {
    return condition ? Fault(outcome) : Fault();
  }

  Plan plan{.stages = {{"7,9", {7, 9}}, {"7%", {}, 0.07}},
            .candidates = order_candidates(100, {}, {0, 1}),
            .timeout = 10s,
            .soak = 60s};
  std::function<Fault(uint32_t, Seq)> fault = [](uint32_t, Seq) { return Fault(); };
  std::function<bool()> is_controller_down = [] { return false; };
  Time now;
  Time interrupt_at = Time::max();
  Seq last_record{10};
  std::vector<Nodes> stages;  // the targets of each
  std::vector<Time> begun_at;
  Time closed_at;
};

TEST_F(CoordinatorTest, WidensAfterEachSoakAndThenKeeps) {
  const RolloutResult result = run();
  EXPECT_EQ(result.outcome, RolloutResult::kKept);
  EXPECT_THAT(result.unconfirmed, IsEmpty());
  ASSERT_THAT(stages, ElementsAre(Nodes{7, 9}, SizeIs(7), SizeIs(100)));
  EXPECT_GT(stages[1].front(), 1);
  EXPECT_GE(begun_at[1] - begun_at[0], 60s);
  EXPECT_GE(begun_at[2] - begun_at[1], 60s);
  EXPECT_GE(closed_at - begun_at[2], 60s);
}

TEST_F(CoordinatorTest, ASmallShareHasOneNodeAndACoveredStageIsPassedOver) {
  plan.stages = {{"0.1%", {}, 0.001}, {"1%", {}, 0.01}, {"100%", {}, 1}};
  EXPECT_EQ(run().outcome, RolloutResult::kKept);
  EXPECT_THAT(stages, ElementsAre(SizeIs(1), SizeIs(100)));
}

TEST_F(CoordinatorTest, TheFirstFailureDoesNotWaitForTheOthers) {
  fault = [](uint32_t node, Seq seq) {
    return when(seq == kValue, node == 7 ? kFailed : kRunning);
  };
  const RolloutResult result = run();
  EXPECT_EQ(result.outcome, RolloutResult::kWithdrawn);
  EXPECT_EQ(result.reason, "the value failed on 7");
  EXPECT_THAT(stages, SizeIs(1));
  EXPECT_LT(closed_at - begun_at[0], plan.timeout);
}

TEST_F(CoordinatorTest, AFailureInTheLastStageIsNotKept) {
  fault = [](uint32_t node, Seq seq) { return when(seq == kValue && node == 0, kFailed); };
  const RolloutResult result = run();
  EXPECT_EQ(result.outcome, RolloutResult::kWithdrawn);
  EXPECT_EQ(result.tried, 100);
}

TEST_F(CoordinatorTest, ACanaryThatFallsSilentFailsItAndIsNamedAsUnconfirmed) {
  fault = [&](uint32_t node, Seq) { return when(node == 9 && is_target(9), kNoAnswer); };
  const RolloutResult result = run();
  EXPECT_EQ(result.reason, "the value did not succeed in time on 9");
  ASSERT_THAT(result.unconfirmed, SizeIs(1));
  EXPECT_EQ(result.unconfirmed[0].nodes, Nodes{9});
}

TEST_F(CoordinatorTest, ACanaryThatAnswersButNoLongerReceivesFailsItEvenWithoutASoak) {
  plan.soak = {};
  fault = [&](uint32_t node, Seq seq) {
    return when(node == 9 && is_target(9) && seq != kValue, kNotDelivered);
  };
  EXPECT_EQ(run().reason, "the value did not stay well on 9");
  EXPECT_THAT(stages, SizeIs(1));
}

TEST_F(CoordinatorTest, ACanaryThatGoesBackDuringALaterSoakFailsItBeforeThatEnds) {
  fault = [&](uint32_t node, Seq seq) {
    return when(node == 7 && seq > kClosing && now > Time(70s), kFailed);
  };
  EXPECT_EQ(run().reason, "the value did not stay in force on 7");
  EXPECT_LT(closed_at, Time(71s + kCheckEvery));
}

TEST_F(CoordinatorTest, AShortSilenceIsNoFailure) {
  fault = [&](uint32_t, Seq) { return when(now > Time(20s) && now < Time(28s), kNoAnswer); };
  is_controller_down = [&] { return now > Time(80s) && now < Time(88s); };
  EXPECT_EQ(run().outcome, RolloutResult::kKept);
}

TEST_F(CoordinatorTest, NodesThatAreAbsentBeforeTheirStageAreLeftOut) {
  fault = [&](uint32_t node, Seq) {
    return node == 9 ? kNoApply : when(node == 0 && now > Time(70s), kNoAnswer);
  };
  const RolloutResult result = run();
  EXPECT_EQ(result.outcome, RolloutResult::kKept);
  EXPECT_THAT(stages, ElementsAre(Nodes{7}, SizeIs(7), SizeIs(98)));
  ASSERT_THAT(result.left_out, SizeIs(2));
  EXPECT_EQ(result.left_out[1].nodes, Nodes{0});
}

TEST_F(CoordinatorTest, ABusyApplyIsAwaitedAndAStuckOneIsLeftOut) {
  fault = [&](uint32_t node, Seq) {
    return when(node == 50 || (node == 7 && now < Time(8s)), kNotBegun);
  };
  EXPECT_EQ(run().outcome, RolloutResult::kKept);
  EXPECT_THAT(stages, ElementsAre(Nodes{7, 9}, SizeIs(7), SizeIs(99)));
}

TEST_F(CoordinatorTest, WithoutATrialNoAbsentNodeDelaysTheValue) {
  plan.has_trial = false;
  fault = [&](uint32_t node, Seq) { return node == 5 ? kFailed : when(node == 6, kNoAnswer); };
  const RolloutResult result = run();
  EXPECT_EQ(closed_at, Time());
  EXPECT_EQ(result.tried, 99);
  ASSERT_THAT(result.unconfirmed, SizeIs(1));
  EXPECT_EQ(result.unconfirmed[0].nodes, Nodes{5});
}

TEST_F(CoordinatorTest, NothingIsTriedIfAllNodesOfANamedStageAreAbsent) {
  plan.stages.push_back({"50", {50}});
  fault = [&](uint32_t node, Seq) { return when(node == 50, kNoAnswer); };
  EXPECT_THAT(run().reason, HasSubstr("no node of the stage 50"));
  EXPECT_THAT(stages, IsEmpty());
}

TEST_F(CoordinatorTest, AValueThatNoNodeCanTryIsNotKeptUnlessItNeedsNoTrial) {
  fault = [&](uint32_t, Seq) { return kNoApply; };
  plan.stages = {};
  EXPECT_EQ(run().outcome, RolloutResult::kWithdrawn);
  plan.has_trial = false;
  EXPECT_EQ(run().outcome, RolloutResult::kKept);
  EXPECT_THAT(stages, IsEmpty());
}

TEST_F(CoordinatorTest, AnInterruptionWithdrawsIt) {
  interrupt_at = Time(90s);
  const RolloutResult result = run();
  EXPECT_EQ(result.reason, "interrupted");
  EXPECT_EQ(result.tried, 7);
}

TEST_F(CoordinatorTest, ItEndsIfTheControllerStaysAway) {
  is_controller_down = [&] { return now > Time(20s); };
  const RolloutResult result = run();
  EXPECT_THAT(result.reason, HasSubstr("it is down"));
  ASSERT_THAT(result.unconfirmed, SizeIs(1));
  EXPECT_THAT(result.unconfirmed[0].nodes, ElementsAre(7, 9));
}

TEST(Candidates, OnePercentOfTheFullTorusTouchesEveryPlaneAndNoExcludedNode) {
  Nodes nodes = order_candidates(4096, {5}, {});
  EXPECT_EQ(std::ranges::count(nodes, 5), 0);
  nodes.resize(41);
  std::set<uint32_t> planes;
  for (const uint32_t node : nodes) planes.insert(node / 256);
  EXPECT_THAT(planes, SizeIs(16));
}

}  // namespace
}  // namespace toruscast::rollout
