// A message that has been acknowledged, and that the controller's neighbours cannot finish, passes
// for settled nowhere. It keeps no other node from being ready, some node tells of it, and it is
// delivered once they can.
#include "tests/sim/scripted_world.h"

namespace toruscast::lab {
namespace {

using testing::IsEmpty;

class Acknowledged : public ScriptedWorld {
 protected:
  explicit Acknowledged(const char* shape = "4x4x4") : ScriptedWorld(shape) {
    world.ask_for_early_answers();
  }

  // Of each frame of these kinds, the machine sends nothing.
  template <class... Kinds>
  void withhold(Machine& machine) {
    machine.intercept({.on_send = [](Port, const Frame& frame) {
      return !(std::holds_alternative<Kinds>(frame) || ...);
    }});
  }

  // The second message goes to the first `holders` acceptors, and no tree carries it.
  void publish_to(uint8_t holders, bool others_hear_pings = false) {
    controller().intercept({.on_send = [=](Port port, const Frame& frame) {
      return port.value < holders || (others_hear_pings && std::holds_alternative<Ping>(frame));
    }});
    for (uint8_t port = 0; port < holders; ++port) withhold<Copy, Detour>(acceptor(port));
    publish(1);
    world.run_for(20ms);
    ASSERT_EQ(world.ledger().acknowledgements(), holders >= 4 ? 2u : 1u);
    ASSERT_THAT(nodes_not_at(Seq(1)), IsEmpty());
  }

  // Afterwards the controller and the acceptors on these ports stay down.
  void cut_the_power(const std::vector<uint8_t>& down) {
    for (NodeId node : world.nodes()) world.machine(node).lose_power();
    for (NodeId node : world.nodes()) world.machine(node).intercept({});
    for (NodeId node : world.nodes()) {
      const std::optional<Port> port = world.shape().port_to(kController, node);
      if (node != kController && !(port && std::ranges::count(down, port->value) > 0))
        world.machine(node).start();
    }
  }

  // The neighbours finish the second message after all. No node is ready without it once a quorum
  // has it.
  void expect_it_to_be_finished() {
    const auto has_it = [](Machine& machine) { return machine.delivered(kSource) == Seq(2); };
    const auto is_settled = [](Machine& machine) {
      return machine.quorum().settled_seq(kSource) == Seq(2);
    };
    ASSERT_TRUE(world.run_until([&] { return !nodes_where(is_settled).empty(); }, 5s));
    EXPECT_THAT(nodes_where([&](Machine& node) { return is_ready(node) && !has_it(node); }),
                IsEmpty());
  }

  // For the next 6 s the second message is not settled. By their end the stream is named as
  // stalled, and every node that is no neighbour of the controller is ready.
  void expect_a_stall_that_stops_nothing_else() {
    for (int look = 0; look < 120; ++look) {
      world.run_for(50ms);
      for (NodeId node : world.nodes()) {
        Machine& machine = world.machine(node);
        if (machine.running()) {
          ASSERT_LT(machine.quorum().settled_seq(kSource), Seq(2)) << "n" << node.value;
        }
      }
    }
    EXPECT_TRUE(std::ranges::any_of(world.nodes(), [&](NodeId node) {
      Machine& machine = world.machine(node);
      return machine.running() && !machine.status().sources[0].stall.empty();
    }));
    EXPECT_THAT(nodes_where([&](Machine& machine) {
                  return !world.shape().port_to(kController, machine.id()) &&
                         machine.status().state != State::kReady;
                }),
                IsEmpty());
  }

  static bool is_ready(Machine& machine) {
    return machine.status().sources[0].state == State::kReady;
  }

  void TearDown() override {
    world.repair();
    EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), {kSource});
    ScriptedWorld::TearDown();
  }
};

// Each neighbour decides an entry every 200 ms, so none is ever stuck, and all keep in step.
TEST_F(Acknowledged, ABurstThatTheNeighboursDecideSlowlyShowsAsLagAndItsControllerSaysSo) {
  constexpr int kBurst = 50;
  Index allowed = controller().store().next(kSource);
  for (NodeId node : world.neighbours(kController)) {
    world.machine(node).intercept({.on_send = [&allowed](Port, const Frame& frame) {
      const Copy* copy = std::get_if<Copy>(&frame);
      return !copy || copy->index < allowed;
    }});
  }
  const Index first = allowed;
  publish(kBurst);
  ASSERT_EQ(world.ledger().acknowledgements(), kBurst + 1u);
  for (Index index = first; index < first + 20; ++index) {
    allowed = index + 1;
    const EntryPtr entry = acceptor(0).store().find_staged(kSource, index)->entry;
    for (NodeId node : world.neighbours(kController)) {
      for (Port port : world.ports()) world.machine(node).inject_copy(port, *entry);
    }
    world.run_for(200ms);
    ASSERT_THAT(nodes_where([&](Machine& m) { return m.store().next(kSource) != allowed; }),
                IsEmpty());
  }
  EXPECT_THAT(nodes_where(std::not_fn(is_ready)), IsEmpty());
  EXPECT_THAT(nodes_where([](Machine& m) { return m.status().sources[0].lag_entries == 0; }),
              IsEmpty());
  EXPECT_TRUE(controller().status().crawls);
  for (NodeId node : world.neighbours(kController)) {
    world.machine(node).intercept({});
    world.machine(node).kill();
  }
}

// Two of the four holders lie: they name a false floor, promise only once the controller has leapt
// to it, and help with nothing. So the other two neighbours need the entries in its hole.
TEST_F(Acknowledged, AControllerThatHasLeaptOverThemStillHasThemDelivered) {
  publish_to(4);
  publish(4);
  ASSERT_EQ(world.ledger().acknowledgements(), 6u);
  const Index last = controller().store().next(kSource) - 1;
  controller().kill();
  controller().damage_disk().wipe();
  controller().intercept({});
  for (uint8_t port : {0, 1}) {
    withhold<Detour>(acceptor(port));
    for (Port link : world.ports()) world.network().reset(acceptor(port).id(), link);
  }
  for (uint8_t port : {2, 3}) {
    acceptor(port).intercept({.on_send = [this, port, last](Port to, const Frame& frame) {
      if (std::holds_alternative<RangeAdvert>(frame))
        acceptor(port).inject(to, RangeAdvert{kSource, last, last});
      return std::holds_alternative<Ping>(frame) || std::holds_alternative<Pong>(frame) ||
             std::holds_alternative<Noted>(frame) || std::holds_alternative<Window>(frame) ||
             (controller().running() && controller().store().next(kSource) >= last &&
              (std::holds_alternative<Promise>(frame) || std::holds_alternative<Rechecked>(frame)));
    }});
  }
  controller().start();
  ASSERT_TRUE(world.run_until([&] { return controller().store().next(kSource) == last; }, 10s));
  for (uint8_t port : {2, 3}) world.network().reset(kController, Port(port));
  EXPECT_TRUE(world.run_until([&] { return acceptor(4).delivered(kSource) == Seq(6); }, 10s))
      << controller().status().headline();
  for (uint8_t port : {2, 3}) acceptor(port).kill();
}

TEST_F(Acknowledged, TwoOfItsFourHoldersLeaveItUnsettledAfterAPowerCut) {
  publish_to(4);
  cut_the_power(/*down=*/{1, 2});
  expect_a_stall_that_stops_nothing_else();
}

TEST_F(Acknowledged, ItIsFinishedByTwoBesideTwoThatComeBackOnOldDisks) {
  const std::array backups{acceptor(1).disk().snapshot(), acceptor(2).disk().snapshot()};
  publish_to(4);
  cut_the_power(/*down=*/{1, 2});
  for (uint8_t port : {1, 2}) {
    acceptor(port).damage_disk().restore(backups[port - 1]);
    acceptor(port).start();
  }
  expect_it_to_be_finished();
}

// All six catch up, so no disk is in doubt. Four then hold the entry without knowing that it is
// committed, since the statements and the votes are slow to come.
TEST_F(Acknowledged, SoDoThoseWhoHaveOnlyTakenItOver) {
  const std::array backups{acceptor(1).disk().snapshot(), acceptor(2).disk().snapshot()};
  publish_to(4);
  cut_the_power(/*down=*/{1, 2});
  for (Port port : world.ports()) {
    acceptor(port.value).intercept({.on_send = [](Port, const Frame& frame) {
      const auto* detour = std::get_if<Detour>(&frame);
      return !std::holds_alternative<Copy>(frame) &&
             !(detour && is_frame<Certificate>(detour->frame));
    }});
  }
  for (uint8_t port : {1, 2}) {
    acceptor(port).damage_disk().restore(backups[port - 1]);
    acceptor(port).start();
  }
  expect_a_stall_that_stops_nothing_else();
  EXPECT_THAT(nodes_where([](Machine& node) { return node.status().sources[0].abstains; }),
              IsEmpty());
  EXPECT_THAT(nodes_not_at(Seq(1)), IsEmpty());
}

// Those that are up see just what they would if only two had ever had it.
TEST_F(Acknowledged, ItIsFinishedByTwoBesideOneThatIsDownAndOneOnAnOldDisk) {
  const SimDisk::Snapshot backup = acceptor(1).disk().snapshot();
  publish_to(4);
  cut_the_power(/*down=*/{1, 2});
  acceptor(1).damage_disk().restore(backup);
  acceptor(1).start();
  expect_it_to_be_finished();
}

// No disk that is up has the entry. But none of those four can catch up, so none knows the end.
TEST_F(Acknowledged, SoDoTwoOnOldDisksBesideTwoThatAreDown) {
  const std::array backups{acceptor(1).disk().snapshot(), acceptor(2).disk().snapshot()};
  publish_to(4);
  cut_the_power(/*down=*/{0, 1, 2, 3});
  for (uint8_t port : {1, 2}) {
    acceptor(port).damage_disk().restore(backups[port - 1]);
    acceptor(port).start();
  }
  expect_a_stall_that_stops_nothing_else();
}

TEST_F(Acknowledged, SoDoTwoOnOldDisksThatHaveALeaderAndCannotCatchUp) {
  const std::array backups{acceptor(1).disk().snapshot(), acceptor(2).disk().snapshot()};
  publish_to(4);
  for (uint8_t port : {0, 1, 2, 3, 4, 5}) acceptor(port).lose_power();
  withhold<Accept>(controller());
  for (uint8_t port : {1, 2}) acceptor(port).damage_disk().restore(backups[port - 1]);
  for (uint8_t port : {1, 2, 4, 5}) acceptor(port).start();
  world.run_for(3s);
  expect_a_stall_that_stops_nothing_else();
  controller().intercept({});
  for (uint8_t port : {1, 2}) acceptor(port).kill();
}

// They have the entry again, but not the certificate on which they had said that it is committed.
TEST_F(Acknowledged, SoDoTwoOnOldDisksThatHaveCaughtUpThroughALeader) {
  const std::array backups{acceptor(1).disk().snapshot(), acceptor(2).disk().snapshot()};
  publish_to(4);
  controller().intercept({.on_send = [](Port port, const Frame& frame) {
    return !std::holds_alternative<Certificate>(frame) &&
           (port.value < 4 || !std::holds_alternative<Accept>(frame));
  }});
  for (uint8_t port : {1, 2}) {
    acceptor(port).lose_power();
    acceptor(port).damage_disk().restore(backups[port - 1]);
  }
  for (uint8_t port : {0, 1, 2, 3}) {
    acceptor(port).intercept({.on_send = [](Port, const Frame& frame) {
      const Detour* detour = std::get_if<Detour>(&frame);
      return detour ? is_frame<Poll>(detour->frame) : !std::holds_alternative<Copy>(frame);
    }});
  }
  for (uint8_t port : {1, 2}) acceptor(port).start();
  world.run_for(3s);
  for (uint8_t port : {0, 3}) acceptor(port).lose_power();
  world.run_for(3s);
  expect_a_stall_that_stops_nothing_else();
  controller().intercept({});
  for (uint8_t port : {1, 2}) acceptor(port).kill();
}

// The controller has found the entry again, but its own log ends before it.
TEST_F(Acknowledged, SoDoTwoOnEmptyDisksWhoseLeaderHasLostItsDiskToo) {
  publish_to(4);
  for (Machine* machine : {&controller(), &acceptor(1), &acceptor(2)}) {
    machine->lose_power();
    machine->damage_disk().wipe();
  }
  withhold<Accept>(controller());
  for (uint8_t port : {0, 3}) withhold<Copy>(acceptor(port));
  for (uint8_t port : {1, 2, 4, 5}) {
    acceptor(port).intercept({.on_receive = [](Port, const Frame& frame) {
      const Detour* detour = std::get_if<Detour>(&frame);
      return !detour || is_frame<Poll>(detour->frame);
    }});
  }
  for (Machine* machine : {&controller(), &acceptor(1), &acceptor(2)}) machine->start();
  world.run_for(4s);
  expect_a_stall_that_stops_nothing_else();
  controller().intercept({});
  for (uint8_t port = 0; port < 6; ++port) acceptor(port).kill();
}

TEST_F(Acknowledged, ItIsFinishedByThreeBesideOneThatDeniesIt) {
  publish_to(4);
  cut_the_power(/*down=*/{});
  for (uint8_t port : {0, 1, 2}) withhold<Detour>(acceptor(port));
  Machine& liar = acceptor(3);
  liar.intercept({.on_send = [&liar](Port port, const Frame& frame) {
    if (std::holds_alternative<RangeAdvert>(frame)) liar.inject(port, RangeAdvert{kSource});
    return !std::holds_alternative<RangeAdvert>(frame) && !std::holds_alternative<Detour>(frame);
  }});
  expect_it_to_be_finished();
}

// Two trees are too few to show a head, so only those two know of it.
TEST_F(Acknowledged, SoDoTwoThatKeepRunningAndCannotTellTheOthers) {
  publish_to(4);
  for (Machine* machine : {&controller(), &acceptor(1), &acceptor(2)}) machine->lose_power();
  world.run_for(4s);
  expect_a_stall_that_stops_nothing_else();
  for (uint8_t port : {0, 3}) acceptor(port).kill();
}

TEST_F(Acknowledged, SoDoTwoWhoseControllerIsUpAndReachesNoOthers) {
  publish_to(4);
  for (uint8_t port : {4, 5}) world.network().set_cut(kController, Port(port), true);
  for (uint8_t port : {1, 2}) acceptor(port).lose_power();
  world.run_for(4s);
  expect_a_stall_that_stops_nothing_else();
  controller().intercept({});
  for (uint8_t port : {0, 3}) acceptor(port).kill();
}

TEST_F(Acknowledged, SoDoTwoWhoseControllerHasRestartedAndCannotRecover) {
  publish_to(4);
  for (Machine* machine : {&controller(), &acceptor(1), &acceptor(2)}) machine->lose_power();
  controller().intercept({});
  controller().start();
  world.run_for(3s);
  expect_a_stall_that_stops_nothing_else();
  for (uint8_t port : {0, 3}) acceptor(port).kill();
}

TEST_F(Acknowledged, SoDoTwoWhoseControllerIsPaused) {
  publish_to(4);
  controller().set_paused(true);
  for (uint8_t port : {1, 2}) acceptor(port).lose_power();
  world.run_for(3s);
  expect_a_stall_that_stops_nothing_else();
  controller().intercept({});
  for (uint8_t port : {0, 3}) acceptor(port).kill();
}

// As when their disks hang.
TEST_F(Acknowledged, SoDoTwoBesideTwoThatAnswerTheControllerAndStageNothing) {
  publish_to(4, /*others_hear_pings=*/true);
  for (uint8_t port : {1, 2}) acceptor(port).lose_power();
  world.run_for(3s);
  expect_a_stall_that_stops_nothing_else();
  controller().intercept({});
  for (uint8_t port : {0, 3}) acceptor(port).kill();
}

// The controller reaches all four holders, but no other node hears from two of them.
TEST_F(Acknowledged, SoDoTwoBesideTwoThatReachOnlyTheController) {
  publish_to(4, /*others_hear_pings=*/true);
  for (uint8_t holder : {1, 2}) {
    const NodeId node = world.shape().neighbour(kController, Port(holder));
    for (Port port : world.ports()) {
      world.network().set_cut(node, port, world.shape().neighbour(node, port) != kController);
    }
  }
  world.run_for(3s);
  expect_a_stall_that_stops_nothing_else();
  controller().intercept({});
  for (uint8_t port : {0, 1, 2, 3}) acceptor(port).kill();
}

// They have decided it on the last copies of a block that has since been cut off.
TEST_F(Acknowledged, AnEntryOnAFewSentinelsThatCannotPassItOnLeavesAllReady) {
  publish_to(4);
  const EntryPtr entry = acceptor(0).store().staged(kSource).front().entry;
  std::vector<NodeId> holders;
  for (const Sentinel& sentinel : controller().settings().sentinels) {
    const NodeId node = sentinel.node;
    if (holders.size() == 3 || node == kController || world.shape().port_to(kController, node))
      continue;
    holders.push_back(node);
    withhold<Copy, Pulled>(world.machine(node));
    for (NodeId parent : world.neighbours(node))
      world.machine(parent).inject_copy(*world.shape().port_to(parent, node), *entry);
  }
  controller().lose_power();
  world.run_for(5s);
  for (NodeId node : holders) ASSERT_EQ(world.machine(node).delivered(kSource), Seq(2));
  ASSERT_EQ(nodes_not_at(Seq(1)).size(), holders.size());
  EXPECT_THAT(nodes_where(std::not_fn(is_ready)), IsEmpty());

  for (NodeId node : holders) world.machine(node).kill();
  world.machine(NodeId(42)).kill();
  world.machine(NodeId(42)).start();
  world.run_for(3s);
  EXPECT_THAT(nodes_where([](Machine& node) {
                const auto links = std::ranges::count(node.status().ports, true, &PortStatus::up);
                return links >= 4 && !is_ready(node);
              }),
              IsEmpty());
  controller().intercept({});
  for (uint8_t port : {0, 1, 2, 3}) acceptor(port).kill();
}

// Two of the four that vouched never learn that it is committed. If the other two died and the slow
// disks lost power, four trees would deny it.
TEST_F(Acknowledged, NoMessageIsOnTheWordOfNeighboursThatHaveNotSyncedIt) {
  controller().intercept({.on_send = [](Port port, const Frame& frame) {
    return (port != Port(2) && port != Port(3)) || !std::holds_alternative<Certificate>(frame);
  }});
  for (uint8_t port : {0, 1, 4, 5}) withhold<Copy, Detour>(acceptor(port));
  for (uint8_t port : {4, 5}) acceptor(port).set_extra_sync_time(500ms);
  publish(1);  // a sync for the entry and one for its commit each take from 500 to 1,000 ms
  world.run_for(990ms);
  EXPECT_EQ(world.ledger().acknowledgements(), 1u);
  world.run_for(1010ms);
  EXPECT_EQ(world.ledger().acknowledgements(), 2u);
  for (uint8_t port : {0, 1, 2, 3, 4, 5}) acceptor(port).kill();
}

TEST_F(Acknowledged, AControllerThatDiesInMidSendLeavesAllReady) {
  publish_to(3);
  controller().lose_power();
  for (int look = 0; look < 100; ++look) {
    world.run_for(50ms);
    ASSERT_THAT(nodes_where(std::not_fn(is_ready)), IsEmpty());
  }
}

TEST_F(Acknowledged, AnEntryOnOneDiskLeavesAllReadyAfterAPowerCut) {
  publish_to(1);
  cut_the_power(/*down=*/{});
  world.run_for(3s);
  EXPECT_THAT(nodes_where(std::not_fn(is_ready)), IsEmpty());
}

// The shape, and the ports of the neighbours that stay down with the controller.
using Outage = std::pair<const char*, std::vector<uint8_t>>;

class PowerCutWithoutTheController : public Acknowledged,
                                     public testing::WithParamInterface<Outage> {
 protected:
  PowerCutWithoutTheController() : Acknowledged(GetParam().first) {}
};

TEST_P(PowerCutWithoutTheController, EndsWithAllReadyIfItsNeighboursCanCatchUp) {
  cut_the_power(GetParam().second);
  world.run_for(5s);
  EXPECT_THAT(nodes_where(std::not_fn(is_ready)), IsEmpty());
  EXPECT_THAT(nodes_where([](Machine& node) { return node.status().sources[0].abstains; }),
              IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Shapes, PowerCutWithoutTheController,
                         testing::Values(Outage{"4x4x4", {0}}, Outage{"3x3x3", {3}},
                                         Outage{"3x3x2", {}}, Outage{"3x3", {}}, Outage{"4x4", {0}},
                                         Outage{"3x2", {}}, Outage{"2x2x2", {}}),
                         [](const auto& info) { return std::string(info.param.first); });

}  // namespace
}  // namespace toruscast::lab
