// The simulator's own rates and costs, on which every test of overload relies.
#include <gtest/gtest.h>

#include "lab/sim/replay.h"

namespace toruscast::lab {
namespace {

class Rates : public testing::Test {
 protected:
  struct Sink final : Host {
    void link_up(Port) override {}
    void link_down(Port) override {}
    void receive(Port, ByteSpan frame) override { frames.push_back(frame[0]); }
    void drained() override { ++drains; }
    void readable() override {}

    std::vector<uint8_t> frames;  // the first byte of each
    int drains = 0;
  };

  Rates() {
    for (NodeId node; node.value < shape_.nodes(); ++node)
      network_.attach(node, &sinks_[node.value]);
    run_for(10ms);
  }

  void run_for(Duration duration) {
    for (const Time end = clock_.now() + duration; clock_.advance(end);) {
    }
  }
  NodeId sender(Port port) const { return shape_.neighbour(NodeId(0), port); }
  // With its headers a frame takes just over 10 ms at kRate. It is marked with node 0's port.
  void send_to_node_0(Port port, int frames) {
    while (frames-- > 0) {
      network_.send_bytes(sender(port), shape_.opposite(port), Bytes(10'000, port.value));
    }
  }
  const std::vector<uint8_t>& received() const { return sinks_[0].frames; }

  static constexpr uint64_t kRate = 1'000'000;
  const Shape shape_ = *Shape::parse("3x3x3");
  Clock clock_{false};
  Network network_{shape_, {}, clock_, 1};
  std::array<Sink, 27> sinks_;
};

TEST_F(Rates, ASlowLinkDelaysNoOtherLink) {
  network_.set_rate(sender(Port(0)), shape_.opposite(Port(0)), kRate);
  send_to_node_0(Port(0), 5);
  send_to_node_0(Port(1), 2);
  run_for(25ms);
  EXPECT_EQ(received(), std::vector<uint8_t>({1, 1, 0, 0}));
}

TEST_F(Rates, TheLinksIntoANodeShareItsRateInOneQueue) {
  network_.set_receive_rate(NodeId(0), kRate);
  send_to_node_0(Port(0), 3);
  send_to_node_0(Port(1), 3);
  run_for(45ms);
  EXPECT_EQ(received(), std::vector<uint8_t>({0, 0, 0, 1}));
}

TEST_F(Rates, AQueueFillsTheSendersSocketUntilTheRateIsLifted) {
  network_.set_receive_rate(NodeId(0), kRate);
  send_to_node_0(Port(0), 30);
  run_for(1ms);
  EXPECT_FALSE(network_.has_room(sender(Port(0)), shape_.opposite(Port(0))));
  network_.set_receive_rate(NodeId(0), 0);
  run_for(1ms);
  EXPECT_EQ(received().size(), 30u);
  EXPECT_TRUE(network_.has_room(sender(Port(0)), shape_.opposite(Port(0))));
  EXPECT_GT(sinks_[sender(Port(0)).value].drains, 0);
}

TEST_F(Rates, ABrokenConnectionLeavesTheQueueToTheOthers) {
  network_.set_receive_rate(NodeId(0), kRate);
  send_to_node_0(Port(0), 10);
  send_to_node_0(Port(1), 1);
  network_.reset(NodeId(0), Port(0));
  run_for(11ms);
  EXPECT_EQ(received(), std::vector<uint8_t>({1}));
  run_for(1s);
  EXPECT_EQ(received().size(), 1u);
  EXPECT_EQ(network_.queued_bytes(sender(Port(0)), shape_.opposite(Port(0))), 0u);
}

// 2 MB from one controller, all due at once.
Replay burst() {
  Replay plan{
      .shape = *Shape::parse("3x3x3"), .controllers = {NodeId(0)}, .hop = 100us, .sync = 300us};
  plan.messages.assign(200, {0ms, Source(0), 10'000});
  return plan;
}

TEST(Capacity, NoNodeDeliversFasterThanItMayReceive) {
  Replay plan = burst();
  EXPECT_LT(replay(plan).value().elapsed, 100ms);
  plan.bytes_per_s = 10'000'000;
  const ReplayOutcome outcome = replay(plan).value();
  EXPECT_EQ(outcome.goodput_bytes, 2'000'000u);
  EXPECT_GT(outcome.elapsed, 200ms);
}

TEST(Capacity, NodesThatShareACoreTakeAsLongAsAllTheirWork) {
  Replay plan = burst();
  plan.cores = 1;
  const ReplayOutcome apart = replay(plan).value();
  EXPECT_LT(apart.elapsed, apart.cpu_time / 2);
  plan.nodes_per_computer = plan.shape.nodes();
  const ReplayOutcome shared = replay(plan).value();
  EXPECT_EQ(shared.missing, 0u);
  // The last turns are paid for in advance, and have not ended yet.
  EXPECT_GT(shared.elapsed, shared.cpu_time * 9 / 10);
  EXPECT_GT(shared.cpu_time, 26 * kDaemonCosts.of({.bytes = 2 * 2'000'000}));
}

TEST(Capacity, WhatIsNotAdmittedWhenTheLoadEndsIsNeverSent) {
  Replay plan = burst();
  plan.messages.assign(2000, plan.messages.front());
  plan.load_ends = 1ms;
  const ReplayOutcome outcome = replay(plan).value();
  EXPECT_EQ(outcome.missing, 0u);
  EXPECT_TRUE(outcome.fates.front().everywhere);
  EXPECT_FALSE(outcome.fates.back().sent);
  EXPECT_EQ(outcome.delivered_bytes, 27 * outcome.goodput_bytes);
}

}  // namespace
}  // namespace toruscast::lab
