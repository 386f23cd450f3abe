// An honest controller's neighbours restart, on their own disks, on old ones or on empty ones.
#include "consensus/attestor.h"
#include "tests/sim/scripted_world.h"

namespace toruscast::lab {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class CatchUpTest : public ScriptedWorld {
 protected:
  explicit CatchUpTest(std::string_view shape = "3x3x3") : ScriptedWorld(shape) {}

  std::vector<uint32_t> unready() {
    return nodes_where([](Machine& machine) {
      const Status status = machine.status();
      return status.state != State::kReady || status.sources[0].abstains;
    });
  }

  bool abstains(uint8_t port) { return acceptor(port).status().sources[0].abstains; }

  // The power fails when the first `holders` acceptors have the messages, and no other node has.
  void cut_power_after(int messages, uint8_t holders) {
    for (NodeId node : world.nodes()) {
      world.machine(node).intercept({.on_send = [=](Port port, const Frame& frame) {
        return !std::holds_alternative<Copy>(frame) && !std::holds_alternative<Detour>(frame) &&
               !(std::holds_alternative<Accept>(frame) && port.value >= holders);
      }});
    }
    for (; messages > 0; --messages) {
      world.publish(kSource, 64, /*with_publish_id=*/false);
      world.run_for(10ms);
    }
    for (NodeId node : world.nodes()) {
      world.machine(node).lose_power();
      world.machine(node).intercept({});
    }
  }

  void start_all_but(std::vector<NodeId> dead) {
    for (NodeId node : world.nodes()) {
      if (std::ranges::count(dead, node) == 0 && !world.machine(node).running())
        world.machine(node).start();
    }
    world.run_for(3s);
  }

  // The acceptor reads only the Polls of these peers.
  void hear_only(uint8_t port, std::vector<uint8_t> peers) {
    acceptor(port).intercept({.on_receive = [=](Port, const Frame& frame) {
      const auto* detour = std::get_if<Detour>(&frame);
      if (!detour) return true;
      if (!is_frame<Poll>(detour->frame)) return !is_frame<Certificate>(detour->frame);
      const Poll poll = std::get<Poll>(*decode_frame(detour->frame));
      return poll.to != Port(port) || std::ranges::count(peers, poll.from.value) > 0;
    }});
  }

  // The acceptor says this in each of its Polls. If it obstructs, it also sends no entry, and
  // echoes no number, so that its answers never count.
  void lie(uint8_t port, AcceptorReport report, bool obstructs = false) {
    Machine& liar = acceptor(port);
    liar.intercept({.on_send = [&liar, port, report, obstructs](Port out, const Frame& frame) {
      const auto* detour = std::get_if<Detour>(&frame);
      if (detour && is_frame<Fetched>(detour->frame)) return !obstructs;
      if (!detour || !is_frame<Poll>(detour->frame)) return true;
      Poll poll = std::get<Poll>(*decode_frame(detour->frame));
      if (poll.from != Port(port)) return false;
      poll.report = report;
      if (obstructs) poll.your_number = 0;
      const Bytes proof = Attestor(liar.settings(), liar.settings().controllers[0]).prove(poll);
      poll.proof = proof;
      Bytes bytes;
      encode_frame(poll, bytes);
      liar.inject(out, Detour{kSource, detour->from, detour->to, bytes});
      return false;
    }});
  }
};

TEST_F(CatchUpTest, AcknowledgedMessagesOutliveTheDisksOfAllWhoHadThem) {
  world.ask_for_early_answers();
  std::vector<SimDisk::Snapshot> backups;
  for (uint8_t port : {0, 1, 2, 3}) backups.push_back(acceptor(port).disk().snapshot());
  cut_power_after(3, 4);
  ASSERT_EQ(world.ledger().acknowledgements(), 4u);
  for (uint8_t port : {0, 1, 2, 3}) {
    acceptor(port).lose_power();
    acceptor(port).damage_disk().restore(backups[port]);
    start_all_but({kController});
    for (uint8_t each = 0; each < 6; ++each) ASSERT_FALSE(abstains(each));
    ASSERT_EQ(unready(), nodes_not_at(Seq(4)));
  }
  controller().damage_disk().wipe();
  controller().start();
  publish(1);
  EXPECT_TRUE(world.settle(kCatchUpBound));
  EXPECT_THAT(nodes_not_at(Seq(5)), IsEmpty());
}

TEST_F(CatchUpTest, TheyDoSoWhileALiarDeniesThem) {
  world.ask_for_early_answers();
  const SimDisk::Snapshot backup = acceptor(0).disk().snapshot();
  const Index index = acceptor(0).store().next(kSource);
  cut_power_after(1, 4);
  ASSERT_EQ(world.ledger().acknowledgements(), 2u);
  acceptor(0).damage_disk().restore(backup);
  prevent_termination();
  lie(1, {kSound});
  start_all_but({kController, acceptor(2).id(), acceptor(3).id()});
  EXPECT_TRUE(abstains(0));
  start_all_but({kController, acceptor(3).id()});
  EXPECT_FALSE(abstains(0));
  const StagedEntry* staged = acceptor(0).store().find_staged(kSource, index);
  EXPECT_TRUE(staged ? staged->is_locked() : acceptor(0).delivered(kSource) == Seq(2));
}

// It hears each of two holders only while that one is on an old disk.
TEST_F(CatchUpTest, DenialsFromDifferentTimesDoNotAddUp) {
  world.ask_for_early_answers();
  std::vector<SimDisk::Snapshot> backups;
  for (uint8_t port : {0, 1, 2}) backups.push_back(acceptor(port).disk().snapshot());
  cut_power_after(1, 4);
  ASSERT_EQ(world.ledger().acknowledgements(), 2u);
  acceptor(0).damage_disk().restore(backups[0]);
  for (uint8_t port = 1; port < 6; ++port) hear_only(port, {0, 1, 2, 3, 4, 5});
  hear_only(0, {4, 5});
  start_all_but({kController});
  for (uint8_t port : {1, 2}) {
    acceptor(port).lose_power();
    acceptor(port).damage_disk().restore(backups[port]);
    hear_only(port, {0});
    hear_only(0, {port, 4, 5});
    start_all_but({kController});
    hear_only(0, {4, 5});
    hear_only(port, {0, 1, 2, 3, 4, 5});
    world.run_for(3s);
    ASSERT_FALSE(abstains(port));
  }
  EXPECT_TRUE(abstains(0));
}

// One holder denies the entry while it is on an old disk. Another begins to lie only after that one
// has caught up.
TEST_F(CatchUpTest, ADenialFromAnOldDiskAndALaterLieDoNotAddUp) {
  world.ask_for_early_answers();
  std::vector<SimDisk::Snapshot> backups;
  for (uint8_t port : {0, 1}) backups.push_back(acceptor(port).disk().snapshot());
  cut_power_after(1, 4);
  ASSERT_EQ(world.ledger().acknowledgements(), 2u);
  for (uint8_t port : {0, 1}) acceptor(port).damage_disk().restore(backups[port]);
  for (uint8_t port = 2; port < 6; ++port) hear_only(port, {0, 1});
  hear_only(1, {0});
  start_all_but({kController, acceptor(0).id()});

  hear_only(0, {1, 2, 4, 5});
  acceptor(0).start();
  world.run_for(20ms);  // too short for it to fetch the entry
  hear_only(0, {2, 4, 5});
  hear_only(1, {0, 1, 2, 3, 4, 5});
  acceptor(0).set_paused(true);
  world.run_for(3s);
  ASSERT_FALSE(abstains(1));
  lie(2, {kSound});
  acceptor(0).intercept({.on_receive = [](Port, const Frame& frame) {
    const auto* detour = std::get_if<Detour>(&frame);
    return detour && is_frame<Poll>(detour->frame) &&
           std::get<Poll>(*decode_frame(detour->frame)).from == Port(2);
  }});
  acceptor(0).set_paused(false);
  world.run_for(3s);
  EXPECT_TRUE(abstains(0));
}

// The holder of the last entry is down at first, and the liar then says nothing that is of use.
TEST_F(CatchUpTest, OneLiarCannotHaveTheControllerPassOverALockThatANeighbourMustYetCover) {
  cut_power_after(1, 1);
  start_all_but({kController, acceptor(0).id()});
  acceptor(5).intercept({.on_send = [](Port, const Frame& frame) {
    return !std::holds_alternative<Accepted>(frame) && !std::holds_alternative<Disowned>(frame) &&
           !std::holds_alternative<Detour>(frame);
  }});
  acceptor(1).kill();
  start_all_but({acceptor(0).id()});
  start_all_but({});
  EXPECT_EQ(controller().status().state, State::kReady) << controller().status().reason;
}

// The others have the closing entry of a start that did not hear of its lock.
TEST_F(CatchUpTest, ANeighbourWithALockThatHasLostDoesNotHoldUpARestartBesideADeadOne) {
  cut_power_after(1, 1);
  for (Port port : world.ports())
    world.network().ration_stages(kController, port, port == Port(1) || port == Port(2));
  start_all_but({acceptor(0).id()});
  controller().lose_power();
  for (Port port : world.ports()) world.network().ration_stages(kController, port, std::nullopt);
  acceptor(5).lose_power();
  start_all_but({kController, acceptor(5).id()});
  ASSERT_TRUE(abstains(0));
  start_all_but({acceptor(5).id()});
  EXPECT_EQ(controller().status().state, State::kReady) << controller().status().reason;
}

// That peer's answer is covered, but its run did not overlap with those of the two that it hears
// late.
TEST_F(CatchUpTest, TheAnswerOfAPeerThatHasSinceDiedDoesNotHoldUpARestart) {
  cut_power_after(1, 1);
  start_all_but({kController, acceptor(0).id()});
  start_all_but({kController});
  acceptor(1).kill();
  hear_only(1, {3, 4, 5});
  start_all_but({kController});
  acceptor(5).lose_power();
  world.run_for(100ms);
  acceptor(1).intercept({});
  start_all_but({acceptor(5).id()});
  EXPECT_EQ(controller().status().state, State::kReady) << controller().status().reason;
}

// The links are full for a part of every 50 ms, as if another source's Polls had just gone by.
TEST_F(CatchUpTest, ItsPollsDoNotKeepInStepWithOtherTraffic) {
  acceptor(0).kill();
  const Time started = world.clock().now();
  acceptor(0).intercept({.on_send = [&](Port, const Frame& frame) {
    return !std::holds_alternative<Detour>(frame) || (world.clock().now() - started) % 50ms > 20ms;
  }});
  acceptor(0).start();
  EXPECT_TRUE(world.run_until([&] { return !abstains(0); }, kCatchUpBound));
  acceptor(0).intercept({});
}

TEST_F(CatchUpTest, APowerCutEndsByItselfBesideALiarThatClaimsAHigherPromise) {
  const Incarnation promised = acceptor(0).store().acceptor_state(kSource).promised;
  cut_power_after(1, 1);
  lie(5, {kLostDisk, promised + 1'000'000});
  start_all_but({});
  EXPECT_EQ(controller().status().state, State::kReady) << controller().status().reason;
}

TEST_F(CatchUpTest, AllNeighboursOfAStoppedControllerCanBeReplacedInTurn) {
  controller().lose_power();
  for (uint8_t port = 0; port < 6; ++port) {
    acceptor(port).lose_power();
    acceptor(port).damage_disk().wipe();
    start_all_but({kController});
    ASSERT_THAT(unready(), IsEmpty());
    EXPECT_FALSE(acceptor(port).status().sources[0].forgot);
  }
  controller().start();
  publish(1);
  EXPECT_TRUE(world.settle(kCatchUpBound));
  EXPECT_THAT(nodes_not_at(Seq(2)), IsEmpty());
}

TEST_F(CatchUpTest, APowerCutEndsByItselfBesideADeadNeighbourHoweverFewHaveTheLastEntries) {
  for (uint8_t holders = 1; holders <= 5; ++holders) {
    cut_power_after(2, holders);
    start_all_but({acceptor(5).id()});
    ASSERT_THAT(unready(), IsEmpty()) << int{holders};
    EXPECT_EQ(controller().status().state, State::kReady);
    start_all_but({});
    ASSERT_TRUE(world.settle(kCatchUpBound));
  }
}

// The liar sends no entry. Whenever it is asked for one, it names a lock on the other side of the
// one that the honest peer has.
TEST_F(CatchUpTest, ALiarCannotHaveEveryTurnByChangingItsRank) {
  controller().intercept({.on_send = [](Port port, const Frame&) { return port == Port(0); }});
  publish(2);
  controller().lose_power();
  const EntryPtr held = acceptor(0).store().staged(kSource).back().entry;
  const Incarnation incarnation = held->header().incarnation;
  Index named = held->index() - 1;  // which ranks first, since the honest peer seconds it
  Machine& liar = acceptor(5);
  const auto rewrite = [&](Port out, const Frame& frame) {
    const auto* detour = std::get_if<Detour>(&frame);
    if (!detour || !is_frame<Poll>(detour->frame)) return !detour;
    Poll poll = std::get<Poll>(*decode_frame(detour->frame));
    if (poll.from != Port(5)) return true;
    poll.report = {kSound, incarnation, incarnation, named};
    const Bytes proof = Attestor(liar.settings(), liar.settings().controllers[0]).prove(poll);
    poll.proof = proof;
    Bytes bytes;
    encode_frame(poll, bytes);
    liar.inject(out, Detour{kSource, detour->from, detour->to, bytes});
    return false;
  };
  const auto dodge = [&](Port, const Frame& frame) {
    const auto* detour = std::get_if<Detour>(&frame);
    if (detour && is_frame<Fetch>(detour->frame) &&
        std::get<Fetch>(*decode_frame(detour->frame)).last == named) {
      named = named > held->index() ? held->index() - 1 : held->index() + 1;
    }
    return true;
  };
  liar.intercept({.on_send = rewrite, .on_receive = dodge});
  acceptor(2).kill();
  acceptor(2).start();
  world.run_for(kCatchUpBound);
  EXPECT_FALSE(abstains(2)) << acceptor(2).status().reason;
  liar.intercept({});
}

// Only the liar and the first acceptor have the controller's last entries, and the liar promises
// the controller nothing. It hands over its true chain, but only just fast enough to keep its turn.
class TricklingLiar : public CatchUpTest {
 protected:
  void restart_beside_it(uint8_t restarted, int held_by_both, int held_by_liar_alone) {
    prevent_termination();
    controller().intercept(
        {.on_send = [](Port port, const Frame&) { return port == Port(0) || port == Port(5); }});
    publish(held_by_both);
    controller().intercept({.on_send = [](Port port, const Frame&) { return port == Port(5); }});
    publish(held_by_liar_alone);
    controller().lose_power();
    controller().intercept({});
    acceptor(restarted).kill();
    acceptor(5).intercept({.on_send = [this](Port out, const Frame& frame) {
      const auto* detour = std::get_if<Detour>(&frame);
      if (!detour) return !std::holds_alternative<Promise>(frame);
      if (is_frame<Poll>(detour->frame)) return send_with_the_best_rank(out, *detour);
      if (!is_frame<Fetched>(detour->frame)) return true;
      if (world.clock().now() < sent_at + 500ms) return false;
      sent_at = world.clock().now();
      return true;
    }});
    controller().start();
    world.run_for(1s);
    acceptor(restarted).start();
    world.run_for(kCatchUpBound);
  }

  // It names its lock under the incarnation that it has promised.
  bool send_with_the_best_rank(Port out, const Detour& detour) {
    Machine& liar = acceptor(5);
    Poll poll = std::get<Poll>(*decode_frame(detour.frame));
    if (poll.from != Port(5)) return true;
    poll.report.incarnation = poll.report.promised;
    const Bytes proof = Attestor(liar.settings(), liar.settings().controllers[0]).prove(poll);
    poll.proof = proof;
    Bytes bytes;
    encode_frame(poll, bytes);
    liar.inject(out, Detour{kSource, detour.from, detour.to, bytes});
    return false;
  }

  Time sent_at;
};

TEST_F(TricklingLiar, LosesItsTurn) {
  restart_beside_it(2, /*held_by_both=*/1, /*held_by_liar_alone=*/50);
  EXPECT_EQ(controller().status().reason, "");
}

TEST_F(TricklingLiar, IsOvertakenByAHolderThatFacesTheRestartedAcceptor) {
  restart_beside_it(1, /*held_by_both=*/50, /*held_by_liar_alone=*/0);
  EXPECT_EQ(controller().status().reason, "");
}

// Each entry takes over half a second, so the longer chain needs more than the first turns.
TEST_F(CatchUpTest, SlowTransfersFinishAlthoughTheyTakeTurns) {
  prevent_termination();
  controller().intercept(
      {.on_send = [](Port port, const Frame&) { return port == Port(0) || port == Port(3); }});
  publish(8);
  controller().intercept({.on_send = [](Port port, const Frame&) { return port == Port(3); }});
  publish(8);
  controller().lose_power();
  acceptor(5).lose_power();
  acceptor(4).kill();
  Time taken_at;
  acceptor(4).intercept({.on_receive = [&](Port, const Frame& frame) {
    const auto* detour = std::get_if<Detour>(&frame);
    if (!detour || !is_frame<Fetched>(detour->frame)) return true;
    if (world.clock().now() < taken_at + 500ms) return false;
    taken_at = world.clock().now();
    return true;
  }});
  acceptor(4).start();
  world.run_for(30s);
  EXPECT_FALSE(abstains(4)) << acceptor(4).status().reason;
  acceptor(4).intercept({});
}

// The first acceptor and the liar have the controller's last entries. The third restarts.
class LiarThatSteersTheTurns : public CatchUpTest {
 protected:
  void hold_entries(int held_by_both, int held_by_liar_alone) {
    prevent_termination();
    controller().intercept(
        {.on_send = [](Port port, const Frame&) { return port == Port(0) || port == Port(5); }});
    publish(held_by_both);
    controller().intercept({.on_send = [](Port port, const Frame&) { return port == Port(5); }});
    publish(held_by_liar_alone);
    controller().lose_power();
    for (const StagedEntry& each : acceptor(5).store().staged(kSource)) held.push_back(each.entry);
    acceptor(2).kill();
  }

  void name(const Entry& entry) {
    const Incarnation incarnation = entry.header().incarnation;
    lie(5, {kSound, incarnation, incarnation, entry.index(), entry.digest()}, /*obstructs=*/true);
  }

  // The liar sends no entry by itself. This hands over one, whether it is wanted or not.
  void hand_over(const Entry& entry) {
    Bytes bytes;
    encode_frame(Fetched{entry.bytes()}, bytes);
    acceptor(5).inject(Port(2), Detour{kSource, Port(5), Port(2), bytes});
  }

  std::vector<EntryPtr> held;
};

// At ten entries a second or fewer, the honest chain needs more than one turn.
TEST_F(LiarThatSteersTheTurns, CannotCutAnHonestTransferShortByNamingOneEntryAfterAnother) {
  hold_entries(/*held_by_both=*/40, /*held_by_liar_alone=*/0);
  Time taken_at;
  acceptor(2).intercept({.on_receive = [&](Port, const Frame& frame) {
    const auto* detour = std::get_if<Detour>(&frame);
    if (!detour) return true;
    if (!is_frame<Fetched>(detour->frame)) return !is_frame<Certificate>(detour->frame);
    if (world.clock().now() < taken_at + 100ms) return false;
    taken_at = world.clock().now();
    return true;
  }});
  name(*held[0]);
  acceptor(2).start();
  for (const Time end = world.clock().now() + 25s; world.clock().now() < end; world.run_for(1ms)) {
    name(*held[std::min(acceptor(2).store().staged(kSource).size(), held.size() - 1)]);
  }
  EXPECT_FALSE(abstains(2)) << acceptor(2).status().reason;
  acceptor(2).intercept({});
}

TEST_F(LiarThatSteersTheTurns, CannotEarnALongTurnWhileItIsAlone) {
  hold_entries(/*held_by_both=*/1, /*held_by_liar_alone=*/50);
  name(*held.back());
  acceptor(0).set_paused(true);
  acceptor(2).start();
  world.run_for(12s);
  for (size_t sent = 1; sent <= 30; ++sent) {
    if (sent == 5) acceptor(0).set_paused(false);
    hand_over(*held[held.size() - sent]);
    world.run_for(500ms);
  }
  EXPECT_FALSE(abstains(2)) << acceptor(2).status().reason;
}

// See journal/bugs/lock-across-the-controller.md.
TEST_F(CatchUpTest, ItFetchesALockAcrossADeadControllerBesideADeadPeer) {
  controller().intercept({.on_send = [](Port port, const Frame&) { return port == Port(0); }});
  publish(1);
  controller().lose_power();
  acceptor(2).lose_power();
  acceptor(1).kill();
  acceptor(1).start();
  world.run_for(kCatchUpBound);
  EXPECT_FALSE(abstains(1));
}

// The two acceptors face each other, and no third passes their frames on, so only the controller
// can carry the entries. The liar, which is otherwise mute, keeps asking both of them for a large
// old entry by the same way.
class LiarThatAsksForAnOldEntry : public CatchUpTest {
 protected:
  void restart_beside_it() {
    publish(1, 60'000);
    ASSERT_TRUE(world.settle(kCatchUpBound));
    const Index large = acceptor(0).store().next(kSource) - 1;
    Machine& liar = acceptor(5);
    liar.intercept({.on_send = [](Port, const Frame&) { return false; }});
    controller().intercept({.on_send = [](Port port, const Frame&) { return port == Port(0); }});
    publish(8);
    controller().lose_power();
    controller().intercept({});
    acceptor(1).kill();
    acceptor(0).intercept({.on_receive = [](Port, const Frame& frame) {
      const auto* detour = std::get_if<Detour>(&frame);
      return !detour || !is_frame<Detour>(detour->frame);
    }});
    controller().start();

    Bytes fetch;
    encode_frame(Fetch{large, large}, fetch);
    const Port to_controller = world.shape().opposite(Port(5));
    const auto pester = [&](Duration time) {
      for (; time > 0s; time -= 500us, world.run_for(500us)) {
        for (const Port to : {Port(0), Port(1)}) {
          liar.inject(to_controller, Detour{kSource, Port(5), to, fetch});
        }
        if (!junk.empty() && time % 8ms == 0s)
          liar.inject(to_controller, Detour{kSource, Port(5), Port(1), junk});
      }
    };
    pester(1s);
    acceptor(1).start();
    pester(kCatchUpBound);
  }

  void slow_down(Port port, uint64_t bytes_per_s) {
    world.network().set_rate(kController, port, bytes_per_s);
    world.network().set_rate(acceptor(port.value).id(), world.shape().opposite(port), bytes_per_s);
  }

  Bytes junk;  // that it also sends to the restarted one
};

TEST_F(LiarThatAsksForAnOldEntry, CannotUseUpTheWayThroughTheController) {
  restart_beside_it();
  EXPECT_FALSE(abstains(1)) << acceptor(1).status().reason;
  EXPECT_EQ(controller().status().reason, "");
}

// See journal/bugs/liar-fills-a-slow-link.md.
TEST_F(LiarThatAsksForAnOldEntry, CannotHaveASlowLinkFilledWithTheAnswers) {
  for (Port port : world.ports()) slow_down(port, 2'500'000);
  restart_beside_it();
  EXPECT_FALSE(abstains(1)) << acceptor(1).status().reason;
  EXPECT_EQ(controller().status().reason, "");
}

TEST_F(LiarThatAsksForAnOldEntry, CannotFillASlowLinkOfTheControllerWithFramesOfItsOwn) {
  slow_down(Port(1), 1'000'000);
  junk.resize(60'000);
  restart_beside_it();
  EXPECT_FALSE(abstains(1)) << acceptor(1).status().reason;
  EXPECT_EQ(controller().status().reason, "");
}

TEST_F(CatchUpTest, BesideTwoDeadNeighboursItAbstainsUntilItIsForced) {
  for (uint8_t port : {0, 1, 2}) acceptor(port).lose_power();
  acceptor(0).start();
  publish(1);
  world.run_for(3s);
  EXPECT_THAT(nodes_not_at(Seq(1)), IsEmpty());
  EXPECT_EQ(unready(), std::vector{acceptor(0).id().value});
  EXPECT_THAT(acceptor(0).status().reason, HasSubstr("3 have answered"));
  EXPECT_FALSE(acceptor(3).force_recovery());

  ASSERT_TRUE(acceptor(0).force_recovery());
  world.run_for(1s);
  EXPECT_THAT(nodes_not_at(Seq(2)), IsEmpty());
}

// The three that kept running vouched while they still listed the fourth's earlier run.
TEST_F(CatchUpTest, AnEntryThatWaitedForARestartedNeighbourIsCommitted) {
  for (uint8_t port : {0, 1, 2}) acceptor(port).lose_power();
  publish(1);
  controller().intercept({.on_send = [](Port port, const Frame& frame) {
    return port != Port(1) || !std::holds_alternative<Accept>(frame);
  }});
  for (uint8_t port : {0, 1}) acceptor(port).start();
  world.run_for(300ms);  // before the acceptors would try to finish it by themselves
  EXPECT_EQ(world.ledger().acknowledgements(), 2u);
}

TEST_F(CatchUpTest, TwoLiarsCannotMakeItPromiseAnything) {
  const Incarnation promised = acceptor(0).store().acceptor_state(kSource).promised;
  for (uint8_t port : {1, 2}) lie(port, {kSound, promised + 1000});
  acceptor(0).kill();
  start_all_but({});
  EXPECT_TRUE(abstains(0));
  EXPECT_EQ(acceptor(0).store().acceptor_state(kSource).promised, promised);
  acceptor(1).intercept({});
  world.run_for(1s);
  EXPECT_THAT(unready(), IsEmpty());
}

TEST_F(CatchUpTest, NorCanTheyWhileTheControllerIsDown) {
  const Incarnation promised = acceptor(0).store().acceptor_state(kSource).promised;
  controller().lose_power();
  for (uint8_t port : {1, 2}) lie(port, {kSound, promised + 1});
  acceptor(0).kill();
  start_all_but({kController});
  EXPECT_EQ(acceptor(0).store().acceptor_state(kSource).promised, promised);
}

// Otherwise the lock would spread, and too few would be left to release it.
TEST_F(CatchUpTest, OnItsOwnDiskItTakesOverNoLockOfAnEarlierIncarnation) {
  cut_power_after(1, 1);
  const EntryPtr lost = [&] {
    acceptor(0).start();
    const EntryPtr staged = acceptor(0).store().staged(kSource).at(0).entry;
    acceptor(0).kill();
    return staged;
  }();
  for (Port port : world.ports()) world.network().ration_stages(kController, port, 0);
  start_all_but({acceptor(0).id()});
  controller().lose_power();
  for (Port port : world.ports()) world.network().ration_stages(kController, port, std::nullopt);

  const Incarnation incarnation = lost->header().incarnation;
  lie(1, {kSound, incarnation, incarnation, lost->index(), lost->digest()});
  acceptor(2).kill();
  start_all_but({kController});
  EXPECT_FALSE(abstains(2));
  EXPECT_THAT(acceptor(2).store().staged(kSource), IsEmpty());
}

// Node 1 lies between two controllers, and restarts while two other neighbours of each are down.
TEST(CatchUpForTwoControllers, IsForcedOnlyForTheSourceThatIsNamed) {
  World world({.shape = *Shape::parse("5x3x3"), .controllers = {NodeId(0), NodeId(2)}});
  ASSERT_TRUE(world.settle(kCatchUpBound));
  for (NodeId controller : {NodeId(0), NodeId(2)}) {
    for (uint8_t port : {2, 4}) world.machine(world.neighbours(controller)[port]).lose_power();
  }
  Machine& between = world.machine(NodeId(1));
  between.kill();
  between.start();
  world.run_for(1s);
  const auto abstains_after_a_while = [&] {
    world.run_for(5s);
    return std::pair(between.status().sources[0].abstains, between.status().sources[1].abstains);
  };

  EXPECT_FALSE(between.force_recovery());
  EXPECT_EQ(abstains_after_a_while(), std::pair(true, true));
  EXPECT_TRUE(between.force_recovery(Source(2)));
  EXPECT_EQ(abstains_after_a_while(), std::pair(true, false));
  EXPECT_FALSE(between.force_recovery(Source(2)));
  EXPECT_TRUE(between.force_recovery());
  EXPECT_EQ(abstains_after_a_while(), std::pair(false, false));
}

class CatchUpOnAnyTorus : public CatchUpTest, public testing::WithParamInterface<const char*> {
 protected:
  CatchUpOnAnyTorus() : CatchUpTest(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Of, CatchUpOnAnyTorus,
                         testing::Values("2", "5", "2x2", "2x3", "2x2x2", "3x3", "3x3x2",
                                         "3x3x3x3"));

TEST_P(CatchUpOnAnyTorus, APowerCutEndsByItself) {
  cut_power_after(2, 1);
  start_all_but({});
  publish(1);
  EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), world.sources());
}

TEST_P(CatchUpOnAnyTorus, EachNeighbourCanBeReplacedInTurn) {
  for (Port port : world.ports()) {
    acceptor(port.value).lose_power();
    acceptor(port.value).damage_disk().wipe();
    acceptor(port.value).start();
    publish(1);
    ASSERT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), world.sources());
  }
}

}  // namespace
}  // namespace toruscast::lab
