// A fault that has been mended must not add to a later one. In each test the controller is
// compromised, and the attacker never owns more than one other node at a time.
#include "tests/sim/scripted_world.h"
#include "tests/sim/solo.h"

namespace toruscast::lab {
namespace {

using testing::IsEmpty;

class MendedFault : public ScriptedWorld {
 protected:
  explicit MendedFault(std::string_view shape = "5x5x5") : ScriptedWorld(shape) {}

  static void silence(Machine& machine) {
    machine.intercept({.on_send = [](Port, const Frame&) { return false; }});
  }

  // From here on the test speaks for the controller, which signs two values for the next seq.
  void sign_rivals() {
    world.ledger().compromise(kSource);
    silence(controller());
    const EntryPtr last = controller().store().newest(kSource);
    a = world.sign(kSource, last, last->header().incarnation, "A");
    b = world.sign(kSource, last, last->header().incarnation, "B");
  }

  void copy(const std::vector<uint8_t>& ports, const EntryPtr& entry) {
    for (uint8_t port : ports) controller().inject_copy(Port(port), *entry);
    world.run_for(100ms);
  }

  std::vector<uint32_t> nodes_with_undecided_copies() {
    return nodes_where([](Machine& machine) { return machine.status().sources[0].undecided > 0; });
  }

  EntryPtr a;
  EntryPtr b;
};

class ReimagedAcceptor : public MendedFault {
 protected:
  using MendedFault::MendedFault;

  // The controller runs as usual, except that each Lead names a head that nobody will ever reach.
  void overstate_the_head() {
    controller().intercept({.on_send = [this](Port port, const Frame& frame) {
      const Lead* lead = std::get_if<Lead>(&frame);
      if (lead) controller().inject(port, Lead{lead->incarnation, Index(UINT64_MAX)});
      return !lead;
    }});
  }

  // The controller claims that its stream is endless, and dies.
  void leave_a_false_head() {
    world.run_for(100ms);
    for (Port port : world.ports()) {
      controller().inject(port, RangeAdvert{kSource, Index(1), Index(uint64_t{1} << 40)});
    }
    world.run_for(1s);
    controller().lose_power();
    world.run_for(5s);
  }

  void reimage_together(const std::vector<NodeId>& nodes) {
    for (NodeId node : nodes) {
      world.machine(node).lose_power();
      world.machine(node).damage_disk().wipe();
    }
    for (NodeId node : nodes) world.machine(node).start();
  }

  void reimage_in_turn(const std::vector<uint8_t>& ports) {
    for (uint8_t port : ports) {
      reimage_together({acceptor(port).id()});
      publish(3);
      ASSERT_TRUE(world.settle(kCatchUpBound));
      world.run_for(1s);
    }
  }

  bool forgot(uint8_t port) { return acceptor(port).status().sources[0].forgot; }

  // Three trees would carry each value, and then two of them would change sides at once.
  void try_to_split_by_copies() {
    copy({0, 1, 2}, a);
    copy({0, 1, 3}, b);
    copy({0, 4}, a);
    copy({5}, b);
    controller().inject_copy(Port(0), *b);
    copy({1}, a);
    world.run_for(2s);
  }
};

TEST_F(ReimagedAcceptor, DoesNotPassOnTheControllersCopiesOnceItHasCaughtUp) {
  overstate_the_head();
  reimage_in_turn({0, 1});
  const Seq last = world.ledger().last_seq(kSource);
  sign_rivals();
  try_to_split_by_copies();
  EXPECT_THAT(nodes_not_at(last), IsEmpty());
}

TEST_F(ReimagedAcceptor, DoesNotPassThemOnWhileItCatchesUpEither) {
  const Seq last = world.ledger().last_seq(kSource);
  sign_rivals();
  reimage_together(world.neighbours(kController));
  world.run_for(100ms);
  try_to_split_by_copies();
  EXPECT_THAT(nodes_not_at(last), IsEmpty());
}

TEST_F(ReimagedAcceptor, DoesNotPassOnAFalseHeadEvenAfterARestart) {
  overstate_the_head();
  reimage_in_turn({0, 1, 2});
  silence(controller());
  for (uint8_t port : {0, 1, 2}) acceptor(port).lose_power();
  for (uint8_t port : {0, 1, 2}) acceptor(port).start();
  leave_a_false_head();
  const auto unready = [](Machine& machine) { return machine.status().state != State::kReady; };
  EXPECT_THAT(nodes_where(unready), IsEmpty());
}

TEST_F(ReimagedAcceptor, DoesNotBlockTheSuccessorOfARevokedController) {
  overstate_the_head();
  reimage_in_turn({0, 1, 2});
  world.replace_controller(kSource);
  publish(1);
  EXPECT_TRUE(world.settle(kCatchUpBound)) << controller().status().reason;
  EXPECT_FALSE(forgot(0));
}

TEST_F(ReimagedAcceptor, CountsInFullAgainWhateverHeadTheControllerNames) {
  overstate_the_head();
  reimage_in_turn({0});
  EXPECT_FALSE(forgot(0));
}

TEST_F(ReimagedAcceptor, CountsInFullAgainOnAQuietStream) {
  for (uint8_t port : {0, 1}) {
    reimage_together({acceptor(port).id()});
    world.run_for(1s);
    EXPECT_FALSE(forgot(port));
  }
  for (uint8_t port : {2, 3}) acceptor(port).lose_power();
  publish(1);
  world.run_for(kDeliveryBound);
  EXPECT_THAT(nodes_not_at(Seq(2)), IsEmpty());
}

// Its successor's first entry comes right after the fence, and may be as undecided as any other.
TEST_F(ReimagedAcceptor, GetsItsLockBackIfTheRevocationCameBeforeItLostItsDisk) {
  prevent_termination();
  world.replace_controller(kSource);
  controller().intercept({.on_send = [](Port port, const Frame& frame) {
    return port < Port(3) || !std::holds_alternative<Accept>(frame);
  }});
  world.run_for(2s);
  ASSERT_EQ(acceptor(0).store().staged(kSource).size(), 1u);
  ASSERT_TRUE(acceptor(0).store().staged(kSource).front().vouched);

  controller().lose_power();
  reimage_together({acceptor(0).id()});
  world.run_for(5s);
  EXPECT_EQ(acceptor(0).status().state, State::kReady);
  ASSERT_EQ(acceptor(0).store().staged(kSource).size(), 1u);
  EXPECT_TRUE(acceptor(0).store().staged(kSource).front().is_locked());
}

// Three trees then carry the claim, which is more than the budget. But no sentinel bears it out.
TEST_F(ReimagedAcceptor, PassesOnAFalseHeadThatStopsNobodyIfThreeAreReimagedTogether) {
  const auto unready = [](Machine& machine) { return machine.status().state != State::kReady; };
  silence(controller());
  reimage_together({acceptor(0).id(), acceptor(1).id(), acceptor(2).id()});
  leave_a_false_head();
  EXPECT_THAT(nodes_where(unready), IsEmpty());

  world.replace_controller(kSource);
  world.run_for(3s);
  EXPECT_THAT(controller().status().reason, testing::HasSubstr("Seed 1 of those"));

  acceptor(0).kill();
  acceptor(0).damage_disk().restore(world.machine(NodeId(62)).disk().snapshot());
  acceptor(0).start();
  publish(1);
  EXPECT_TRUE(world.settle(kCatchUpBound));
}

// The history is too long for the controller to propose it all again.
class ReimagedRack : public ReimagedAcceptor {
 protected:
  ReimagedRack() : ReimagedAcceptor("4x4x3") {}

  void SetUp() override {
    ReimagedAcceptor::SetUp();
    publish(kMaxProposedEntries + 32);
  }

  // Most of the sentinels have lost their disks, so no node can tell that it has all that was
  // settled.
  void expect_all_to_be_ready_only_once_forced() {
    const Seq last = Seq(kMaxProposedEntries + 34);
    EXPECT_TRUE(world.run_until([&] { return nodes_not_at(last).empty(); }, kCatchUpBound));
    world.run_for(kMaxReadyAge);
    EXPECT_THAT(nodes_where([](Machine& node) { return node.status().state == State::kReady; }),
                IsEmpty());
    for (NodeId node : world.nodes())
      EXPECT_TRUE(world.machine(node).quorum().force(world.clock().now()));
    EXPECT_TRUE(world.settle(kCatchUpBound));
  }
};

// None of the controller's own trees can confirm another, so the history comes by the spare trees.
TEST_F(ReimagedRack, CatchesUpAroundItsRunningController) {
  std::vector<NodeId> rack;
  for (uint32_t x : {3, 0, 1}) {
    for (uint32_t y : {3, 0, 1}) {
      for (uint32_t z : {2, 0, 1}) rack.push_back(world.shape().node_at({x, y, z}));
    }
  }
  std::erase(rack, kController);
  reimage_together(rack);
  publish(1);
  expect_all_to_be_ready_only_once_forced();
}

// One node's word is not enough, so the operator has to vouch for the controller's disk.
TEST_F(ReimagedRack, WaitsToBeSeededIfOnlyTheControllerHasTheHistory) {
  std::vector<NodeId> others = world.nodes();
  std::erase(others, kController);
  reimage_together(others);
  world.run_for(3s);
  EXPECT_THAT(nodes_not_at(Seq()), IsEmpty());
  EXPECT_EQ(world.machine(NodeId(26)).status().state, State::kCatchingUp);

  for (uint8_t port : {0, 1}) {
    acceptor(port).kill();
    acceptor(port).damage_disk().restore(controller().disk().snapshot());
    acceptor(port).start();
  }
  publish(1);
  expect_all_to_be_ready_only_once_forced();
}

class RepairedLiar : public MendedFault {
 protected:
  // This acceptor votes for A towards the acceptors on +y and +z, and for B towards -y and -z.
  void lie_once(uint8_t port) {
    silence(acceptor(port));
    for (uint8_t out : {2, 3, 4, 5}) acceptor(port).inject_copy(Port(out), out % 2 ? *b : *a);
    world.run_for(100ms);
  }
};

TEST_F(RepairedLiar, DoesNotHelpTheNextLiarToSplitTheNodes) {
  const Seq last = world.ledger().last_seq(kSource);
  sign_rivals();
  lie_once(0);
  acceptor(0).kill();
  acceptor(0).repair();
  world.run_for(100ms);

  lie_once(1);
  copy({2, 4}, a);
  copy({3, 5}, b);
  world.run_for(2s);
  EXPECT_THAT(nodes_not_at(last), IsEmpty());
}

TEST_F(RepairedLiar, LeavesNoCopyInAnyLaneOnceItIsSwitchedOff) {
  sign_rivals();
  lie_once(0);
  ASSERT_GT(nodes_with_undecided_copies().size(), 20u);
  acceptor(0).kill();
  world.run_for(100ms);
  EXPECT_THAT(nodes_with_undecided_copies(), IsEmpty());
}

// The first copy makes the nodes below open their spares, into which the liar then lies as well.
TEST_F(RepairedLiar, LeavesNoCopyInASpareFamily) {
  sign_rivals();
  lie_once(0);
  world.run_for(1s);
  acceptor(0).inject_copy_everywhere(*a);
  world.run_for(100ms);
  const auto has_had_spare_copies = [](Machine& machine) {
    return std::ranges::any_of(machine.status().ports, &PortStatus::spare_copies);
  };
  ASSERT_GT(nodes_where(has_had_spare_copies).size(), 10u);
  acceptor(0).kill();
  world.run_for(100ms);
  EXPECT_THAT(nodes_where([](Machine& machine) { return machine.status().tally_bytes > 0; }),
              IsEmpty());
}

// A relay has passed on a liar's copy, and then moves past that entry without sending the true one.
// The retraction that follows the liar's repair would begin too late to cover it.
class PlantedCopy : public testing::Test {
 protected:
  PlantedCopy() {
    for (Port port; port.value < 6; ++port) {
      relay.reconnect(port);
      relay.hear(port, Window{Solo::kSource, Index(1), kMaxLaneBytes});
    }
    relay.turn();
    for (; liar.value < 6; ++liar) {
      relay.hear_copy(liar, *relay.seal(nullptr, 1));
      relay.turn();
      if (children_sent<Copy>().any()) break;
      relay.reconnect(liar);
      relay.hear(liar, Window{Solo::kSource, Index(1), kMaxLaneBytes});
    }
  }

  template <class Kind>
  std::bitset<kMaxLinks> children_sent() const {
    std::bitset<kMaxLinks> children;
    for (size_t port = 0; port < 6; ++port) {
      for (const Bytes& frame : relay.outbox[port])
        children[port] = children[port] || is_frame<Kind>(frame);
    }
    return children;
  }

  Solo relay{Solo::settings_of(NodeId(13))};
  Port liar;
};

TEST_F(PlantedCopy, IsRetractedAtASkip) {
  const auto children = children_sent<Copy>();
  ASSERT_TRUE(children.any());
  for (Port port; port.value < 6; ++port)
    relay.hear(port, RangeAdvert{Solo::kSource, Index(5), Index(9)});
  for (int turn = 0; turn < 20; ++turn) relay.turn(100ms);
  ASSERT_TRUE(relay.node->skip_gaps());
  for (int turn = 0; turn < 20; ++turn) relay.turn(100ms);
  ASSERT_EQ(relay.log->next(Solo::kSource), Index(5));
  EXPECT_EQ(children_sent<Retract>(), children);
}

TEST_F(PlantedCopy, IsRetractedIfTheTrueEntryCannotBeRead) {
  const auto children = children_sent<Copy>();
  ASSERT_TRUE(children.any());
  relay.reads_fail = true;
  for (Port port; port.value < 6; ++port) {
    if (port != liar) relay.hear_copy(port, *relay.seal(nullptr, 2));
  }
  relay.turn(1s);
  ASSERT_EQ(relay.log->next(Solo::kSource), Index(2));
  EXPECT_EQ(children_sent<Retract>() & children, children);
}

// A liar's word that it retracts everything reaches no further than its own copies do.
TEST_F(RepairedLiar, ItsRetractionsTakeNothingFromOtherTrees) {
  acceptor(2).lose_power();
  for (int i = 0; i < 200; ++i) {
    world.publish(kSource);
    for (int burst = 0; burst < 10; ++burst, world.run_for(300us)) {
      for (Port port : world.ports()) acceptor(0).inject(port, Retract{kSource, Index(1)});
    }
  }
  world.run_for(kDeliveryBound);
  EXPECT_THAT(nodes_not_at(Seq(201)), IsEmpty());
}

}  // namespace
}  // namespace toruscast::lab
