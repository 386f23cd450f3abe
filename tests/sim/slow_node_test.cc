// Nodes whose links carry only half of the load. They should use what they have, harm nobody, fall
// behind on all sources alike, and say how long they have left. All times are simulated.
#include <gmock/gmock.h>

#include "lab/sim/campaigns.h"

namespace toruscast::lab::slow_node_test {
namespace {

constexpr size_t kMessageBytes = 10'000;
constexpr Duration kGap = 10ms;  // between two messages
constexpr uint64_t kLoadBytesPerS = kMessageBytes * (1s / kGap);
constexpr uint64_t kSlowBytesPerS = kLoadBytesPerS / 2;

// The sources send five eighths, a quarter and an eighth of the load. None is beside kSlow.
constexpr Source kBusy{0}, kMiddling{3}, kLight{15};
constexpr std::array kTurns{kBusy, kBusy, kMiddling, kBusy, kBusy, kMiddling, kBusy, kLight};
constexpr NodeId kSlow{21};

class SlowNode : public testing::Test {
 protected:
  explicit SlowNode(std::string_view shape = "4x4x3", LogLimits log = {})
      : world({.shape = *Shape::parse(shape),
               .controllers = {NodeId(kBusy.value), NodeId(kMiddling.value), NodeId(kLight.value)},
               .machine = {.log = log}}) {}

  void SetUp() override { ASSERT_TRUE(world.settle(kCatchUpBound)); }
  void TearDown() override { EXPECT_EQ(world.violation(), ""); }

  void set_rate(uint64_t bytes_per_s) { world.network().set_receive_rate(kSlow, bytes_per_s); }
  void publish(Source source, size_t bytes = kMessageBytes) {
    world.publish(source, bytes, /*with_publish_id=*/false, Content::kPooled);
    sent_at[source].push_back(now());
  }
  void offer(Duration length) {
    for (const Time end = now() + length; now() < end; world.run_for(kGap)) {
      publish(kTurns[turn++ % kTurns.size()]);
    }
  }
  // The age of the oldest message that the node lacks, in milliseconds.
  int64_t lag_ms(Source source, NodeId node = kSlow) {
    const uint64_t delivered = world.machine(node).delivered(source).value;
    return delivered < sent_at[source].size() ? (now() - sent_at[source][delivered]) / 1ms : 0;
  }
  uint64_t bytes_at(NodeId node) {
    uint64_t messages = 0;
    for (Source source : world.sources()) messages += world.machine(node).delivered(source).value;
    return messages * kMessageBytes;
  }
  Time now() { return world.clock().now(); }

  World world;
  Machine& slow = world.machine(kSlow);
  std::map<Source, std::vector<Time>> sent_at;
  size_t turn = 0;
};

TEST_F(SlowNode, FallsBehindOnAllSourcesAlike) {
  set_rate(kSlowBytesPerS);
  offer(12s);
  EXPECT_GT(lag_ms(kBusy), 5000);
  EXPECT_NEAR(lag_ms(kMiddling), lag_ms(kBusy), 1500);
  EXPECT_NEAR(lag_ms(kLight), lag_ms(kBusy), 1500);
}

// A commit takes a second or two, so the lags swing, and their mean difference counts.
class SlowCommits : public SlowNode, public testing::WithParamInterface<uint64_t> {
 protected:
  SlowCommits() : SlowNode("4x4x3", {.segment_bytes = 4 * MiB, .retain_bytes = GetParam() * MiB}) {}
};

TEST_P(SlowCommits, HoldsALightSourceBackOnlyIfTheBusyOneMayFallPastRetention) {
  slow.set_extra_sync_time(1s);
  int64_t sum_ms = 0;
  for (int i = 0; i < 2500; ++i, world.run_for(kGap)) {
    publish(kTurns[i % kTurns.size()], 3 * kMessageBytes);
    if (i >= 1500) sum_ms += lag_ms(kBusy) - lag_ms(kLight);
  }
  EXPECT_GT(lag_ms(kBusy), 5000);
  EXPECT_EQ(sum_ms / 1000 < 4000, GetParam() < 1000) << sum_ms / 1000;
}

INSTANTIATE_TEST_SUITE_P(RetainedMib, SlowCommits, testing::Values(96, 8192));

TEST_F(SlowNode, FallsNoFurtherBehindOnASourceThatIsQuietAfterABurst) {
  set_rate(kSlowBytesPerS);
  for (int i = 0; i < 2400; ++i, world.run_for(kGap)) {
    publish(kBusy);
    if (i >= 200 && i < 600) publish(kLight, 1000);
    if (i >= 600 && i % 10 == 0) publish(kLight);
  }
  EXPECT_GT(lag_ms(kBusy), 5000);
  EXPECT_LT(lag_ms(kLight), lag_ms(kBusy) + 1500);
}

// Only its neighbours can tell a node which entries of its outage retention will take first.
TEST_F(SlowNode, TakesMessagesFromEarlyInAnOutageFirst) {
  slow.lose_power();
  for (int i = 0; i < 1200; ++i, world.run_for(kGap)) publish(i < 200 ? kLight : kBusy);
  set_rate(kSlowBytesPerS);
  slow.start();
  world.run_for(12s);
  ASSERT_GT(slow.delivered(kBusy), Seq(100));
  EXPECT_LT(lag_ms(kLight), lag_ms(kBusy) + 1500);
}

TEST_F(SlowNode, CatchesUpOnAllSourcesAlikeAfterAnOutage) {
  slow.lose_power();
  offer(8s);
  set_rate(kSlowBytesPerS);
  slow.start();
  world.run_for(10s);
  const auto share_delivered = [&](Source source) {
    return 1.0 * slow.delivered(source).value / sent_at[source].size();
  };
  EXPECT_GT(share_delivered(kBusy), 0.4);
  EXPECT_NEAR(share_delivered(kMiddling), share_delivered(kBusy), 0.2);
  EXPECT_NEAR(share_delivered(kLight), share_delivered(kBusy), 0.2);
  EXPECT_TRUE(world.settle(15s));
}

TEST_F(SlowNode, StaysUpToDateOnAQuietSource) {
  set_rate(kSlowBytesPerS);
  for (int i = 0; i < 600; ++i, world.run_for(kGap)) {
    publish(kBusy);
    if (i % 10 == 0) publish(kLight, 200);
  }
  EXPECT_GT(lag_ms(kBusy), 2500);
  EXPECT_LT(lag_ms(kLight), 500);
}

TEST_F(SlowNode, DoesNotWaitForASourceThatHasStalled) {
  set_rate(kSlowBytesPerS);
  offer(9s);
  // Neither its requests nor its windows get out.
  slow.intercept({.on_send = [](Port, const Frame& frame) {
    const Pull* pull = std::get_if<Pull>(&frame);
    const Window* window = std::get_if<Window>(&frame);
    return !(pull && pull->source == kBusy) && !(window && window->source == kBusy);
  }});
  set_rate(kLoadBytesPerS);
  offer(5s);
  ASSERT_GT(lag_ms(kBusy), 8000);
  EXPECT_LT(lag_ms(kMiddling), 1000);
}

class SlowBlock : public SlowNode {
 protected:
  // Eight of its nodes are a minority that back-pressure does not wait for.
  SlowBlock() : SlowNode("6x4x4") {}

  // The worst lag of the nodes outside the block, as seen before each message.
  int64_t others_worst_lag_ms(Duration length) {
    int64_t worst = 0;
    for (const Time end = now() + length; now() < end;) {
      offer(kGap);
      for (NodeId node : world.nodes()) {
        if (std::ranges::count(kBlock, node.value) > 0) continue;
        for (Source source : world.sources()) worst = std::max(worst, lag_ms(source, node));
      }
    }
    return worst;
  }

  static constexpr std::array<uint32_t, 8> kBlock{31, 32, 37, 38, 55, 56, 61, 62};
};

TEST_F(SlowBlock, HarmsNobodyAndUsesMostOfItsLinks) {
  for (uint32_t node : kBlock) world.network().set_receive_rate(NodeId(node), kSlowBytesPerS);
  EXPECT_LE(others_worst_lag_ms(2s), 2 * kGap / 1ms);
  const auto bytes_in_block = [&] {
    uint64_t total = 0;
    for (uint32_t node : kBlock) total += bytes_at(NodeId(node));
    return total;
  };
  const uint64_t before = bytes_in_block();
  EXPECT_LE(others_worst_lag_ms(6s), 2 * kGap / 1ms);
  EXPECT_GT(bytes_in_block() - before, 0.75 * 6 * kSlowBytesPerS * kBlock.size());
}

// The parameter is how long the load runs before the node turns slow. After the longer time its
// neighbours have begun to trim.
class SlowNodeWithShortRetention : public SlowNode, public testing::WithParamInterface<int> {
 protected:
  SlowNodeWithShortRetention()
      : SlowNode("4x4x3", {.segment_bytes = 512 * KiB, .retain_bytes = 14 * MiB}) {
    // Controllers that knew how little the others keep would wait for the node.
    for (Source source : world.sources()) {
      world.controller(source).kill();
      world.controller(source).set_log_limits({.segment_bytes = 512 * KiB, .retain_bytes = 0});
      world.controller(source).start();
    }
  }
};

TEST_P(SlowNodeWithShortRetention, ForetellsWhenRetentionWillPassIt) {
  offer(GetParam() * 1s);
  EXPECT_FALSE(slow.status().retention_left());
  set_rate(kSlowBytesPerS);
  offer(7s);
  const std::optional<Duration> foretold = slow.status().retention_left();
  ASSERT_TRUE(foretold);
  const Time then = now();
  while (slow.status().state != State::kBehindRetention && now() < then + 1min) offer(100ms);
  // It may err on the early side.
  EXPECT_THAT(1.0 * *foretold / (now() - then), testing::AllOf(testing::Gt(0.4), testing::Lt(1.2)));
}

INSTANTIATE_TEST_SUITE_P(, SlowNodeWithShortRetention, testing::Values(0, 12));

TEST_F(SlowNode, ForetellsNothingWhileItCatchesUp) {
  slow.lose_power();
  offer(8s);
  set_rate(2 * kLoadBytesPerS);
  slow.start();
  offer(5s);
  ASSERT_EQ(slow.status().state, State::kCatchingUp);
  EXPECT_FALSE(slow.status().retention_left());
}

}  // namespace
}  // namespace toruscast::lab::slow_node_test
