// A node that may be more than about a second behind does not say `ready`, and every other one
// does.
#include "tests/sim/scripted_world.h"
#include "tests/sim/solo.h"

namespace toruscast::lab::staleness_test {
namespace {

using testing::IsEmpty;

constexpr Duration kPublishEvery = 40ms;
constexpr size_t kMessageBytes = 4000;  // which makes about 30 KB a second on each link

class StalenessWorld : public ScriptedWorld {
 protected:
  explicit StalenessWorld(std::string_view shape, MachineOptions machine = {})
      : ScriptedWorld(
            {.shape = *Shape::parse(shape), .controllers = {kController}, .machine = machine}) {}

  // Publishes all the while, and looks at every node after each message.
  void run(Duration length) {
    for (const Time end = world.clock().now() + length; world.clock().now() < end;) {
      published_.push_back(world.publish(kSource, kMessageBytes));
      world.run_for(kPublishEvery);
      committed_.try_emplace(controller().delivered(kSource), world.clock().now());
      settled_.try_emplace(world.ledger().quorum_audit().settled(kSource), world.clock().now());
      for (NodeId node : world.nodes()) look_at(world.machine(node));
    }
  }

  void look_at(Machine& machine) {
    if (!machine.running()) return;
    const auto lacked = committed_.upper_bound(machine.delivered(kSource));
    const Duration behind = lacked == committed_.end() ? 0s : world.clock().now() - lacked->second;
    most_behind_ms = std::max<int64_t>(most_behind_ms, behind / 1ms);
    if (machine.status().state == State::kReady) {
      most_behind_while_ready_ms = std::max<int64_t>(most_behind_while_ready_ms, behind / 1ms);
      most_behind_acknowledged_while_ready_ =
          std::max(most_behind_acknowledged_while_ready_, behind_acknowledged(machine));
      const auto missed = settled_.lower_bound(machine.store().durable_next(kSource));
      if (missed != settled_.end()) {
        most_behind_settled_while_ready_ms = std::max<int64_t>(
            most_behind_settled_while_ready_ms, (world.clock().now() - missed->second) / 1ms);
      }
    } else {
      ever_unready.insert(machine.id().value);
    }
  }

  // How long ago the first message that the node lacks was acknowledged. SetUp() has used seq 1.
  Duration behind_acknowledged(const Machine& machine) {
    const size_t lacked = std::max<size_t>(machine.delivered(kSource).value, 1) - 1;
    if (lacked >= published_.size()) return 0s;
    const Time now = world.clock().now();
    return now - world.ledger().acknowledged_at(published_[lacked]).value_or(now);
  }

  // Calls `slow` for each link that leads into the region from outside it.
  void for_links_into(const std::function<bool(NodeId)>& inside,
                      const std::function<void(NodeId, Port)>& slow) {
    for (NodeId node : world.nodes()) {
      for (Port port : world.ports()) {
        if (!inside(node) && inside(world.shape().neighbour(node, port))) slow(node, port);
      }
    }
  }

  void cap_links_into(const std::function<bool(NodeId)>& inside, uint64_t bytes_per_s) {
    for_links_into(
        inside, [&](NodeId from, Port port) { world.network().set_rate(from, port, bytes_per_s); });
  }

  // The liar names this head, if one is given, and never admits that it is second-hand.
  void lie(NodeId node, std::optional<Index> head, bool answers_pings) {
    Machine& liar = world.machine(node);
    liar.intercept({.on_send = [=, &liar](Port port, const Frame& frame) {
      if (std::holds_alternative<Pong>(frame)) return answers_pings;
      if (!std::holds_alternative<RangeAdvert>(frame)) return true;
      RangeAdvert claim = std::get<RangeAdvert>(frame);
      claim.head = head.value_or(claim.head);
      claim.is_second_hand = false;
      liar.inject(port, claim);
      return false;
    }});
  }

  // What has not yet been settled shows only once the sentinels' late news of it has come. The
  // nearest three of them are themselves a few slow hops from the controller.
  void expect_it_to_be_noticed_for_good(int64_t bound_ms = 2000) {
    most_behind_while_ready_ms = 0;
    run(3s);
    EXPECT_LT(most_behind_while_ready_ms, bound_ms);
  }

  void TearDown() override {
    // This holds in every test, and from its first moment.
    EXPECT_LE(most_behind_acknowledged_while_ready_ / 1ms, 2000);
    RecordProperty("most_behind_acknowledged_while_ready_ms",
                   static_cast<int>(most_behind_acknowledged_while_ready_ / 1ms));
    RecordProperty("most_behind_settled_while_ready_ms",
                   static_cast<int>(most_behind_settled_while_ready_ms));
    RecordProperty("most_behind_while_ready_ms", static_cast<int>(most_behind_while_ready_ms));
    world.repair();
    EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), {kSource});
    ScriptedWorld::TearDown();
  }

  int64_t most_behind_ms = 0;
  int64_t most_behind_while_ready_ms = 0;
  int64_t most_behind_settled_while_ready_ms = 0;
  std::set<uint32_t> ever_unready;

 private:
  std::vector<MessageId> published_;
  Duration most_behind_acknowledged_while_ready_{};
  std::map<Seq, Time> committed_;
  std::map<Index, Time> settled_;
};

class Staleness : public StalenessWorld {
 protected:
  Staleness() : StalenessWorld("4x4x4") {}
  static constexpr NodeId kFar{42};
};

TEST_F(Staleness, ANodeWithSlowCablesIsNotReadyAndNoOtherIsAffected) {
  cap_links_into([](NodeId node) { return node == kFar; }, 10'000);
  run(6s);
  EXPECT_GT(most_behind_ms, 3000);
  EXPECT_LT(most_behind_while_ready_ms, 1300);
  EXPECT_EQ(ever_unready, std::set{kFar.value});
  EXPECT_THAT(world.machine(kFar).status().reason, testing::HasSubstr("slow links"));
}

TEST_F(Staleness, TwoLiarsOnQuickCablesCannotReassureASlowNode) {
  cap_links_into([](NodeId node) { return node == kFar; }, 10'000);
  for (const Port port : {Port(0), Port(3)}) {
    const NodeId liar = world.shape().neighbour(kFar, port);
    world.network().set_rate(liar, world.shape().opposite(port), 0);
    lie(liar, Index(1), /*answers_pings=*/true);
  }
  run(6s);
  EXPECT_GT(most_behind_ms, 3000);
  EXPECT_LT(most_behind_while_ready_ms, 1300);
}

TEST_F(Staleness, TwoLiarsCannotKeepAHealthyNodeFromBeingReady) {
  for (const Index head : {Index(1), Index(1'000'000)}) {
    for (const bool answers_pings : {true, false}) {
      for (const NodeId liar : {NodeId(1), NodeId(4)}) {
        lie(liar, head, answers_pings);
      }
      run(1500ms);
    }
  }
  EXPECT_THAT(ever_unready, IsEmpty());
}

TEST_F(Staleness, NeighboursThatOnceSwallowedPingsCountAgainWhenTheyAnswer) {
  for (const NodeId neighbour : world.neighbours(kFar)) {
    lie(neighbour, std::nullopt, /*answers_pings=*/false);
  }
  run(1500ms);
  EXPECT_NE(world.machine(kFar).status().state, State::kReady);
  // TearDown() ends the lies without resetting a link, and expects every node to be ready.
}

TEST_F(Staleness, AControllerThatAnswersNoPingsOrStopsLeavesTheOthersReady) {
  lie(kController, std::nullopt, /*answers_pings=*/false);
  run(2s);
  EXPECT_THAT(ever_unready, IsEmpty());
  controller().set_paused(true);
  run(2s);
  EXPECT_EQ(ever_unready, std::set{kController.value});
}

// Every entry needs the tree of the slow neighbour, since two others are silent.
TEST_F(Staleness, AStreamThatCrawlsLeavesTheOthersReadyAndItsControllerNamesTheCause) {
  const std::vector bad{NodeId(1), NodeId(4), NodeId(16)};
  world.machine(bad[0]).set_paused(true);
  world.machine(bad[1]).set_paused(true);
  run(3s);
  EXPECT_FALSE(controller().status().crawls);
  world.network().set_receive_rate(bad[2], 40'000);
  run(10s);
  EXPECT_GT(most_behind_ms, 3000);
  for (const NodeId node : {kController, bad[0], bad[1], bad[2]}) ever_unready.erase(node.value);
  EXPECT_THAT(ever_unready, IsEmpty());
  EXPECT_TRUE(controller().status().crawls);
  EXPECT_THAT(controller().status().slow_neighbours, testing::UnorderedElementsAreArray(bad));
}

TEST_F(Staleness, SoDoesOneThatStopsBesideASilentNeighbourOrTwoOtherNodes) {
  const auto unready_without = [&](const std::vector<NodeId>& silent) {
    for (NodeId node : world.nodes())
      world.machine(node).set_paused(node == kController || std::ranges::count(silent, node) > 0);
    world.run_for(4s);
    return nodes_where([&](Machine& machine) {
      return std::ranges::count(silent, machine.id()) == 0 &&
             machine.status().state != State::kReady;
    });
  };
  EXPECT_THAT(unready_without({NodeId(1)}), IsEmpty());
  EXPECT_THAT(unready_without({NodeId(41), NodeId(43)}), IsEmpty());
}

TEST_F(Staleness, ANodeWhoseDiskHangsIsNotReadyThoughItDecidesEveryEntry) {
  world.machine(kFar).set_extra_sync_time(1min);
  run(2s);
  EXPECT_GT(most_behind_ms, 1500);
  EXPECT_LT(most_behind_while_ready_ms, 1300);
  EXPECT_EQ(ever_unready, std::set{kFar.value});
  EXPECT_EQ(world.machine(kFar).status().sources[0].state, State::kCatchingUp);
}

TEST_F(Staleness, NorIsItReadyWhenItsDiskHasFinishedOnlyTheFirstOfItsWrites) {
  world.machine(kFar).set_extra_sync_time(3s);
  run(5s);
  EXPECT_GT(most_behind_ms, 4000);
  EXPECT_LT(most_behind_while_ready_ms, 1300);
}

// The sentinels' last statements are older than the message.
TEST_F(Staleness, ANodeOnAnOldDiskIsNotReadyWithoutWhatAllHadJustBeforeItsStart) {
  Machine& node = world.machine(kFar);
  const SimDisk::Snapshot backup = node.disk().snapshot();
  publish(1);
  ASSERT_TRUE(world.run_until([&] { return nodes_not_at(Seq(2)).empty(); }, kDeliveryBound));
  node.kill();
  node.damage_disk().restore(backup);
  node.intercept({.on_receive = [](Port, const Frame& frame) {
    return !std::holds_alternative<Copy>(frame) && !std::holds_alternative<RangeAdvert>(frame);
  }});
  node.start();
  for (int look = 0; look < 100; ++look) {
    world.run_for(10ms);
    ASSERT_TRUE(node.delivered(kSource) == Seq(2) || node.status().state != State::kReady) << look;
  }
  node.kill();  // the swallowed copies are gone
}

TEST_F(Staleness, ANodeThatWakesBehindSilentCablesIsNeverReady) {
  world.machine(kFar).set_paused(true);
  for_links_into([](NodeId node) { return node == kFar; },
                 [&](NodeId from, Port port) { world.network().set_extra_delay(from, port, 1h); });
  run(5s);
  world.machine(kFar).set_paused(false);
  most_behind_while_ready_ms = 0;
  run(3s);
  EXPECT_EQ(most_behind_while_ready_ms, 0);
}

// Their links to each other answer at once, but all that they have heard is old.
TEST_F(Staleness, NodesThatWakeTogetherBehindSilentCablesDoNotReassureEachOther) {
  const auto is_in_plane = [](NodeId node) { return node.value / 16 == 2; };
  const auto set_paused = [&](bool paused) {
    for (NodeId node : world.nodes()) world.machine(node).set_paused(paused && is_in_plane(node));
  };
  set_paused(true);
  for_links_into(is_in_plane,
                 [&](NodeId from, Port port) { world.network().set_extra_delay(from, port, 1h); });
  run(5s);
  set_paused(false);
  run(3s);
  EXPECT_LT(most_behind_while_ready_ms, 2000);
}

// The links between the two sides are silent, and the liars are on the far one.
class PartitionedWorld : public StalenessWorld {
 protected:
  using StalenessWorld::StalenessWorld;

  void run_beside(const std::vector<uint32_t>& liars, const std::function<bool(NodeId)>& is_near) {
    for (const uint32_t liar : liars) lie(NodeId(liar), Index(1), /*answers_pings=*/true);
    const auto silence = [&](NodeId from, Port port) {
      world.network().set_extra_delay(from, port, 1h);
    };
    for_links_into(is_near, silence);
    for_links_into(std::not_fn(is_near), silence);
    run(6s);
    EXPECT_GT(most_behind_ms, 5000);
  }
};

// The parameter is the shape. One plane is cut off, with as many liars in it as the budget allows,
// and two more.
struct StalenessBehindAPartition : PartitionedWorld, testing::WithParamInterface<const char*> {
  StalenessBehindAPartition() : PartitionedWorld(GetParam()) {}

  bool is_in_plane(NodeId node, uint32_t x) const {
    return node.value % world.shape().side(0) == x;
  }
  std::vector<uint32_t> liars() {
    std::vector<uint32_t> found = nodes_where([&](Machine& m) { return is_in_plane(m.id(), 1); });
    found.resize(world.shape().max_fault_budget() + 2);
    return found;
  }
};

TEST_P(StalenessBehindAPartition, LiarsKeepNobodyReady) {
  run_beside(liars(), [&](NodeId node) { return !is_in_plane(node, 1); });
  EXPECT_GT(controller().quorum().settled_seq(kSource), Seq(100));
  EXPECT_LE(most_behind_while_ready_ms, 2000);
}

// The far side is a quorum, so it stays ready. The controller goes on with a majority of its
// neighbours, but nothing that it sends passes for settled, and it says that it is not ready.
TEST_P(StalenessBehindAPartition, NothingSettlesThatAReadyNodeLacks) {
  run_beside(liars(), [&](NodeId node) { return is_in_plane(node, 0); });
  EXPECT_EQ(most_behind_settled_while_ready_ms, 0);
  EXPECT_LE(controller().quorum().settled_seq(kSource), Seq(1));
  EXPECT_NE(controller().status().state, State::kReady);
}

INSTANTIATE_TEST_SUITE_P(Shapes, StalenessBehindAPartition,
                         testing::Values("3x3x2", "4x4x4", "3x3x3x2", "3x3x3x3"),
                         [](const auto& info) { return std::string(info.param); });

// Node 13 of an idle cluster, whose first neighbours may fall silent.
class StalenessWhileIdle : public testing::Test {
 protected:
  StalenessWhileIdle() {
    node.answers_pings = false;
    for (Port port; port.value < 6; ++port) {
      node.reconnect(port);
      node.hear(port, RangeAdvert{Solo::kSource, Index(1)});
    }
  }

  State state_after(Duration time, size_t silent_links) {
    for (int step = 0; step < time / 10ms; ++step) {
      node.turn(10ms);
      for (Port port; port.value < 6; ++port) {
        for (const Bytes& bytes : std::exchange(node.outbox[port.value], {})) {
          ++frames_sent;
          if (!is_frame<Ping>(bytes) || port.value < silent_links) continue;
          node.hear(port, Pong{std::get<Ping>(*decode_frame(bytes)).number});
        }
      }
    }
    return node.node->status(node.now).state;
  }

  Solo node{Solo::settings_of(NodeId(13))};
  size_t frames_sent = 0;
};

TEST_F(StalenessWhileIdle, CostsOnePingASecondAndIsNoticedOnceThreeLinksAreSilent) {
  EXPECT_EQ(state_after(1500ms, 0), State::kReady);
  frames_sent = 0;
  EXPECT_EQ(state_after(15s, 0), State::kReady);
  EXPECT_EQ(frames_sent, 6 * 15u);
  EXPECT_EQ(state_after(3s, 2), State::kReady);
  EXPECT_EQ(state_after(2s, 3), State::kCatchingUp);
}

TEST_F(StalenessWhileIdle, IsNoticedOnLinksThatHaveNoRoomForAPing) {
  EXPECT_EQ(state_after(1500ms, 0), State::kReady);
  node.full = 0b111;
  EXPECT_EQ(state_after(2s, 0), State::kCatchingUp);
  node.full.reset();
  EXPECT_EQ(state_after(1s, 0), State::kReady);
}

TEST_F(StalenessWhileIdle, AfterASuspensionLastsUntilTheLinksHaveAnswered) {
  EXPECT_EQ(state_after(1500ms, 0), State::kReady);
  node.node->note_suspension(1h);
  EXPECT_EQ(state_after(0s, 3), State::kCatchingUp);
  for (int step = 0; step < 100; ++step) ASSERT_EQ(state_after(10ms, 3), State::kCatchingUp);
  EXPECT_EQ(state_after(3s, 0), State::kReady);
}

// It is 16 nodes long, so that news has far to go.
class StalenessOnALongTorus : public StalenessWorld {
 protected:
  StalenessOnALongTorus() : StalenessWorld("16x3x3") {}

  void delay_the_long_axis(Duration delay) {
    for (NodeId node : world.nodes()) {
      if (node == kController) continue;
      for (const Port port : {Port(0), Port(1)}) world.network().set_extra_delay(node, port, delay);
    }
  }

  static bool is_beyond_the_cut(NodeId node) {
    return node.value % 16 >= 3 && node.value % 16 <= 13;
  }
};

TEST_F(StalenessOnALongTorus, NodesWithQuickCablesBehindASlowCutAreNotReady) {
  cap_links_into(is_beyond_the_cut, 10'000);
  run(7s);
  EXPECT_GT(most_behind_ms, 3000);
  EXPECT_LT(most_behind_settled_while_ready_ms, 2000);
  expect_it_to_be_noticed_for_good();
  EXPECT_NE(controller().status().state, State::kReady);
}

// The links are idle, and the nodes at the cut know that they lag. Those behind them must learn it.
TEST_F(StalenessOnALongTorus, NodesWhoseParentsAreBehindAreNotReady) {
  for (NodeId node : world.nodes()) {
    if (node.value % 16 != 3 && node.value % 16 != 13) continue;
    world.machine(node).intercept({.on_receive = [](Port, const Frame& frame) {
      return !std::holds_alternative<Copy>(frame);
    }});
  }
  run(4s);
  EXPECT_GT(most_behind_ms, 3000);
  EXPECT_LT(most_behind_while_ready_ms, 2000);
  for (NodeId node : world.nodes()) world.machine(node).kill();  // the swallowed copies are gone
}

TEST_F(StalenessOnALongTorus, SmallDelaysOnEveryLinkAddUp) {
  run(200ms);
  delay_the_long_axis(400ms);
  run(4s);
  EXPECT_GT(most_behind_ms, 2500);
  EXPECT_LT(most_behind_while_ready_ms, 2000);
}

TEST_F(StalenessOnALongTorus, SmallDelaysThatBeganWhileIdleAddUpOnceTrafficHasArrived) {
  world.run_for(2s);
  delay_the_long_axis(400ms);
  run(4s);
  most_behind_settled_while_ready_ms = 0;
  run(2s);
  EXPECT_GT(most_behind_ms, 2500);
  EXPECT_LT(most_behind_settled_while_ready_ms, 1000);
  expect_it_to_be_noticed_for_good();
}

// The parameters are the delay of each link, and how long it lasts before the first message.
class StalenessAfterALull : public StalenessOnALongTorus,
                            public testing::WithParamInterface<std::tuple<Duration, Duration>> {};

TEST_P(StalenessAfterALull, LeavesNoNodeReadyThatLacksWhatIsSettled) {
  const auto [delay, lull] = GetParam();
  world.run_for(2s);
  delay_the_long_axis(delay);
  world.run_for(lull);
  run(7s);
  EXPECT_GT(most_behind_ms, 6 * delay / 1ms);
  EXPECT_LT(most_behind_settled_while_ready_ms, lull >= 1s ? 1000 : 2000);
  expect_it_to_be_noticed_for_good(delay <= 200ms ? 2500 : 2000);
}

INSTANTIATE_TEST_SUITE_P(, StalenessAfterALull,
                         testing::Combine(testing::Values(200ms, 400ms, 900ms),
                                          testing::Values(0s, 1s)));

// Paths are longer than at 16x16x16, and each hop takes several times as long as at peak.
class StalenessOnBusyNodes : public StalenessWorld {
 protected:
  StalenessOnBusyNodes() : StalenessWorld("40x3x3", {.pace = 16ms}) {}
};

TEST_F(StalenessOnBusyNodes, NoneEverStopsBeingReady) {
  run(3s);
  EXPECT_GT(most_behind_ms, 100);
  EXPECT_THAT(ever_unready, IsEmpty());
}

}  // namespace
}  // namespace toruscast::lab::staleness_test
