// A controller's own troubles, and its guaranteed rate, must cost three slow nodes nothing. Nor may
// the limit on age. All times are simulated.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "lab/sim/campaigns.h"

namespace toruscast::lab::waiting_test {
namespace {

constexpr Source kSource(0);
constexpr size_t kMessageBytes = 50'000;
constexpr std::array kThree{NodeId(20), NodeId(22), NodeId(24)};

class Waiting : public testing::Test {
 protected:
  explicit Waiting(LogLimits log = {.segment_bytes = 512 * KiB, .retain_bytes = 8 * MiB},
                   uint64_t guaranteed_bytes_per_s = 10'000, Level level = kFourthLevel)
      : world({.shape = *Shape::parse("3x3x3"),
               .controllers = {NodeId(0)},
               .machine = {.log = log},
               .guaranteed_bytes_per_s = guaranteed_bytes_per_s,
               .level = level}) {}

  void SetUp() override { ASSERT_TRUE(world.settle(5s)); }
  void TearDown() override { EXPECT_EQ(world.violation(), ""); }

  void slow_down(uint64_t bytes_per_s) {
    for (const NodeId node : kThree) world.network().set_receive_rate(node, bytes_per_s);
  }
  // Returns the bytes that were acknowledged.
  uint64_t offer(Duration length, Duration gap = 10ms) {
    const Seq before = world.ledger().last_seq(kSource);
    for (; length > 0s; length -= gap, world.run_for(gap)) {
      if (controller.publisher()->waiting() < 8)
        world.publish(kSource, kMessageBytes, false, Content::kPooled);
    }
    return (world.ledger().last_seq(kSource) - before) * kMessageBytes;
  }
  void expect_no_loss() {
    world.repair();
    EXPECT_TRUE(world.settle(30s)) << world.unfinished(world.nodes(), world.sources());
  }

  World world;
  Machine& controller = world.controller(kSource);
};

// See journal/bugs/paused-controller-blamed-the-nodes.md.
TEST_F(Waiting, GoesOnAfterTheControllerWasPaused) {
  slow_down(400'000);
  for (const Duration before : {5000ms, 5030ms, 5130ms}) {
    offer(before);
    controller.set_paused(true);
    world.run_for(12s);
    slow_down(100'000);
    controller.set_paused(false);
    offer(5s);
    slow_down(400'000);
  }
  expect_no_loss();
}

TEST_F(Waiting, GoesOnWhileTheReportsOfConnectedNodesAreHeldUp) {
  slow_down(400'000);
  offer(6s);
  for (const NodeId node : kThree) {
    world.machine(node).intercept({.on_send = [](Port, const Frame& frame) {
      return !std::holds_alternative<RollAnswer>(frame);
    }});
  }
  offer(20s);
  for (const NodeId node : kThree) world.machine(node).intercept({});
  expect_no_loss();
}

TEST_F(Waiting, EndsOnceTheSlowNodesAreOff) {
  slow_down(400'000);
  offer(6s);
  for (const NodeId node : kThree) world.machine(node).lose_power();
  offer(11s);
  EXPECT_GT(offer(1s), 2 * MiB);
}

class HighGuarantee : public Waiting {
 protected:
  HighGuarantee() : Waiting({.segment_bytes = 512 * KiB, .retain_bytes = 8 * MiB}, 1'000'000) {}
};

TEST_F(HighGuarantee, GivesWayToThreeNodesThatCannotTakeIt) {
  slow_down(400'000);
  offer(10s);
  EXPECT_GT(offer(20s), 20 * 200'000u);
  expect_no_loss();
}

TEST_F(HighGuarantee, ButNotToTwo) {
  for (const NodeId node : std::span(kThree).first(2))
    world.network().set_receive_rate(node, 400'000);
  offer(10s, 60ms);
  EXPECT_GT(offer(6s, 60ms), 98 * kMessageBytes);
}

TEST_F(HighGuarantee, GivesWayToThreeThatAdvanceInBursts) {
  for (const NodeId node : kThree) world.machine(node).set_extra_sync_time(2s);
  offer(50s);
  expect_no_loss();
}

// See "What is left" in journal/bugs/guarantees-outran-slow-nodes.md.
TEST_F(HighGuarantee, KnownIssueOfThreeWhoseSyncsTakeFiveSeconds) {
  for (const NodeId node : kThree) world.machine(node).set_extra_sync_time(5s);
  offer(50s);
  EXPECT_NONFATAL_FAILURE(expect_no_loss(), "has seq");
}

class UsualGuarantee : public Waiting {
 protected:
  UsualGuarantee() : Waiting({.segment_bytes = 512 * KiB, .retain_bytes = 8 * MiB}, 200'000) {}
};

TEST_F(UsualGuarantee, FlowsBesideThreeNodesThatStandStill) {
  offer(1s);
  for (const NodeId node : kThree) world.machine(node).set_extra_sync_time(1h);
  offer(5s);
  EXPECT_GE(offer(4s), 4 * 180'000u);
}

// See journal/bugs/slow-links-fill-with-control-frames.md.
TEST(KnownIssueOfControlFrames, NodesWithVerySlowLinksAdvanceBesideControllersThatRestart) {
  const Outcome outcome = run_slow_nodes(1035);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome.violation, ""), "have gaps in their logs");
}

// It logs its own next messages before all that it has missed, and so trims them much too soon.
TEST(ControllerThatWasCutOff, DoesNotJudgeASlowNodeByItsOwnLog) {
  World world({.shape = *Shape::parse("3x3x3"),
               .controllers = {NodeId(0), NodeId(13)},
               .machine = {.log = {.segment_bytes = 512 * KiB, .retain_bytes = 8 * MiB}},
               .site_bytes_per_s = 300'000});
  ASSERT_TRUE(world.settle(5s));
  world.network().set_receive_rate(NodeId(26), 800'000);
  const auto offer = [&](Duration length) {
    for (; length > 0s; length -= 10ms, world.run_for(10ms)) {
      for (const Source source : world.sources()) {
        if (world.controller(source).publisher()->waiting() < 8)
          world.publish(source, kMessageBytes, false, Content::kPooled);
      }
    }
  };
  for (const Duration absence : {8s, 10s, 12s}) {
    offer(8s);
    for (const Port port : world.ports()) world.network().set_cut(NodeId(13), port, true);
    offer(absence);
    for (const Port port : world.ports()) world.network().set_cut(NodeId(13), port, false);
  }
  offer(8s);
  auto given_up = world.machine(NodeId(13)).clerk().back_pressure()->take_given_up();
  EXPECT_THAT(given_up[rollcall::GivenUp::kPastRetention], testing::IsEmpty());
  EXPECT_NE(world.machine(NodeId(26)).status().state, State::kBehindRetention);
  EXPECT_EQ(world.violation(), "");
}

class ThreeNodesOff : public Waiting, public testing::WithParamInterface<Level> {
 protected:
  ThreeNodesOff()
      : Waiting({.segment_bytes = 512 * KiB, .retain_bytes = 8 * MiB}, 10'000, GetParam()) {}
};

// Below level 4, the controller cannot tell them from slow nodes for a second.
TEST_P(ThreeNodesOff, DoNotStallTheFloodOfAControllerThatStarts) {
  for (const NodeId node : kThree) world.machine(node).lose_power();
  offer(6s, 50ms);
  controller.kill();
  controller.start();
  EXPECT_GT(offer(3s), 8 * MiB);
  EXPECT_LT(controller.clerk().back_pressure()->status().held_back_for,
            GetParam() < kFourthLevel ? 1500ms : 100ms);
}

INSTANTIATE_TEST_SUITE_P(Levels, ThreeNodesOff, testing::Values(kThirdLevel, kFourthLevel));

class LimitOnAge : public Waiting {
 protected:
  LimitOnAge()
      : Waiting({.segment_bytes = 512 * KiB, .retain_bytes = 64 * MiB, .retain_age = 8s}) {}

  // Whether the neighbours of the slow node have trimmed all but the newest entry.
  bool has_all_expired() {
    return std::ranges::all_of(world.neighbours(kThree[0]), [this](NodeId node) {
      const Store& store = world.machine(node).store();
      return store.floor(kSource) + 1 >= store.next(kSource);
    });
  }
};

TEST_F(LimitOnAge, WaitsForANodeThatTakesMuchLongerAndThenApplies) {
  world.network().set_receive_rate(kThree[0], 300'000);
  offer(2s);
  Machine& slow = world.machine(kThree[0]);
  world.run_for(16s);
  ASSERT_LT(slow.delivered(kSource), controller.delivered(kSource));
  EXPECT_TRUE(world.settle(2min)) << world.unfinished(world.nodes(), world.sources());
  world.run_for(12s);
  EXPECT_TRUE(has_all_expired());
}

TEST_F(LimitOnAge, AlsoWhileItsNeighboursRestartInTurn) {
  world.network().set_receive_rate(kThree[0], 300'000);
  offer(2s);
  world.run_for(10s);
  for (const NodeId node : world.neighbours(kThree[0])) {
    world.machine(node).kill();
    world.machine(node).start();
    world.run_for(1s);
  }
  expect_no_loss();
}

TEST_F(LimitOnAge, WaitsForANodeThatTakesLongerForOneValue) {
  world.network().set_receive_rate(kThree[0], 200'000);
  const auto value = std::make_shared<const blobs::Value>(8 * MiB, 1);
  world.publish(kSource, value);
  offer(30s, 1s);
  Machine& slow = world.machine(kThree[0]);
  const auto has_value = [&] { return slow.has_value({kSource, value->ref}); };
  ASSERT_FALSE(has_value());
  EXPECT_TRUE(world.run_until(has_value, 60s));
}

TEST_F(LimitOnAge, DoesNotWaitForANodeThatHasStopped) {
  world.network().set_receive_rate(kThree[0], 300'000);
  offer(2s);
  world.machine(kThree[0]).set_extra_sync_time(1h);
  world.run_for(30s);
  EXPECT_TRUE(has_all_expired());
}

}  // namespace
}  // namespace toruscast::lab::waiting_test
