// An honest controller that dies, and comes back beside fewer neighbours or not at all.
#include <gtest/gtest-spi.h>

#include "tests/sim/scripted_world.h"
#include "wire/forced_jump.h"

namespace toruscast::lab {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// On 5x5x5 the acceptors on +x, +y and +z are the only way into a corner of six nodes.
class DeadController : public ScriptedWorld {
 protected:
  DeadController() : ScriptedWorld("5x5x5") {}

  // What the controller sends next does not reach +y and +z, and does not get from +x to the
  // corner.
  void delay_the_corner() {
    for (Port port : {Port(2), Port(4)}) {
      world.network().set_extra_delay(kController, port, 1h);
      world.network().set_extra_delay(acceptor(0).id(), port, 1h);
    }
  }
};

TEST_F(DeadController, AnAcknowledgedMessageReachesEveryNodeThoughAnAcceptorDiesToo) {
  delay_the_corner();
  publish(1);
  ASSERT_EQ(world.ledger().acknowledgements(), 2u);
  controller().lose_power();
  acceptor(0).lose_power();
  world.run_for(kCatchUpBound);
  EXPECT_THAT(nodes_not_at(Seq(2)), IsEmpty());
}

TEST_F(DeadController, SoDoesABacklogOfSeveralWindows) {
  world.ask_for_early_answers();
  delay_the_corner();
  publish(3 * kWindowEntries);
  ASSERT_EQ(world.ledger().acknowledgements(), 3 * kWindowEntries + 1);
  controller().lose_power();
  acceptor(0).lose_power();
  world.run_for(kCatchUpBound);
  EXPECT_THAT(nodes_not_at(Seq(3 * kWindowEntries + 1)), IsEmpty());
}

TEST_F(DeadController, AnAcknowledgedMessageOutlastsAPowerCutOfEveryNode) {
  world.ask_for_early_answers();
  for (Port port : {Port(2), Port(4)}) world.network().set_cut(kController, port, true);
  for (NodeId node : world.nodes()) {
    if (node != kController && !world.shape().port_to(kController, node)) {
      world.machine(node).lose_power();
    }
  }
  publish(3);
  ASSERT_EQ(world.ledger().acknowledgements(), 4u);
  for (NodeId node : world.nodes()) world.machine(node).lose_power();
  for (NodeId node : world.nodes()) {
    if (node != kController) world.machine(node).start();
  }
  world.run_for(kCatchUpBound);
  EXPECT_THAT(nodes_not_at(Seq(4)), IsEmpty());
}

// Two acceptors that hold a message cannot tell whether the two that are down acknowledged it.
class HiddenMessage : public ScriptedWorld {
 protected:
  HiddenMessage() : ScriptedWorld("4x4x4") { world.ask_for_early_answers(); }

  // Only the first `holders` acceptors get it, and no other node, before the power goes.
  void publish_and_cut_the_power(uint8_t holders) {
    for (uint8_t port = holders; port < 6; ++port) {
      world.network().set_cut(kController, Port(port), true);
    }
    for (NodeId node : world.nodes()) {
      if (node != kController && !world.shape().port_to(kController, node)) {
        world.machine(node).lose_power();
      }
    }
    publish(1);
    for (NodeId node : world.nodes()) world.machine(node).lose_power();
  }

  void start_all_but(std::set<NodeId> down) {
    for (NodeId node : world.nodes()) {
      if (!down.contains(node)) world.machine(node).start();
    }
  }

  bool is_settled_anywhere() {
    return world.ledger().quorum_audit().settled(kSource) >= hidden_index;
  }

  void SetUp() override {
    ScriptedWorld::SetUp();
    hidden_index = controller().store().next(kSource);
  }

  Index hidden_index;

  std::vector<uint32_t> nodes_ready_at(Seq seq) {
    return nodes_where([&](Machine& machine) {
      return machine.status().state == State::kReady && machine.delivered(kSource) == seq;
    });
  }
};

TEST_F(HiddenMessage, IsNotSettledWhileNodesAreReadyWithoutIt) {
  publish_and_cut_the_power(4);
  ASSERT_EQ(world.ledger().acknowledgements(), 2u);
  start_all_but({kController, acceptor(0).id(), acceptor(2).id()});
  for (int looks = 0; looks < 100; ++looks, world.run_for(50ms)) {
    if (looks == 50) controller().start();  // but it cannot recover
    ASSERT_FALSE(is_settled_anywhere()) << looks;
  }
  EXPECT_GE(nodes_ready_at(Seq(1)).size(), world.shape().nodes() - 7);
  EXPECT_NE(acceptor(1).status().sources[0].stall, "");
  world.repair();
  EXPECT_TRUE(world.settle(kCatchUpBound));
}

// The copies of the two acceptors that die never leave them.
TEST_F(HiddenMessage, IsSoonToldOfByItsHoldersAndLeavesAllReady) {
  for (uint8_t port : {4, 5}) world.network().set_extra_delay(kController, Port(port), 1h);
  for (uint8_t dying : {0, 2}) {
    acceptor(dying).intercept({.on_send = [](Port, const Frame& frame) {
      return !std::holds_alternative<Copy>(frame) && !std::holds_alternative<Detour>(frame);
    }});
  }
  for (uint8_t port : {1, 3}) {
    acceptor(port).intercept({.on_send = [](Port, const Frame& frame) {
      return !std::holds_alternative<Detour>(frame);
    }});
  }
  publish(1);
  ASSERT_EQ(world.ledger().acknowledgements(), 2u);
  for (Machine* dying : {&controller(), &acceptor(0), &acceptor(2)}) dying->lose_power();
  world.run_for(3s);
  EXPECT_FALSE(is_settled_anywhere());
  EXPECT_EQ(nodes_ready_at(Seq(1)).size(), world.shape().nodes() - 3);
  for (uint8_t holder : {1, 3}) EXPECT_NE(acceptor(holder).status().sources[0].stall, "");
}

// The acceptor that is down may have it too, and another may have come back on an old disk.
TEST_F(HiddenMessage, WaitsForTheControllerIfOnlyTwoHaveIt) {
  prevent_termination();
  publish_and_cut_the_power(2);
  start_all_but({kController, acceptor(5).id()});
  world.run_for(kCatchUpBound);
  EXPECT_FALSE(is_settled_anywhere());
  EXPECT_EQ(nodes_ready_at(Seq(1)).size(), world.shape().nodes() - 2);
  for (Port port : world.ports()) world.network().set_cut(kController, port, false);
  controller().start();
  world.run_for(kCatchUpBound);
  EXPECT_EQ(nodes_ready_at(Seq(2)).size(), world.shape().nodes() - 2);
}

// To an acceptor this looks just like the first test: its controller is gone, and three trees
// agree.
TEST_F(DeadController, ThreeLiarsWithItsKeyStillGetNoForgeryDelivered) {
  const EntryPtr last = controller().store().newest(kSource);
  controller().lose_power();
  const EntryPtr forgery = world.sign(kSource, last, last->header().incarnation, "forged");
  for (uint8_t liar : {0, 1, 3}) {
    acceptor(liar).intercept({});
    for (Port port : world.ports()) acceptor(liar).inject_copy(port, *forgery);
  }
  world.run_for(kCatchUpBound);
  EXPECT_THAT(nodes_not_at(Seq(1)), IsEmpty());
}

class DeadControllerWithThreeLinks : public ScriptedWorld {
 protected:
  DeadControllerWithThreeLinks() : ScriptedWorld("6x2") {}
};

// The two acceptors that have the entry face each other, and have no detour between them.
TEST_F(DeadControllerWithThreeLinks, AnAcknowledgedMessageOutlastsAPowerCutOfEveryNode) {
  world.ask_for_early_answers();
  world.network().set_cut(kController, Port(2), true);
  for (NodeId node : world.nodes()) {
    if (node != kController && !world.shape().port_to(kController, node)) {
      world.machine(node).lose_power();
    }
  }
  publish(1);
  ASSERT_EQ(world.ledger().acknowledgements(), 2u);
  for (NodeId node : world.nodes()) world.machine(node).lose_power();
  for (NodeId node : world.nodes()) {
    if (node != kController) world.machine(node).start();
  }
  world.run_for(kCatchUpBound);
  EXPECT_THAT(nodes_not_at(Seq(2)), IsEmpty());
}

class RestartedController : public ScriptedWorld {
 protected:
  RestartedController() : ScriptedWorld("3x3x3") {}

  void restart() {
    controller().lose_power();
    controller().start();
    world.run_for(kCatchUpBound);
  }
};

TEST_F(RestartedController, GoesOnBesideOneDeadAndOneReimagedNeighbour) {
  controller().lose_power();
  acceptor(0).lose_power();
  acceptor(0).damage_disk().wipe();
  acceptor(0).start();
  acceptor(1).lose_power();
  world.run_for(2s);
  restart();
  publish(2);
  EXPECT_THAT(nodes_not_at(Seq(3)), IsEmpty());
}

TEST_F(RestartedController, WaitsBesideOneDeadAndTwoReimagedNeighbours) {
  controller().lose_power();
  for (uint8_t port : {0, 1, 2}) acceptor(port).lose_power();
  for (uint8_t port : {0, 1}) {
    acceptor(port).damage_disk().wipe();
    acceptor(port).start();
  }
  restart();
  EXPECT_EQ(controller().status().state, State::kRecovering);
  EXPECT_FALSE(controller().force_recovery());
}

TEST_F(RestartedController, GoesOnBesideTwoDeadNeighboursOnlyWhenItIsToldTo) {
  for (uint8_t port : {0, 1}) acceptor(port).lose_power();
  publish(1);
  EXPECT_FALSE(controller().force_recovery());
  restart();
  EXPECT_EQ(controller().status().state, State::kRecovering);
  EXPECT_THAT(controller().status().reason, HasSubstr("force-recovery"));

  ASSERT_TRUE(controller().force_recovery());
  world.run_for(1s);
  publish(2);
  EXPECT_THAT(nodes_not_at(Seq(4) + forced_jump(controller().settings().nonce)), IsEmpty());

  restart();  // the consent was for one start
  EXPECT_EQ(controller().status().state, State::kRecovering);
}

TEST_F(RestartedController, SaysThatItRunsTwiceOnlyWhileMoreNeighboursSaySoThanMayLie) {
  const auto refuse = [&](Port port) {
    world.network().set_cut(kController, port, true);
    world.network().reset(kController, port);
    world.run_for(100ms);
    static_cast<LinkListener&>(controller()).link_held_by_twin(port);
  };
  refuse(Port(0));
  refuse(Port(2));
  EXPECT_EQ(controller().status().state, State::kReady);
  refuse(Port(4));
  EXPECT_EQ(controller().status().state, State::kForked);
  world.network().set_cut(kController, Port(4), false);
  publish(1);
  EXPECT_TRUE(
      world.run_until([&] { return world.ledger().acknowledgements() == 2; }, kCatchUpBound));
}

// So it is for a second copy beside neighbours that run 0.2.0, which let it keep their links.
TEST_F(RestartedController, BelievesOneNeighbourThatItRunsTwiceOnlyWithTooFewLinksToCommit) {
  const auto cut_and_refuse = [&](Port port) {
    world.network().set_cut(kController, port, true);
    world.network().reset(kController, port);
    world.run_for(4s);
    static_cast<LinkListener&>(controller()).link_held_by_twin(port);
  };
  cut_and_refuse(Port(0));
  cut_and_refuse(Port(2));
  EXPECT_EQ(controller().status().state, State::kReady);
  cut_and_refuse(Port(4));
  EXPECT_EQ(controller().status().state, State::kForked);
  world.run_for(4s);
  EXPECT_NE(controller().status().state, State::kForked);
}

class LocksOfDeadStarts : public RestartedController {
 protected:
  // Each start reaches one acceptor with an entry, and the next start does not hear from that one.
  void leave_two_locks(const std::function<void()>& hide_first_holder) {
    for (uint8_t holder : {0, 1}) {
      for (Port port : world.ports()) {
        world.network().ration_stages(kController, port, port.value == holder ? 1 : 0);
      }
      holder == 0 ? void(world.publish(kSource, 64, false)) : controller().start();
      world.run_for(1s);
      controller().lose_power();
      for (Port port : world.ports())
        world.network().ration_stages(kController, port, std::nullopt);
      if (holder == 0) hide_first_holder();
    }
    ASSERT_EQ(acceptor(1).store().staged(kSource).size(), 1u);
  }

  // The third start adopts the second's chain. It needs the first holder, since one acceptor is
  // dead and another answers and then says nothing more.
  void start_beside_two_faults() {
    ASSERT_EQ(acceptor(0).store().staged(kSource).size(), 1u);
    acceptor(0).intercept({.on_receive = [this](Port, const Frame& frame) {
      was_released |= std::holds_alternative<Release>(frame);
      return true;
    }});
    acceptor(5).lose_power();
    acceptor(4).intercept({.on_send = [](Port, const Frame& frame) {
      return !std::holds_alternative<Accepted>(frame) && !std::holds_alternative<Detour>(frame);
    }});
    restart();
    publish(1);
  }

  bool was_released = false;
};

TEST_F(LocksOfDeadStarts, AreReleasedAtAnAcceptorThatWasCutOff) {
  leave_two_locks([&] { world.network().set_cut(kController, Port(0), true); });
  world.network().set_cut(kController, Port(0), false);
  start_beside_two_faults();
  EXPECT_TRUE(was_released);
  EXPECT_EQ(world.ledger().acknowledgements(), 2u);
}

TEST_F(LocksOfDeadStarts, AreReleasedAtAnAcceptorThatHasRestartedAndCaughtUp) {
  leave_two_locks([&] { acceptor(0).lose_power(); });
  acceptor(0).start();
  ASSERT_TRUE(world.run_until([&] { return !acceptor(0).status().sources[0].abstains; }, 1s));
  start_beside_two_faults();
  EXPECT_TRUE(was_released);
  EXPECT_EQ(world.ledger().acknowledgements(), 2u);
}

using KnownIssueOfARestartBesideTwoFaults = LocksOfDeadStarts;

// See journal/bugs/restart-beside-two-faults.md.
TEST_F(KnownIssueOfARestartBesideTwoFaults, TheStreamWaitsUntilOneOfThemEnds) {
  leave_two_locks([&] { acceptor(0).lose_power(); });
  acceptor(0).start();
  start_beside_two_faults();
  const bool goes_on = world.ledger().acknowledgements() == 2;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(goes_on), "goes_on");
  EXPECT_TRUE(acceptor(0).status().sources[0].abstains);

  acceptor(5).start();
  EXPECT_TRUE(
      world.run_until([&] { return world.ledger().acknowledgements() == 2; }, kCatchUpBound));
}

// The controller dies in the middle of a restart, when only a few acceptors have had its Prepare.
// Then the power fails. See journal/bugs/promise-that-few-have.md.
class PromiseThatFewHave : public ScriptedWorld {
 protected:
  using ScriptedWorld::ScriptedWorld;

  void start_with_promises_of(uint8_t holders) {
    controller().intercept({.on_send = [=](Port port, const Frame& frame) {
      return port.value < holders || !std::holds_alternative<Prepare>(frame);
    }});
    controller().start();
    world.run_for(50ms);
  }

  void cut_power_after_promises_of(uint8_t holders) {
    controller().lose_power();
    start_with_promises_of(holders);
    cut_power_and_start_all_but_the_controller();
  }

  void expect_the_controller_to_go_on() {
    controller().start();
    publish(1);
    EXPECT_TRUE(world.settle(kCatchUpBound));
    EXPECT_THAT(nodes_not_at(Seq(2)), IsEmpty());
  }

  void cut_power_and_start_all_but_the_controller() {
    for (NodeId node : world.nodes()) world.machine(node).lose_power();
    controller().intercept({});
    for (NodeId node : world.nodes()) {
      if (node != kController) world.machine(node).start();
    }
    world.run_for(kCatchUpBound);
  }

  bool all_are_ready() {
    return nodes_where([](Machine& node) { return node.status().state != State::kReady; }).empty();
  }
  bool all_are_ready_and_vote() {
    return all_are_ready() &&
           nodes_where([](Machine& node) { return node.status().sources[0].abstains; }).empty();
  }
};

class PromiseThatFewOfSixHave : public PromiseThatFewHave {
 protected:
  PromiseThatFewOfSixHave() : PromiseThatFewHave("3x3x3") {}
};

TEST_F(PromiseThatFewOfSixHave, IsLeftOutIfOneHasIt) {
  cut_power_after_promises_of(1);
  EXPECT_TRUE(all_are_ready_and_vote());
}

TEST_F(PromiseThatFewOfSixHave, IsInheritedIfThreeHaveIt) {
  cut_power_after_promises_of(3);
  EXPECT_TRUE(all_are_ready_and_vote());
}

TEST_F(PromiseThatFewOfSixHave, IsInheritedFromTwoByThoseWhoNotedItsBid) {
  cut_power_after_promises_of(2);
  EXPECT_TRUE(all_are_ready_and_vote());
  expect_the_controller_to_go_on();
}

// Two of the four that noted the bid are the holders.
TEST_F(PromiseThatFewOfSixHave, ThenReachesThoseWhoMissedTheBid) {
  for (uint8_t port : {4, 5}) acceptor(port).lose_power();
  cut_power_after_promises_of(2);
  EXPECT_TRUE(all_are_ready_and_vote());
  expect_the_controller_to_go_on();
}

TEST_F(PromiseThatFewOfSixHave, DoesSoEvenIfThoseWhoNotedItKeepRunning) {
  for (uint8_t port : {4, 5}) acceptor(port).lose_power();
  controller().lose_power();
  start_with_promises_of(2);
  controller().lose_power();
  controller().intercept({});
  for (uint8_t port : {4, 5}) acceptor(port).start();
  world.run_for(kCatchUpBound);
  EXPECT_TRUE(all_are_ready_and_vote());
  expect_the_controller_to_go_on();
}

TEST_F(PromiseThatFewOfSixHave, IsInheritedFromOneBesideADeadNeighbour) {
  cut_power_after_promises_of(1);
  for (Port port : world.ports()) acceptor(port.value).lose_power();
  for (uint8_t port = 0; port < 5; ++port) acceptor(port).start();
  world.run_for(kCatchUpBound);
  EXPECT_TRUE(all_are_ready_and_vote());
  acceptor(5).start();
  expect_the_controller_to_go_on();
}

TEST_F(PromiseThatFewOfSixHave, IsInheritedFromOneByTwoThatAreReimagedTogether) {
  cut_power_after_promises_of(1);
  for (uint8_t port : {4, 5}) {
    acceptor(port).lose_power();
    acceptor(port).damage_disk().wipe();
  }
  for (uint8_t port : {4, 5}) acceptor(port).start();
  world.run_for(kCatchUpBound);
  EXPECT_TRUE(all_are_ready_and_vote());
  expect_the_controller_to_go_on();
}

TEST_F(PromiseThatFewOfSixHave, IsNotInheritedFromOneUnlessItsBidWasNoted) {
  const Incarnation promised = acceptor(0).store().acceptor_state(kSource).promised;
  world.network().reset(kController, Port(0));
  controller().intercept({.on_send = [](Port, const Frame&) { return false; }});
  world.run_for(50ms);
  controller().inject(Port(0), Lead{promised + 1});
  world.run_for(50ms);
  ASSERT_GT(acceptor(0).store().acceptor_state(kSource).promised, promised);
  for (Machine* machine : {&controller(), &acceptor(4), &acceptor(5)}) machine->lose_power();
  acceptor(4).start();
  world.run_for(kCatchUpBound);
  EXPECT_EQ(acceptor(4).store().acceptor_state(kSource).promised, promised);
}

// The controller and its first three neighbours have lost their disks. Those hear of each promise
// from the other three before they get its Prepare. See journal/bugs/inherited-promise-refused.md.
class OvertakenPrepare : public ScriptedWorld {
 protected:
  OvertakenPrepare() : ScriptedWorld("3x3x3") {}

  void SetUp() override {
    ScriptedWorld::SetUp();
    const auto wiped = {&controller(), &acceptor(0), &acceptor(1), &acceptor(2)};
    for (Machine* machine : wiped) {
      machine->lose_power();
      machine->damage_disk().wipe();
    }
    controller().intercept({.on_send = [this](Port port, const Frame& frame) {
      if (port >= Port(3) || !std::holds_alternative<Prepare>(frame)) return true;
      held.emplace_back(port, std::get<Prepare>(frame));
      return false;
    }});
    for (Machine* machine : wiped) machine->start();
  }

  Incarnation promised(uint8_t port) {
    return acceptor(port).store().acceptor_state(kSource).promised;
  }

  std::vector<std::pair<Port, Prepare>> held;
};

TEST_F(OvertakenPrepare, IsGrantedAllTheSame) {
  for (int i = 0; i < 50; ++i) {
    const auto due = std::exchange(held, {});
    world.run_for(200ms);
    for (const auto& [port, prepare] : due) controller().inject(port, prepare);
  }
  EXPECT_THAT(controller().status().reason,
              testing::HasSubstr("6 have answered, of which 3 lost theirs. Seed 1"));
}

TEST_F(OvertakenPrepare, APromiseWhoseNoteIsLateIsNotCountedAsThatOfASoundDisk) {
  controller().intercept({});
  acceptor(0).intercept(
      {.on_send = [](Port, const Frame& frame) { return !std::holds_alternative<Noted>(frame); }});
  for (int i = 0; i < 100; ++i) {
    world.run_for(20ms);
    ASSERT_THAT(controller().status().reason,
                testing::Not(testing::HasSubstr("6 have answered, of which 2 lost theirs")));
  }
}

TEST_F(OvertakenPrepare, IsNotWaitedForLong) {
  world.run_for(2s);
  ASSERT_FALSE(held.empty());
  for (uint8_t port : {0, 1, 2}) EXPECT_EQ(promised(port), held.back().second.incarnation);
}

class PromiseThatOneOfFiveHas : public PromiseThatFewHave {
 protected:
  PromiseThatOneOfFiveHas() : PromiseThatFewHave("2x3x4") {}
};

TEST_F(PromiseThatOneOfFiveHas, IsInheritedByThoseWhoNotedItsBid) {
  cut_power_after_promises_of(1);
  EXPECT_TRUE(all_are_ready_and_vote());
  expect_the_controller_to_go_on();
}

// Only a compromised controller asks for one. To the others it looks like the word of liars. The
// parameter is the shape, and the number of acceptors that make the promise.
class KnownIssueOfAPromiseWithoutABid
    : public PromiseThatFewHave,
      public testing::WithParamInterface<std::pair<const char*, uint8_t>> {
 protected:
  KnownIssueOfAPromiseWithoutABid() : PromiseThatFewHave(GetParam().first) {}
};

TEST_P(KnownIssueOfAPromiseWithoutABid, TheOthersAbstainUntilTheyAreForced) {
  const uint8_t holders = GetParam().second;
  const Incarnation promised = acceptor(0).store().acceptor_state(kSource).promised;
  for (Port port; port.value < holders; ++port) world.network().reset(kController, port);
  controller().intercept({.on_send = [](Port, const Frame&) { return false; }});
  world.run_for(50ms);
  for (Port port; port.value < holders; ++port) controller().inject(port, Lead{promised + 1});
  world.run_for(50ms);
  cut_power_and_start_all_but_the_controller();
  EXPECT_TRUE(all_are_ready());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(all_are_ready_and_vote()), "all_are_ready_and_vote");
  EXPECT_THAT(nodes_not_at(Seq(1)), IsEmpty());
  for (uint8_t port = holders; port < world.shape().links(); ++port)
    EXPECT_TRUE(acceptor(port).force_recovery());
  world.run_for(kCatchUpBound);
  EXPECT_TRUE(all_are_ready_and_vote());
}

INSTANTIATE_TEST_SUITE_P(Shapes, KnownIssueOfAPromiseWithoutABid,
                         testing::Values(std::pair("3x3x3", 2), std::pair("2x3x4", 1)));

// Only the first acceptor has the controller's last entry, and misses its restart. The power fails
// when only the second has the closing entry, and the disks of the last three have been slow since
// their promises.
class RivalLocksAndSlowDisks : public ScriptedWorld {
 protected:
  RivalLocksAndSlowDisks() : ScriptedWorld("3x3x3") {}

  void SetUp() override {
    ScriptedWorld::SetUp();
    const auto propose_only_to = [this](Port holder) {
      controller().intercept({.on_send = [holder](Port port, const Frame& frame) {
        return port == holder || !std::holds_alternative<Accept>(frame);
      }});
    };
    propose_only_to(Port(0));
    world.publish(kSource, 64, /*with_publish_id=*/false);
    world.run_for(10ms);
    controller().lose_power();
    world.network().set_cut(kController, Port(0), true);
    for (uint8_t port : {3, 4, 5}) {
      acceptor(port).intercept({.on_send = [this, port](Port, const Frame& frame) {
        const auto* promise = std::get_if<Promise>(&frame);
        if (promise && promise->granted) acceptor(port).set_extra_sync_time(1s);
        return true;
      }});
    }
    propose_only_to(Port(1));
    controller().start();
    for (int looks = 0; acceptor(1).store().staged(kSource).empty(); ++looks) {
      ASSERT_LT(looks, 2000);
      world.run_for(10ms);
    }
    world.run_for(10ms);

    controller().lose_power();
    controller().intercept({});
    world.network().set_cut(kController, Port(0), false);
    for (Port port : world.ports()) {
      acceptor(port.value).lose_power();
      acceptor(port.value).set_extra_sync_time({});
      acceptor(port.value).intercept({});
    }
  }
};

TEST_F(RivalLocksAndSlowDisks, TheControllerRestartsBesideADeadNeighbour) {
  for (uint8_t port = 0; port < 5; ++port) acceptor(port).start();
  controller().start();
  world.run_for(kCatchUpBound);
  EXPECT_EQ(controller().status().reason, "");
}

// Only the first acceptor has the controller's last entry, and misses its restart. It is back when
// the closing entry goes out, but by then one neighbour is dead and another has been reimaged.
// See journal/bugs/lock-beside-a-reimaged-neighbour.md.
class KnownIssueOfALockBesideAReimagedNeighbour : public ScriptedWorld {
 protected:
  KnownIssueOfALockBesideAReimagedNeighbour() : ScriptedWorld("3x3x3") {}

  void SetUp() override {
    ScriptedWorld::SetUp();
    controller().intercept({.on_send = [](Port port, const Frame& frame) {
      return port == Port(0) || !std::holds_alternative<Accept>(frame);
    }});
    world.publish(kSource, 64, /*with_publish_id=*/false);
    world.run_for(10ms);
    controller().lose_power();
    world.network().set_cut(kController, Port(0), true);
    controller().intercept({.on_send = [this](Port, const Frame& frame) {
      has_proposed |= std::holds_alternative<Accept>(frame);
      return !std::holds_alternative<Accept>(frame);
    }});
    controller().start();
    ASSERT_TRUE(world.run_until([&] { return has_proposed; }, kCatchUpBound));

    acceptor(5).lose_power();
    acceptor(2).lose_power();
    acceptor(2).damage_disk().wipe();
    controller().intercept({});
    for (Port port : world.ports()) world.network().reset(kController, port);
    world.network().set_cut(kController, Port(0), false);
    acceptor(2).start();
    publish(1);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(goes_on()), "goes_on");
    ASSERT_THAT(controller().status().reason, testing::HasSubstr("are locked"));
  }

  bool goes_on() {
    return world.run_until([&] { return world.ledger().acknowledgements() == 2; }, kCatchUpBound);
  }

  bool has_proposed = false;
};

TEST_F(KnownIssueOfALockBesideAReimagedNeighbour, ARestartWaitsUntilTheDeadOneIsBack) {
  acceptor(5).start();
  EXPECT_TRUE(goes_on());
}

TEST_F(KnownIssueOfALockBesideAReimagedNeighbour, OrUntilTheReimagedOneIsForced) {
  EXPECT_TRUE(acceptor(2).force_recovery());
  EXPECT_TRUE(goes_on());
}

// See journal/bugs/lost-lock-spreads.md.
class KnownIssueOfALostLock : public ScriptedWorld {
 protected:
  KnownIssueOfALostLock() : ScriptedWorld("3x3x3") {}

  // The controller starts, and dies when only this acceptor has its closing entry.
  void leave_a_closing_entry_at(uint8_t holder) {
    controller().lose_power();
    controller().intercept({.on_send = [holder](Port port, const Frame& frame) {
      return port.value == holder || !std::holds_alternative<Accept>(frame);
    }});
    controller().start();
    ASSERT_TRUE(world.run_until([&] { return !acceptor(holder).store().staged(kSource).empty(); },
                                kCatchUpBound));
    world.run_for(10ms);
    controller().lose_power();
    controller().intercept({});
  }
};

TEST_F(KnownIssueOfALostLock, ARestartWaitsForTheOperatorOnceOthersHaveTakenItOver) {
  leave_a_closing_entry_at(0);
  acceptor(0).lose_power();
  leave_a_closing_entry_at(5);
  acceptor(0).start();
  world.run_for(3s);
  acceptor(5).lose_power();
  for (uint8_t port : {1, 2}) {
    acceptor(port).lose_power();
    acceptor(port).damage_disk().wipe();
    acceptor(port).start();
    world.run_for(3s);
  }
  acceptor(5).start();
  world.run_for(3s);
  controller().start();
  publish(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(world.settle(4 * kCatchUpBound)), "settle");
  ASSERT_THAT(controller().status().reason, testing::HasSubstr("are locked"));

  Machine& locked = world.machine(controller().status().locked_neighbours.at(0));
  locked.lose_power();
  locked.damage_disk().restore(world.machine(NodeId(13)).disk().snapshot());
  locked.start();
  world.run_for(3s);
  for (Port port : world.ports()) acceptor(port.value).force_recovery();
  EXPECT_TRUE(world.settle(4 * kCatchUpBound)) << controller().status().reason;
}

// Three acceptors can neither certify the entries again nor outvote the others, so the controller
// has to propose them once more.
TEST_F(RestartedController, ProposesAgainWhatItHasTrimmedAndOnlyThreeAcceptorsHold) {
  world.ask_for_early_answers();
  controller().set_log_limits({.segment_bytes = 16 * KiB, .retain_bytes = 48 * KiB});
  restart();
  for (Port port : {Port(2), Port(4)}) world.network().set_cut(kController, port, true);
  for (NodeId node : world.nodes()) {
    if (node != kController && !world.shape().port_to(kController, node)) {
      world.machine(node).lose_power();
    }
  }
  const Index first = controller().store().next(kSource);
  publish(12, 8 * KiB);
  ASSERT_EQ(world.ledger().acknowledgements(), 13u);
  ASSERT_GT(controller().store().floor(kSource), first + 1);

  for (NodeId node : world.nodes()) world.machine(node).lose_power();
  acceptor(0).damage_disk().wipe();
  world.repair();
  EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), world.sources());
  EXPECT_THAT(nodes_not_at(Seq(13)), IsEmpty());
}

// It holds them whole, for each controller beside it, while its lanes are full too.
TEST_F(RestartedController, ProposesLittleToAnAcceptorThatHasFallenBehind) {
  size_t proposed_bytes = 0;
  acceptor(0).intercept({.on_receive = [&](Port, const Frame& frame) {
    if (const auto* accept = std::get_if<Accept>(&frame)) proposed_bytes += accept->entry.size();
    return false;
  }});
  publish(100, 32 * KiB);
  EXPECT_GT(proposed_bytes, 0u);
  EXPECT_LT(proposed_bytes, MiB);
  acceptor(0).intercept({});
}

// The others answer from the allowance that also feeds the controller with the other sources.
TEST_F(RestartedController, FetchesWhatItHasTrimmedOnlyOnceHoweverOftenALiarAsks) {
  controller().set_log_limits({.segment_bytes = 16 * KiB, .retain_bytes = 48 * KiB});
  restart();
  publish(12, 8 * KiB);
  world.run_for(1s);

  size_t fetched = 0;
  acceptor(2).intercept({.on_send = [&](Port, const Frame& frame) {
    fetched += std::holds_alternative<Fetched>(frame);
    return true;
  }});
  acceptor(0).intercept({.on_send = [](Port, const Frame&) { return false; }});
  for (int round = 0; round < 10; ++round) {
    for (bool cut : {true, false}) {
      world.network().set_cut(kController, Port(0), cut);
      world.run_for(1s);
    }
    acceptor(0).inject(world.shape().opposite(Port(0)), Progress{});
    world.run_for(1s);
  }
  EXPECT_GT(fetched, 0u);
  EXPECT_LT(fetched, controller().store().floor(kSource).value);
  acceptor(2).intercept({});
}

// This is past the budget. The acceptors' trees are slow, so they answer before they have caught
// up.
// It and all its neighbours start from one backup, while the rest is paused.
class RestoredRack : public RestartedController {
 protected:
  void SetUp() override {
    RestartedController::SetUp();
    std::vector<NodeId> rack = world.neighbours(kController);
    rack.push_back(kController);
    std::map<NodeId, SimDisk::Snapshot> backups;
    for (NodeId node : rack) backups[node] = world.machine(node).disk().snapshot();
    publish(3);

    for (NodeId node : rack) world.machine(node).lose_power();
    for (NodeId node : world.nodes()) {
      const bool restored = backups.contains(node);
      if (restored) world.machine(node).damage_disk().restore(backups[node]);
      restored ? world.machine(node).start() : world.machine(node).set_paused(true);
    }
    world.run_for(2 * kFreshFor);
    publish(1);
  }
};

TEST_F(RestoredRack, WaitsForTheRestAndCatchesUp) {
  world.run_for(1s);
  EXPECT_EQ(world.ledger().acknowledgements(), 4u);
  world.repair();
  EXPECT_TRUE(world.settle(kCatchUpBound));
  EXPECT_THAT(nodes_not_at(Seq(5)), IsEmpty());
}

TEST_F(RestoredRack, StopsIfItIsForced) {
  world.ledger().allow_rival_votes();
  ASSERT_TRUE(controller().force_recovery());
  world.run_for(1s);
  world.repair();
  world.run_for(1s);
  EXPECT_EQ(world.ledger().acknowledgements(), 4u);
  EXPECT_EQ(controller().status().state, State::kForked);

  restart();
  EXPECT_TRUE(world.settle(kCatchUpBound));
  EXPECT_THAT(nodes_not_at(Seq(5)), IsEmpty());
}

}  // namespace
}  // namespace toruscast::lab
