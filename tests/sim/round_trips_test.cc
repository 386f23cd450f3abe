// The round trip that nodes measure, and what may move it. All times are simulated.
#include "tests/sim/scripted_world.h"

namespace toruscast::lab {
namespace {

constexpr Duration kShortestSpareTimeout = 10ms;
// Of a healthy link in the simulator, there and back, with all of its jitter.
constexpr Duration kUsualRoundTrip = 300us;
// The shards of a much smaller message travel with every vote, so no node would pull it.
constexpr size_t kPullableBytes = 2 * KiB;

class RoundTripWorld : public ScriptedWorld {
 protected:
  explicit RoundTripWorld(MachineOptions machine = {})
      : ScriptedWorld(
            {.shape = *Shape::parse("4x4x4"), .controllers = {kController}, .machine = machine}) {}

  void publish_for(Duration length) { publish(static_cast<int>(length / 5ms)); }

  const RoundTrips& at(NodeId node) { return world.machine(node).round_trips(); }

  void slow_every_link(Duration one_way) {
    for (NodeId node : world.nodes()) {
      for (Port port : world.ports()) world.network().set_extra_delay(node, port, one_way);
    }
  }

  // Slows a node's first links, towards it.
  void slow_links_of(NodeId node, size_t links, Duration delay) {
    for (Port port; port.value < links; ++port) {
      world.network().set_extra_delay(world.shape().neighbour(node, port),
                                      world.shape().opposite(port), delay);
    }
  }

  // The node puts the highest figures that there are into its pings.
  void exaggerate(NodeId liar) {
    world.machine(liar).intercept({.on_send = [=, this](Port port, const Frame& frame) {
      const Ping* ping = std::get_if<Ping>(&frame);
      if (ping) world.machine(liar).inject(port, Ping{ping->number, UINT32_MAX, UINT32_MAX});
      return !ping;
    }});
  }

  std::vector<uint32_t> nodes_with_longer_timeouts() {
    return nodes_where([](Machine& machine) {
      return machine.round_trips().spare_timeout() > kShortestSpareTimeout;
    });
  }

  const NodeId far = world.shape().node_at({2, 2, 2});
  const std::vector<NodeId> beside = world.neighbours(far);
};

using testing::IsEmpty;
using RoundTrip = RoundTripWorld;

TEST_F(RoundTrip, FollowsSlowLinksAndRecoversUnderSteadyTraffic) {
  publish_for(500ms);
  EXPECT_GT(at(far).round_trip(), 100us);
  EXPECT_THAT(nodes_with_longer_timeouts(), IsEmpty());

  slow_every_link(2ms);
  publish_for(500ms);
  EXPECT_NEAR(at(far).round_trip() / 1us, 4200, 200);
  EXPECT_NEAR(at(far).queueing() / 1us, 4000, 200);
  EXPECT_EQ(at(far).spare_timeout(), 6 * at(far).round_trip() * 6);  // the diameter is 6

  slow_every_link(0ms);
  publish_for(2s);
  EXPECT_THAT(nodes_with_longer_timeouts(), IsEmpty());
}

TEST_F(RoundTrip, GivesTimeoutsThatAreBoundedAndAreForgottenInALull) {
  slow_every_link(30ms);
  publish_for(2s);
  EXPECT_GT(at(far).round_trip(), 50ms);
  EXPECT_EQ(at(far).spare_timeout(), 400ms);

  world.run_for(3s);
  EXPECT_THAT(nodes_with_longer_timeouts(), IsEmpty());
  EXPECT_EQ(at(far).queueing(), 0s);
}

TEST_F(RoundTrip, OfAStarvedTorusIsWaitedForFromItsFirstEntryOn) {
  slow_every_link(100ms);
  world.run_for(4s);
  EXPECT_NEAR(at(far).spare_timeout() / 1ms, 6 * 200, 10);

  slow_every_link(0ms);
  world.run_for(2s);
  EXPECT_THAT(nodes_with_longer_timeouts(), IsEmpty());
}

// The traffic ends together with the slowness, so no further entries come to bring the estimates
// down. After two new faults, no node may wait for a timeout that fits links which are no longer
// slow.
TEST_F(RoundTrip, ThatIsOutOfDateDelaysNobodyBesideTwoFaults) {
  slow_every_link(30ms);
  publish_for(3s);
  world.network().repair();
  ASSERT_TRUE(world.settle(kCatchUpBound));
  ASSERT_EQ(at(far).spare_timeout(), 400ms);

  world.machine(beside[2]).set_paused(true);
  world.machine(beside[4]).set_paused(true);
  const Seq next = world.ledger().last_seq(kSource) + 1;
  world.publish(kSource, kPullableBytes);
  world.run_for(kDeliveryBound);
  EXPECT_THAT(nodes_not_at(next), testing::UnorderedElementsAre(beside[2].value, beside[4].value));
}

TEST_F(RoundTrip, IsThatOfTheThirdSlowestLink) {
  slow_links_of(far, 2, 5ms);
  publish_for(500ms);
  EXPECT_LE(at(far).round_trip(), kUsualRoundTrip);
  slow_links_of(far, 3, 5ms);
  publish_for(500ms);
  EXPECT_GT(at(far).round_trip(), 4ms);
}

TEST_F(RoundTrip, IsNotRaisedByTwoLiarsThatExaggerateAndAnswerLate) {
  exaggerate(beside[0]);
  exaggerate(beside[1]);
  slow_links_of(far, 2, 50ms);
  for (int round = 0; round < 100; ++round) {
    publish_for(20ms);
    for (NodeId node : world.nodes()) {
      if (node == beside[0] || node == beside[1]) continue;
      ASSERT_LE(at(node).round_trip(), kUsualRoundTrip) << node.value;
      ASSERT_LE(at(node).queueing(), kUsualRoundTrip) << node.value;
    }
  }
}

// The answer comes late, but a false one for another ping comes at once.
TEST_F(RoundTrip, CountsOnlyTheAnswerToTheLastPing) {
  for (NodeId node : beside) {
    world.machine(node).intercept({.on_receive = [=, this](Port port, const Frame& frame) {
      if (const Ping* ping = std::get_if<Ping>(&frame)) {
        world.machine(node).inject(port, Pong{ping->number - 1});
        world.clock().after(
            5ms, [=, this, pong = Pong{ping->number}] { world.machine(node).inject(port, pong); });
      }
      return !std::holds_alternative<Ping>(frame);
    }});
  }
  publish_for(500ms);
  EXPECT_GT(at(far).round_trip(), 4ms);
}

// A node that is stuck answers pings, but sends none. Beside two liars, its last figures would
// otherwise stand for as long as it stays stuck.
TEST_F(RoundTrip, ForgetsWhatANeighbourSaidLongAgo) {
  for (size_t i = 0; i < 3; ++i) exaggerate(beside[i]);
  publish_for(100ms);
  ASSERT_EQ(at(far).spare_timeout(), 400ms);
  world.machine(beside[2]).intercept(
      {.on_send = [](Port, const Frame& frame) { return !std::holds_alternative<Ping>(frame); }});
  publish_for(2s);
  EXPECT_LE(at(far).round_trip(), kUsualRoundTrip);
}

class RoundTripAcrossAPause : public RoundTripWorld,
                              public testing::WithParamInterface<Duration> {};

// The pause begins with a ping under way on every link, so all six seem to take that long.
TEST_P(RoundTripAcrossAPause, RisesLittleAndNotForLong) {
  publish_for(500ms);
  bool has_pinged = false;
  world.machine(far).intercept({.on_send = [&](Port, const Frame& frame) {
    if (std::holds_alternative<Ping>(frame) && !std::exchange(has_pinged, true)) {
      world.clock().after(1us, [this] { world.machine(far).set_paused(true); });
    }
    return true;
  }});
  publish_for(50ms);
  world.run_for(GetParam());
  world.machine(far).set_paused(false);

  Duration longest{};
  for (int round = 0; round < 200; ++round) {
    publish_for(5ms);
    longest = std::max(longest, at(far).round_trip());
  }
  EXPECT_GT(longest, kUsualRoundTrip);  // or the pause has missed the pings
  EXPECT_LT(longest, kUsualRoundTrip + 1ms);
  EXPECT_THAT(nodes_with_longer_timeouts(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, RoundTripAcrossAPause, testing::Values(300ms, 20s));

TEST_F(RoundTrip, CostsAnIdleLinkOnePingASecond) {
  publish_for(200ms);
  world.run_for(2s);
  world.network().reset_counts();
  world.run_for(30s);
  EXPECT_EQ(world.network().sent<Ping>(), 30 * 6 * world.shape().nodes());
}

TEST_F(RoundTrip, AFloodOfPingsGetsOneAnswerInEachStepAndGoesNoFurther) {
  world.run_for(3s);
  const uint64_t pings = world.network().sent<Ping>();
  const uint64_t pongs = world.network().sent<Pong>();
  for (int burst = 0; burst < 50; ++burst) {
    for (uint32_t number = 0; number < 100; ++number) {
      world.machine(far).inject(Port(0), Ping{number, UINT32_MAX, UINT32_MAX});
    }
    world.run_for(10ms);
  }
  EXPECT_THAT(nodes_with_longer_timeouts(), IsEmpty());
  world.run_for(500ms);  // That makes a whole second, in which each idle link is pinged once.
  const uint64_t idle_pings = 6 * world.shape().nodes();
  EXPECT_EQ(world.network().sent<Pong>() - pongs, 50u + idle_pings);
  EXPECT_EQ(world.network().sent<Ping>() - pings, 50u * 100 + idle_pings);
}

class RoundTripOfRestingNodes : public RoundTripWorld {
 protected:
  static constexpr Duration kRest = 3ms;
  // Without jitter, two nodes whose turns happened to coincide would just miss each other's pings
  // for the whole run, and the outcome would depend on the draw of their phases.
  RoundTripOfRestingNodes() : RoundTripWorld({.pace = kRest, .pace_jitter = kRest / 10}) {}
};

// A ping waits for a turn at each end, which is about one rest in all.
TEST_F(RoundTripOfRestingNodes, IsAboutOneRest) {
  publish_for(2s);
  for (NodeId node : world.nodes()) {
    EXPECT_GE(at(node).round_trip(), kRest * 9 / 10) << node.value;
    EXPECT_LT(at(node).round_trip() * 3 / 5, kRest) << node.value;
  }
}

// Each hop takes up to 8 ms, as when many nodes share a core. Nothing is faulty.
class JitteryNetwork : public ScriptedWorld {
 protected:
  static constexpr Source kQuietSource{42};

  JitteryNetwork()
      : ScriptedWorld({.shape = *Shape::parse("4x4x4"),
                       .controllers = {kController, NodeId(kQuietSource.value)},
                       .network = {.delay = 500us, .jitter = 8ms}}) {}

  void SetUp() override {
    ScriptedWorld::SetUp();
    publish(400);
  }
};

TEST_F(JitteryNetwork, CausesNoPulls) {
  world.network().reset_counts();
  publish(400, kPullableBytes);
  EXPECT_EQ(world.network().sent<Pull>(), 0u);
}

// A busy source's timers learn its waits by themselves. A quiet source's have none to learn from.
// Its spares may still be open from the start, before any ping, so this counts the requests.
TEST_F(JitteryNetwork, OpensNoSparesForAQuietSource) {
  const Index last = world.ledger().last_entry(kQuietSource)->index();
  size_t requests = 0;
  for (NodeId node : world.nodes()) {
    world.machine(node).intercept({.on_send = [&](Port, const Frame& frame) {
      const Window* window = std::get_if<Window>(&frame);
      requests += window && window->source == kQuietSource && window->overdue > last;
      return true;
    }});
  }
  for (int message = 0; message < 3; ++message) {
    world.publish(kQuietSource);
    publish(100);
  }
  EXPECT_EQ(requests, 0u);
  EXPECT_TRUE(world.settle(kCatchUpBound));
}

}  // namespace
}  // namespace toruscast::lab
