// An order's publisher learns at once that it has settled, and the other nodes pay nothing for
// that.
#include "tests/sim/scripted_world.h"
#include "torus/sentinels.h"

namespace toruscast::lab {
namespace {

class SettlingOrders : public ScriptedWorld {
 protected:
  SettlingOrders() : ScriptedWorld("5x5x5") {}

  int64_t ms_until_answer() {
    const Time start = world.clock().now();
    const MessageId id = world.publish(kSource);
    world.run_until([&] { return world.ledger().acknowledged_at(id).has_value(); }, 5s);
    return (world.ledger().acknowledged_at(id).value_or(Time::max()) - start) / 1ms;
  }
  int64_t slowest_of(int orders) {
    int64_t slowest_ms = 0;
    for (; orders > 0; --orders) slowest_ms = std::max(slowest_ms, ms_until_answer());
    return slowest_ms;
  }
  uint64_t checks_at(NodeId node) {
    return world.machine(node).quorum().status(world.clock().now()).signature_checks;
  }
  std::vector<uint64_t> checks_during_two_seconds_of_orders() {
    std::vector<uint64_t> checks;
    for (NodeId node : world.nodes()) checks.push_back(checks_at(node));
    publish(400);
    for (NodeId node : world.nodes()) checks[node.value] = checks_at(node) - checks[node.value];
    std::ranges::sort(checks);
    return checks;
  }
};

TEST_F(SettlingOrders, ALoneOneIsAcknowledgedWithinAFewRoundTrips) {
  for (int round = 0; round < 4; ++round) {
    world.run_for(2300ms);
    EXPECT_LT(ms_until_answer(), 10);
  }
}

TEST_F(SettlingOrders, EveryNodeChecksOneStatementOfEachSentinelASecond) {
  world.run_for(3s);
  const std::vector<uint64_t> checks = checks_during_two_seconds_of_orders();
  EXPECT_LE(checks.back(), 3 * 16);
  world.run_for(100ms);
  EXPECT_TRUE(controller().publisher()->idle());
  world.run_for(kHeartbeatInterval);
  EXPECT_THAT(
      nodes_where([](Machine& node) { return node.quorum().settled_seq(kSource) != Seq(401); }),
      testing::IsEmpty());
}

TEST_F(SettlingOrders, TheirNewsGoesRoundTwoPausedNeighbours) {
  world.run_for(3s);
  acceptor(0).set_paused(true);
  acceptor(2).set_paused(true);
  EXPECT_LT(slowest_of(100), 20);
}

TEST_F(SettlingOrders, WithoutAQuorumOnlyTheEarlyAnswerComes) {
  size_t off = 0;
  for (NodeId node : sentinels_of(world.shape())) {
    if (node != kController && !world.shape().port_to(node, kController) && off++ < 6)
      world.machine(node).lose_power();
  }
  world.ask_for_early_answers();
  EXPECT_LT(ms_until_answer(), 10);
  world.ask_for_early_answers(false);
  EXPECT_GT(ms_until_answer(), 5000);
  EXPECT_EQ(acceptor(0).delivered(kSource), Seq(3));
}

// Another controller sends 500 messages a second meanwhile.
int serial_answers_per_s(std::vector<std::string> state_topics) {
  World world({.shape = *Shape::parse("4x4x3"),
               .controllers = {NodeId(0), NodeId(21)},
               .state_topics = std::move(state_topics)});
  EXPECT_TRUE(world.settle(kCatchUpBound));
  const auto publish = [&](uint32_t source) {
    return world.publish(Source(source), 64, /*with_publish_id=*/false);
  };
  int answers_per_s = 0;
  MessageId awaited = publish(0);
  for (Duration time{}; time < 2s; time += 2ms) {
    publish(21);
    world.run_for(2ms);
    if (!world.ledger().acknowledged_at(awaited)) continue;
    answers_per_s += time >= 1s;
    awaited = publish(0);
  }
  EXPECT_EQ(world.violation(), "");
  return answers_per_s;
}

TEST(SerialPublishers, OfOrdersGetMoreAnswersThanAControllersMeanLoad) {
  EXPECT_GE(serial_answers_per_s({}), 75);
}

TEST(SerialPublishers, OfStateGetAsMany) { EXPECT_GE(serial_answers_per_s({"routes"}), 75); }

}  // namespace
}  // namespace toruscast::lab
