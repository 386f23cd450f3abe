// A controller dies for good, and only three of the four acceptors that took its last messages are
// left to say so.
#include <gtest/gtest-spi.h>

#include "consensus/attestor.h"
#include "tests/sim/scripted_world.h"

namespace toruscast::lab {
namespace {

using testing::IsEmpty;

class ThreeHolders : public ScriptedWorld {
 protected:
  ThreeHolders() : ScriptedWorld("3x3x3") { world.ask_for_early_answers(); }

  // The acceptors on ports 2 and 4 miss them, and no node decides them.
  void publish_to_four_acceptors(int messages) {
    for (NodeId node : world.nodes()) {
      const auto port = world.shape().port_to(kController, node);
      if (node != kController && (!port || port == Port(2) || port == Port(4)))
        world.machine(node).lose_power();
    }
    publish(messages);
  }

  void acknowledge_on_four_acceptors(int messages) {
    publish_to_four_acceptors(messages);
    ASSERT_EQ(world.ledger().acknowledgements(), size_t(messages) + 1);
  }

  void start_all_but_the_controller_and(uint8_t port) {
    for (NodeId node : world.nodes()) {
      if (node != kController && node != acceptor(port).id()) world.machine(node).start();
    }
  }

  void cut_the_power() {
    for (NodeId node : world.nodes()) world.machine(node).lose_power();
  }
};

TEST_F(ThreeHolders, AreJoinedByTheOthersAfterAPowerCut) {
  acknowledge_on_four_acceptors(3);
  cut_the_power();
  start_all_but_the_controller_and(0);
  world.run_for(kCatchUpBound);
  EXPECT_THAT(nodes_not_at(Seq(4)), IsEmpty());
}

// The others take over the locks of the two that are left.
TEST_F(ThreeHolders, AreNotEvenNeededIfTheOthersHaveRestarted) {
  const SimDisk::Snapshot backup = acceptor(1).disk().snapshot();
  acknowledge_on_four_acceptors(3);
  cut_the_power();
  acceptor(1).damage_disk().restore(backup);
  start_all_but_the_controller_and(0);
  world.run_for(2 * kCatchUpBound);
  EXPECT_THAT(nodes_not_at(Seq(4)), IsEmpty());
}

// The late ones were only cut off. They have not restarted, so they take over nobody's locks.
TEST_F(ThreeHolders, AreJoinedBesideALiarWhoseStatementsTheOthersCannotUse) {
  for (uint8_t late : {2, 4}) {
    world.network().set_cut(kController, Port(late), true);
  }
  acceptor(0).intercept({.on_send = [this](Port to, const Frame& frame) {
    const auto* accepted = std::get_if<Accepted>(&frame);
    if (!accepted)
      return std::holds_alternative<Progress>(frame) || std::holds_alternative<Pong>(frame);
    constexpr size_t kTagBytes = 16;  // the proof ends in one for each reader
    Bytes proof(accepted->proof.begin(), accepted->proof.end());
    for (size_t late : {2, 4}) proof[proof.size() - (6 - late) * kTagBytes] ^= 1;
    acceptor(0).inject(to, Accepted{accepted->index, accepted->digest, proof});
    return false;
  }});
  publish(20, 8 * KiB);
  ASSERT_EQ(world.ledger().acknowledgements(), 21u);
  controller().lose_power();
  acceptor(0).lose_power();
  world.run_for(kCatchUpBound);
  EXPECT_THAT(nodes_not_at(Seq(21)), IsEmpty());
}

// Three liars say Accepted of an entry, and send it to the others.
class ThreeLiars : public ScriptedWorld {
 protected:
  ThreeLiars() : ScriptedWorld("3x3x3") {}

  EntryPtr next_entry(const Signer& signer) {
    const EntryPtr last = controller().store().newest(kSource);
    return Entry::seal(header_after(kSource, last.get(), last->header().incarnation), {},
                       controller().settings().cluster, signer);
  }

  // How many of the others then stage it.
  size_t joined_on(const EntryPtr& entry) {
    controller().lose_power();
    world.run_for(2s);
    OwnedProofs proofs;
    for (uint8_t liar : {0, 1, 3}) {
      const Settings& settings = acceptor(liar).settings();
      proofs[liar] = Attestor(settings, settings.controllers[0]).attest({entry->id()}, {});
    }
    acceptor(0).intercept({});
    for (const Frame& frame : {Frame(Certificate{entry->index(), entry->digest(), views(proofs)}),
                               Frame(Fetched{entry->bytes()})}) {
      Bytes bytes;
      encode_frame(frame, bytes);
      for (Port to : {Port(2), Port(4), Port(5)})
        acceptor(0).inject(to, Detour{kSource, Port(0), to, bytes});
      world.run_for(50ms);
    }
    return nodes_where([](Machine& node) { return !node.store().staged(kSource).empty(); }).size();
  }
};

TEST_F(ThreeLiars, AreJoinedOnAnEntryThatTheControllerMade) {
  EXPECT_EQ(joined_on(next_entry(*controller().settings().signer)), 3u);
}

TEST_F(ThreeLiars, AreNotJoinedOnAnEntryOfAThiefOfTheSigningKey) {
  EXPECT_EQ(joined_on(next_entry(*world.signing_keys().at(kSource))), 0u);
}

// That run may be alive, and may have passed the entry over.
TEST_F(ThreeLiars, AreNotJoinedByThoseWhoHavePromisedALaterRun) {
  const EntryPtr entry = next_entry(*controller().settings().signer);
  controller().lose_power();
  controller().intercept({.on_send = [](Port, const Frame& frame) {
    return !std::holds_alternative<Lead>(frame) && !std::holds_alternative<Accept>(frame);
  }});
  controller().start();
  world.run_for(2s);
  EXPECT_EQ(joined_on(entry), 0u);
}

// The controller starts once more, gets its promises, and dies before it leads.
class ThreeHoldersAndAPromise : public ThreeHolders {
 protected:
  void cut_the_power_and_get_promises() {
    const Incarnation before = acceptor(1).store().acceptor_state(kSource).promised;
    cut_the_power();
    // Until then the acceptors hear none of each other's statements, and the trees carry nothing.
    for (NodeId node : world.nodes()) {
      world.machine(node).intercept({.on_send = [](Port, const Frame& frame) {
        const auto* detour = std::get_if<Detour>(&frame);
        return !std::holds_alternative<Lead>(frame) && !std::holds_alternative<Accept>(frame) &&
               !std::holds_alternative<Copy>(frame) &&
               !(detour && is_frame<Certificate>(detour->frame));
      }});
    }
    start_all_but_the_controller_and(0);
    controller().start();
    world.run_for(3s);
    ASSERT_GT(acceptor(2).store().acceptor_state(kSource).promised, before);
    controller().lose_power();
  }

  // A copy that was dropped is sent again only on a new connection.
  void let_them_talk() {
    for (NodeId node : world.nodes()) {
      world.machine(node).intercept({});
      for (Port port : world.ports()) world.network().reset(node, port);
    }
  }

  void restart_all_but_the_controller_and(uint8_t port) {
    cut_the_power();
    let_them_talk();
    start_all_but_the_controller_and(port);
    world.run_for(kCatchUpBound);
  }
};

// The two that took over the locks vouched for them before they promised.
TEST_F(ThreeHoldersAndAPromise, GetTheirMessagesDeliveredIfTheyKeepRunning) {
  acknowledge_on_four_acceptors(3);
  cut_the_power_and_get_promises();
  let_them_talk();
  world.run_for(kCatchUpBound);
  EXPECT_THAT(nodes_not_at(Seq(4)), IsEmpty());
}

TEST_F(ThreeHoldersAndAPromise, GetTheirMessagesDeliveredOnceTheControllerIsBack) {
  acknowledge_on_four_acceptors(3);
  cut_the_power_and_get_promises();
  restart_all_but_the_controller_and(0);
  controller().start();
  world.run_for(kCatchUpBound);
  EXPECT_THAT(nodes_not_at(Seq(4)), IsEmpty());
}

// Every other node is up, and every disk is intact.
TEST_F(ThreeHoldersAndAPromise, GetTheirMessagesDeliveredOnceTheFourthIsBack) {
  acknowledge_on_four_acceptors(3);
  cut_the_power_and_get_promises();
  restart_all_but_the_controller_and(0);
  acceptor(0).start();
  world.run_for(kCatchUpBound);
  EXPECT_THAT(nodes_not_at(Seq(4)), IsEmpty());
  EXPECT_THAT(nodes_where([](Machine& node) { return node.status().state != State::kReady; }),
              IsEmpty());
}

// The power fails at the moment of the acknowledgement, and takes all that is not yet synced.
TEST_F(ThreeHoldersAndAPromise, GetAMessageDeliveredThatWasOnlyJustAcknowledged) {
  for (uint8_t holder : {0, 1, 3, 5}) acceptor(holder).set_extra_sync_time(200ms);
  publish_to_four_acceptors(1);
  ASSERT_TRUE(world.run_until([&] { return world.ledger().acknowledgements() == 2; }, 1s));
  for (uint8_t holder : {0, 1, 3, 5}) {
    const SimDisk::Snapshot synced = acceptor(holder).disk().snapshot();
    acceptor(holder).lose_power();
    acceptor(holder).damage_disk().restore(synced);
    acceptor(holder).set_extra_sync_time(0ms);
    acceptor(holder).start();
  }
  cut_the_power_and_get_promises();
  restart_all_but_the_controller_and(0);
  acceptor(0).start();
  world.run_for(kCatchUpBound);
  EXPECT_THAT(nodes_not_at(Seq(2)), IsEmpty());
}

using KnownIssueOfADeadController = ThreeHoldersAndAPromise;

// See journal/bugs/promise-strands-acknowledged-messages.md.
TEST_F(KnownIssueOfADeadController, ItsLastMessagesWaitForItOrForTheFourthHolder) {
  acknowledge_on_four_acceptors(3);
  cut_the_power_and_get_promises();
  restart_all_but_the_controller_and(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(nodes_not_at(Seq(4)), IsEmpty()), "nodes_not_at");
  EXPECT_THAT(nodes_where([](Machine& node) {
                return node.status().state != State::kReady ||
                       node.quorum().settled_seq(kSource) > Seq(1);
              }),
              IsEmpty());
  EXPECT_NE(acceptor(1).status().sources[0].stall, "");
}

}  // namespace
}  // namespace toruscast::lab
