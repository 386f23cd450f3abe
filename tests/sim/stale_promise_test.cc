// A neighbour loses its disk while an honest controller restarts, and catches up. Only then do two
// others begin to lie, so there are never more than two faults at a time.
#include "consensus/attestor.h"
#include "tests/sim/scripted_world.h"

namespace toruscast::lab {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class StalePromise : public ScriptedWorld {
 protected:
  static constexpr uint8_t kRestored = 0;
  static constexpr uint8_t kHolder = 1;  // the restarted controller never hears it
  static constexpr std::array<uint8_t, 2> kLiars{2, 4};
  static constexpr std::array<uint8_t, 2> kUnaware{3, 5};

  StalePromise() : ScriptedWorld("4x4x4") {}

  // What tells of a decided entry is slow to reach the controller and two of its neighbours.
  static bool is_no_news(Port, const Frame& frame) {
    const auto* detour = std::get_if<Detour>(&frame);
    return detour ? !is_frame<Certificate>(detour->frame) : !std::holds_alternative<Copy>(frame);
  }

  // The controller dies when these acceptors have its last entry, and no other node has.
  void die_after_sending_to(std::set<uint8_t> holders) {
    last_decided = controller().store().newest(kSource);
    prevent_termination();
    controller().intercept({.on_send = [=](Port port, const Frame& frame) {
      return !std::holds_alternative<Certificate>(frame) &&
             (!std::holds_alternative<Accept>(frame) || holders.contains(port.value));
    }});
    world.publish(kSource, 64, /*with_publish_id=*/false);
    world.run_for(10ms);
    controller().lose_power();
    last = acceptor(kHolder).store().staged(kSource).at(0).entry;
  }

  // Its Prepare reaches one acceptor now, and the others when the test says so.
  void restart_controller() {
    controller().intercept({.on_send =
                                [this](Port port, const Frame& frame) {
                                  if (const auto* accept = std::get_if<Accept>(&frame)) {
                                    const EntryPtr entry = Entry::decode_copy(accept->entry);
                                    has_proposed_a_rival |= entry->index() == last->index() &&
                                                            entry->id() != last->id();
                                  }
                                  if (!std::holds_alternative<Prepare>(frame)) return true;
                                  prepare = std::get<Prepare>(frame);
                                  return port == Port(kRestored);
                                },
                            .on_receive = is_no_news});
    controller().start();
    world.run_for(50ms);
  }

  void deny_the_last_entry() {
    for (uint8_t port : kLiars) {
      Machine& liar = acceptor(port);
      liar.intercept({.on_send = [this, &liar](Port to, const Frame& frame) {
        if (!std::holds_alternative<Promise>(frame)) return true;
        Promise promise = std::get<Promise>(frame);
        promise.tip = last_decided->bytes();
        liar.inject(to, promise);
        return false;
      }});
    }
    for (uint8_t port : {kLiars[0], kLiars[1], kUnaware[0], kUnaware[1]})
      controller().inject(Port(port), prepare);
    world.run_for(1s);
  }

  void expect_to_go_on() {
    world.repair();
    for (Port port : world.ports()) world.network().reset(kController, port);
    publish(1);
    EXPECT_TRUE(world.settle(kCatchUpBound));
    EXPECT_THAT(nodes_not_at(Seq(3)), IsEmpty());
  }

  bool abstains(uint8_t port) { return acceptor(port).status().sources[0].abstains; }

  EntryPtr last_decided;
  EntryPtr last;
  Prepare prepare;
  bool has_proposed_a_rival = false;
};

// The restored acceptor takes over the entry, and is the fourth to vouch for it.
TEST_F(StalePromise, OfARunThatHasEndedDoesNotCount) {
  const SimDisk::Snapshot backup = acceptor(kRestored).disk().snapshot();
  die_after_sending_to({kHolder, kLiars[0], kLiars[1]});
  restart_controller();
  ASSERT_EQ(acceptor(kRestored).store().acceptor_state(kSource).promised, prepare.incarnation);

  world.network().set_extra_notice(kController, Port(kRestored), 5s);
  acceptor(kRestored).lose_power();
  acceptor(kRestored).damage_disk().restore(backup);
  for (uint8_t port = 0; port < 6; ++port) acceptor(port).intercept({});
  for (uint8_t port : kUnaware) acceptor(port).intercept({.on_receive = is_no_news});
  acceptor(kRestored).start();
  ASSERT_TRUE(world.run_until([&] { return acceptor(kHolder).delivered(kSource) == Seq(2); }, 3s));
  ASSERT_FALSE(abstains(kRestored));

  deny_the_last_entry();
  ASSERT_FALSE(has_proposed_a_rival);
  expect_to_go_on();
}

// It answers as one of the two faults, and its word that it has caught up is slow to come.
TEST_F(StalePromise, OfAnAcceptorThatHasSinceCaughtUpDoesNotCount) {
  die_after_sending_to({kRestored, kHolder, kLiars[0], kLiars[1]});
  acceptor(kRestored).lose_power();
  acceptor(kRestored).damage_disk().wipe();
  acceptor(kRestored).intercept({.on_receive = [](Port, const Frame& frame) {
    return !std::holds_alternative<Detour>(frame);
  }});
  acceptor(kRestored).start();
  restart_controller();
  ASSERT_EQ(acceptor(kRestored).store().acceptor_state(kSource).promised, prepare.incarnation);

  const Port to_controller = world.shape().opposite(Port(kRestored));
  world.network().set_extra_delay(acceptor(kRestored).id(), to_controller, 4s);
  acceptor(kRestored).intercept({});
  ASSERT_TRUE(world.run_until([&] { return !abstains(kRestored); }, 2s));

  deny_the_last_entry();
  ASSERT_FALSE(has_proposed_a_rival);
  expect_to_go_on();
}

// With all six answers in hand it waits for nothing else. Two of them may be from runs that have
// ended since.
TEST_F(StalePromise, OfAllSixDoNotCountUntilFiveAreConfirmed) {
  for (uint8_t port : {0, 1}) {
    acceptor(port).intercept({.on_send = [](Port, const Frame& frame) {
      return !std::holds_alternative<Rechecked>(frame);
    }});
  }
  controller().lose_power();
  controller().start();
  world.run_for(3s);
  EXPECT_EQ(controller().status().state, State::kRecovering);

  acceptor(0).intercept({});
  world.network().reset(kController, Port(0));
  publish(1);
  EXPECT_TRUE(world.settle(kCatchUpBound));
  EXPECT_THAT(nodes_not_at(Seq(2)), IsEmpty());
}

// To the operator such a liar is as good as dead.
TEST_F(StalePromise, ThatIsNeverConfirmedBesideADeadNeighbourIsNamedAndCanBeOverruled) {
  bool has_promised = false;
  acceptor(0).intercept({.on_send = [&](Port, const Frame& frame) {
    if (std::holds_alternative<Detour>(frame)) return true;
    return !has_promised && (has_promised = std::holds_alternative<Promise>(frame), true);
  }});
  acceptor(1).lose_power();
  controller().lose_power();
  controller().start();
  world.run_for(1s);
  EXPECT_FALSE(controller().force_recovery());  // it may only be slow

  world.run_for(5s);
  EXPECT_THAT(controller().status().reason, HasSubstr("Nodes 1 have promised"));
  EXPECT_THAT(controller().status().reason, HasSubstr("force-recovery"));
  ASSERT_TRUE(controller().force_recovery());
  publish(1);
  world.run_for(1s);
  EXPECT_EQ(world.ledger().acknowledgements(), 2u);
  acceptor(0).intercept({});
}

// Two acceptors vouch for an entry. One of them loses its disk, and catches up without hearing the
// other, so the next start passes the entry over. Then two of those that it heard begin to lie, and
// complete the certificate with the nonce of its earlier run.
class StaleStatement : public StalePromise {
 protected:
  void SetUp() override {
    StalePromise::SetUp();
    const SimDisk::Snapshot backup = acceptor(kRestored).disk().snapshot();
    for (uint8_t port : {kRestored, kHolder}) {
      acceptor(port).intercept({.on_send = [this, port](Port, const Frame& frame) {
        if (const auto* accepted = std::get_if<Accepted>(&frame))
          proofs[port].assign(accepted->proof.begin(), accepted->proof.end());
        return true;
      }});
    }
    controller().intercept({.on_send = [](Port port, const Frame& frame) {
      return !std::holds_alternative<Accept>(frame) || port <= Port(kHolder);
    }});
    world.publish(kSource, 64, /*with_publish_id=*/false);
    world.run_for(10ms);
    controller().lose_power();
    last = acceptor(kHolder).store().staged(kSource).at(0).entry;

    acceptor(kHolder).set_paused(true);
    acceptor(kRestored).lose_power();
    acceptor(kRestored).damage_disk().restore(backup);
    acceptor(kRestored).start();
    ASSERT_TRUE(world.run_until([&] { return !abstains(kRestored); }, 1s));

    // The closing entry is committed, but only one acceptor knows that so far.
    prevent_termination();
    controller().intercept({.on_send = [](Port port, const Frame& frame) {
      return !std::holds_alternative<Certificate>(frame) || port == Port(kRestored);
    }});
    controller().start();
    world.run_for(1s);
    ASSERT_TRUE(acceptor(kRestored).may_have_voted_past_its_log(kSource));
    controller().lose_power();
  }

  // Whether the reader puts the entry into its tree.
  bool is_taken_by(uint8_t reader) {
    for (uint8_t port : kLiars) {
      const Settings& settings = acceptor(port).settings();
      const Attestor liar(settings, settings.controllers[0]);
      proofs[port] = liar.attest({last->id()}, liar.nonces_in(proofs[kHolder]));
    }
    const auto hears_only_the_liar = [](Port, const Frame& frame) {
      const auto* detour = std::get_if<Detour>(&frame);
      return !detour || detour->from == Port(kLiars[1]) || is_frame<Poll>(detour->frame);
    };
    bool has_voted = false;
    acceptor(reader).intercept({.on_send =
                                    [&](Port, const Frame& frame) {
                                      const auto* copy = std::get_if<Copy>(&frame);
                                      has_voted |= copy && copy->digest == last->digest();
                                      return true;
                                    },
                                .on_receive = hears_only_the_liar});
    acceptor(kLiars[1]).intercept({.on_send = [](Port, const Frame& frame) {
      return !std::holds_alternative<Detour>(frame);
    }});
    for (const Frame& frame : {Frame(Certificate{last->index(), last->digest(), views(proofs)}),
                               Frame(Fetched{last->bytes()})}) {
      Bytes bytes;
      encode_frame(frame, bytes);
      acceptor(kLiars[1]).inject(Port(reader),
                                 Detour{kSource, Port(kLiars[1]), Port(reader), bytes});
      world.run_for(1200ms);
    }
    acceptor(reader).intercept({});
    return has_voted;
  }

  OwnedProofs proofs;
};

TEST_F(StaleStatement, IsNotTakenByAnAcceptorThatKnowsALaterRunOfItsAuthor) {
  EXPECT_FALSE(is_taken_by(kUnaware[0]));
}

TEST_F(StaleStatement, NorByOneThatHasRestartedAndKnowsNoRunOfItsAuthor) {
  acceptor(kRestored).lose_power();
  acceptor(kUnaware[0]).kill();
  acceptor(kUnaware[0]).start();
  world.run_for(1s);
  EXPECT_FALSE(is_taken_by(kUnaware[0]));
}

}  // namespace
}  // namespace toruscast::lab
