// A busy torus whose nodes take long turns, as they do where 32 share a machine. Two neighbours of
// the controller and a few scattered nodes are dead, and then a whole machine fails.
#include <gtest/gtest.h>

#include "lab/sim/box.h"
#include "lab/sim/replay.h"

namespace toruscast::lab::failing_machine_test {
namespace {

constexpr Duration kFailsAt = 1s;
constexpr Duration kLoadEnds = 4s;
constexpr Duration kGap = 10ms;  // between two messages
constexpr size_t kMessageBytes = 10'000;

class FailingMachine : public testing::Test {
 protected:
  void expect_healthy_nodes_to_keep_up(const std::function<void(World&, NodeId)>& fail) {
    Replay plan{.shape = *Shape::parse("10x6x6"),
                .controllers = {NodeId(0)},
                .pace = 10ms,
                .hop = 4ms,
                .sync = 2ms,
                .longest_drain = 2s,
                .dead_nodes = {NodeId(1), NodeId(10), NodeId(168), NodeId(272)}};
    plan.slow_nodes = nodes_in_box(plan.shape, {3, 0, 0}, {4, 4, 2});
    for (Duration due{}; due < kLoadEnds; due += kGap)
      plan.messages.push_back({due, Source(0), kMessageBytes});
    plan.prepare = [&](World& world) {
      const Time start = world.clock().now();
      for (NodeId node : plan.slow_nodes)
        world.clock().at(start + kFailsAt, [&, node] { fail(world, node); });
      for (Duration at = kFailsAt; at < kLoadEnds; at += 200ms)
        world.clock().at(start + at, [&] { expect_ready(world, plan); });
    };

    const ReplayOutcome outcome = replay(plan).value();
    ASSERT_EQ(outcome.missing, 0u);
    for (size_t i = 0; i < plan.messages.size(); ++i)
      ASSERT_LT((*outcome.fates[i].everywhere - plan.messages[i].due) / 1ms, 1000) << i;
    EXPECT_GT(outcome.wire.spare_copies, 0u) << "the machine must be a third fault for some nodes";
  }

 private:
  static void expect_ready(World& world, const Replay& plan) {
    for (NodeId node : world.nodes()) {
      if (std::ranges::count(plan.dead_nodes, node) + std::ranges::count(plan.slow_nodes, node) > 0)
        continue;
      const Status status = world.machine(node).status();
      ASSERT_EQ(status.state, State::kReady) << "node " << node.value << ": " << status.reason;
    }
  }
};

TEST_F(FailingMachine, ThatLosesItsPowerLeavesTheOthersReady) {
  expect_healthy_nodes_to_keep_up(
      [](World& world, NodeId node) { world.machine(node).lose_power(); });
}

TEST_F(FailingMachine, ThatIsPausedLeavesTheOthersReady) {
  expect_healthy_nodes_to_keep_up(
      [](World& world, NodeId node) { world.machine(node).set_paused(true); });
}

TEST_F(FailingMachine, ThatTakesHalfOfTheLoadLeavesTheOthersReady) {
  expect_healthy_nodes_to_keep_up([](World& world, NodeId node) {
    world.network().set_receive_rate(node, kMessageBytes * (1s / kGap) / 2);
  });
}

}  // namespace
}  // namespace toruscast::lab::failing_machine_test
