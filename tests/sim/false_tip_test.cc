// A controller restarts, and its neighbours name last entries or incarnations that it cannot use.
#include "consensus/attestor.h"
#include "lab/sim/keys.h"
#include "tests/sim/scripted_world.h"
#include "tests/wire/sign_again.h"
#include "wire/forced_jump.h"

namespace toruscast::lab {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr Incarnation kLastOfGeneration = first_incarnation_of(Generation(1)) - 1;

class FalseTip : public ScriptedWorld {
 protected:
  FalseTip() : ScriptedWorld("3x3x3") {}

  EntryPtr newest() { return acceptor(5).store().newest(kSource); }

  // The acceptor names this entry in each of its promises, and is otherwise honest.
  void name(uint8_t port, const EntryPtr& tip) {
    Machine& liar = acceptor(port);
    liar.intercept({.on_send = [&liar, tip](Port to, const Frame& frame) {
      if (!std::holds_alternative<Promise>(frame)) return true;
      Promise promise = std::get<Promise>(frame);
      promise.tip = tip->bytes();
      liar.inject(to, promise);
      return false;
    }});
  }

  EntryPtr empty_entry(const EntryPtr& previous, Incarnation incarnation, const Signer& signer) {
    return Entry::seal(header_after(kSource, previous.get(), incarnation), {},
                       controller().settings().cluster, signer);
  }

  void restart() {
    controller().lose_power();
    controller().start();
    world.run_for(10s);
  }

  void expect_to_publish(uint64_t left_out_seqs = 0) {
    EXPECT_EQ(controller().status().reason, "");
    publish(1);
    world.run_for(1s);
    EXPECT_THAT(nodes_not_at(Seq(2) + left_out_seqs), IsEmpty());
  }
};

TEST_F(FalseTip, AMessageUnderAStolenSigningKeyIsNotAdopted) {
  name(0, world.sign(kSource, newest(), newest()->header().incarnation, "forged"));
  restart();
  expect_to_publish();
}

TEST_F(FalseTip, NotEvenIfThreeNeighboursNameIt) {
  const EntryPtr forgery = world.sign(kSource, newest(), newest()->header().incarnation, "forged");
  for (uint8_t port : {0, 1, 2}) name(port, forgery);
  restart();
  EXPECT_THAT(nodes_not_at(Seq(1)), IsEmpty());
  EXPECT_THAT(controller().status().reason, HasSubstr("Nodes 1, 2, 3 name entries"));
  EXPECT_THAT(controller().status().reason, HasSubstr("stolen"));
  EXPECT_FALSE(controller().force_recovery());

  world.repair();
  restart();
  expect_to_publish();
}

// The key may sign entries up to its last seq, and an empty one stays below that. Its stamp would
// replace the controller's state, and its incarnation could be the last.
class RevokedKey : public FalseTip {
 protected:
  void SetUp() override {
    FalseTip::SetUp();
    const KeyPair successor = make_key(std::nullopt, NodeId(99), Generation());
    controller().settings().signer = controller_signer(successor.signer, kController, Generation());
    roll([&](std::vector<ControllerKey>& keys) { keys.push_back({successor.verifier}); });
    roll([&](std::vector<ControllerKey>& keys) { keys.front().last_seq = Seq(1); });
  }

  void roll(auto change) {
    for (NodeId node : world.nodes()) {
      world.machine(node).kill();
      change(world.machine(node).settings().controllers.front().keys);
    }
    world.repair();
    ASSERT_TRUE(world.settle(kCatchUpBound));
  }

  const Signer& revoked() { return *world.signing_keys().at(kSource); }
};

TEST_F(RevokedKey, GetsNoEmptyEntryDelivered) {
  const EntryPtr forgery = empty_entry(newest(), newest()->header().incarnation, revoked());
  name(0, forgery);
  restart();
  expect_to_publish();
  EXPECT_NE(world.ledger().entry(kSource, forgery->index())->id(), forgery->id());
}

TEST_F(RevokedKey, CannotUseUpTheIncarnations) {
  name(0, empty_entry(newest(), kLastOfGeneration, revoked()));
  restart();
  expect_to_publish();
}

// A thief can put another signature beside a true countersignature: by Ed25519 with the same key,
// or, as here, with another key that is listed. That twin has the same messages, and another
// digest.
class SignedAgain : public FalseTip {
 protected:
  explicit SignedAgain(uint8_t holders = 4) : holders(holders) {}

  void SetUp() override {
    FalseTip::SetUp();
    const KeyPair stolen = make_key(std::nullopt, NodeId(99), Generation());
    for (NodeId node : world.nodes()) {
      world.machine(node).kill();
      world.machine(node).settings().controllers.front().keys.push_back({stolen.verifier});
    }
    world.repair();
    ASSERT_TRUE(world.settle(kCatchUpBound));

    // The controller dies when the first few acceptors have vouched for its last entry.
    prevent_termination();
    controller().intercept({.on_send = [this](Port port, const Frame& frame) {
      return std::holds_alternative<Accept>(frame) && port < Port(holders);
    }});
    world.publish(kSource, 64, /*with_publish_id=*/false);
    world.run_for(10ms);
    controller().lose_power();
    controller().intercept({});

    const EntryPtr last = acceptor(0).store().staged(kSource).at(0).entry;
    twin = sign_again(*last, controller().settings().cluster, *stolen.signer);
    ASSERT_EQ(twin->header().body, last->header().body);
  }

  // The first acceptor offers the twin. The fifth restarts, and gets no entry from the others.
  void restart_beside_the_liar() {
    Machine& liar = acceptor(0);
    liar.intercept({.on_send = [&](Port out, const Frame& frame) {
      const auto* detour = std::get_if<Detour>(&frame);
      if (!detour) return true;
      Frame inner = *decode_frame(detour->frame);
      Bytes proof;
      if (auto* fetched = std::get_if<Fetched>(&inner)) fetched->entry = twin->bytes();
      if (auto* poll = std::get_if<Poll>(&inner); poll && poll->from == Port(0)) {
        poll->report.digest = twin->digest();
        poll->proof = proof =
            Attestor(liar.settings(), liar.settings().controllers[0]).prove(*poll);
      }
      Bytes bytes;
      encode_frame(inner, bytes);
      liar.inject(out, Detour{kSource, detour->from, detour->to, bytes});
      return false;
    }});
    acceptor(4).kill();
    acceptor(4).intercept({.on_receive = [&](Port, const Frame& frame) {
      const auto* detour = std::get_if<Detour>(&frame);
      return !detour || is_frame<Poll>(detour->frame) || detour->from == Port(0);
    }});
    acceptor(4).start();
    world.run_for(10s);
  }

  const uint8_t holders;
  EntryPtr twin;
};

TEST_F(SignedAgain, AnEntryIsNotAdoptedInPlaceOfTheTrueOne) {
  name(0, twin);
  restart();
  EXPECT_EQ(controller().status().reason, "");
  EXPECT_THAT(nodes_not_at(Seq(2)), IsEmpty());
}

// The liar's turn comes first, since the others' entries are held up for a while.
TEST_F(SignedAgain, NorByARestartedNeighbourThatHearsOfItsTrueHolders) {
  restart_beside_the_liar();
  EXPECT_THAT(acceptor(4).store().staged(kSource), IsEmpty());

  for (uint8_t port = 1; port < 6; ++port) acceptor(port).repair();
  world.run_for(kCatchUpBound);
  EXPECT_THAT(nodes_not_at(Seq(2)), IsEmpty());
}

// Only one honest acceptor holds the true entry, so it is one word against another.
class SignedAgainBesideOneHolder : public SignedAgain {
 protected:
  SignedAgainBesideOneHolder() : SignedAgain(/*holders=*/2) {}
};

TEST_F(SignedAgainBesideOneHolder, ARestartedNeighbourDoesNotTakeItOver) {
  restart_beside_the_liar();
  for (const StagedEntry& staged : acceptor(4).store().staged(kSource))
    EXPECT_NE(staged.entry->id(), twin->id());

  world.repair();
  world.run_for(kCatchUpBound);
  EXPECT_THAT(nodes_not_at(Seq(2)), IsEmpty());
}

// The liar refuses twice, and then promises and falls silent. The other refuses just that third
// bid, as it does if it has inherited the promise from its peers before it is asked.
TEST_F(FalseTip, APromiseThatIsNeverConfirmedDoesNotEndTheBidding) {
  std::array<int, 2> rounds{};
  for (const uint8_t port : {0, 1}) {
    acceptor(port).intercept({.on_send = [&, port](Port to, const Frame& frame) {
      if (!std::holds_alternative<Promise>(frame))
        return port != 0 || !std::holds_alternative<Rechecked>(frame);
      Promise promise = std::get<Promise>(frame);
      const int round = ++rounds[port];
      if (port == 0 ? round < 3 : round == 3) promise.granted = false;
      acceptor(port).inject(to, promise);
      return false;
    }});
  }
  restart();
  EXPECT_EQ(controller().status().reason, "");
  for (const uint8_t port : {0, 1}) acceptor(port).intercept({});
}

// The same, but the liar's promise names an entry, and it withholds the one before that.
TEST_F(FalseTip, APromiseWhoseEntriesAreWithheldDoesNotEndTheBidding) {
  const Incarnation incarnation = newest()->header().incarnation;
  const Signer& own = *controller().settings().signer;
  const EntryPtr tip = empty_entry(empty_entry(newest(), incarnation, own), incarnation, own);
  std::array<int, 2> rounds{};
  for (const uint8_t port : {0, 1}) {
    acceptor(port).intercept({.on_send = [&, port](Port to, const Frame& frame) {
      if (!std::holds_alternative<Promise>(frame)) return true;
      Promise promise = std::get<Promise>(frame);
      const int round = ++rounds[port];
      if (port == 0 ? round < 3 : round == 3) promise.granted = false;
      if (port == 0) promise.tip = tip->bytes();
      acceptor(port).inject(to, promise);
      return false;
    }});
  }
  restart();
  EXPECT_EQ(rounds[1], 3);  // an honest chain may take a whole turn
  world.run_for(5s);
  expect_to_publish();
  for (const uint8_t port : {0, 1}) acceptor(port).intercept({});
}

// The liar refuses every bid. The first acceptor's tail comes at one entry for each Fetch.
TEST_F(FalseTip, ALiarsRefusalsDoNotKeepASlowTailFromComing) {
  controller().intercept({.on_send = [](Port port, const Frame&) { return port == Port(0); }});
  for (int i = 0; i < 6; ++i, world.run_for(5ms)) world.publish(kSource, 64, false);
  controller().lose_power();
  Machine& liar = acceptor(5);
  liar.intercept({.on_send = [&liar](Port to, const Frame& frame) {
    if (!std::holds_alternative<Promise>(frame)) return true;
    Promise promise = std::get<Promise>(frame);
    promise.granted = false;
    liar.inject(to, promise);
    return false;
  }});
  bool is_asked = false;
  const auto note_fetch = [&](Port, const Frame& frame) {
    is_asked |= std::holds_alternative<Fetch>(frame);
    return true;
  };
  const auto take_one = [&](Port, const Frame& frame) {
    return !std::holds_alternative<Fetched>(frame) || std::exchange(is_asked, false);
  };
  controller().intercept({.on_send = note_fetch, .on_receive = take_one});
  controller().start();
  world.run_for(1min);
  EXPECT_THAT(nodes_not_at(Seq(7)), IsEmpty());
  controller().intercept({});
}

// Only the controller's own two keys can make such an entry.
TEST_F(FalseTip, OfTheLastIncarnationMakesNoBidOfTheNextGeneration) {
  name(0, empty_entry(newest(), kLastOfGeneration, *controller().settings().signer));
  restart();
  EXPECT_THAT(controller().status().reason, HasSubstr("revoke"));
  EXPECT_EQ(acceptor(1).status().sources[0].alarm, "");

  world.repair();
  restart();
  expect_to_publish();
}

TEST_F(FalseTip, ThatIsWithheldBesideADeadNeighbourIsNamedAndCanBeOverruled) {
  const Incarnation incarnation = newest()->header().incarnation;
  const Signer& own = *controller().settings().signer;
  name(0, empty_entry(empty_entry(newest(), incarnation, own), incarnation, own));
  acceptor(1).lose_power();
  controller().lose_power();
  controller().start();
  world.run_for(1s);
  EXPECT_FALSE(controller().force_recovery());  // an honest tail may take this long

  world.run_for(10s);
  EXPECT_THAT(controller().status().reason,
              HasSubstr("Nodes 1 name entries that they have not sent"));
  EXPECT_THAT(controller().status().reason, HasSubstr("force-recovery"));
  ASSERT_TRUE(controller().force_recovery());
  world.run_for(1s);
  expect_to_publish(forced_jump(controller().settings().nonce));
}

}  // namespace
}  // namespace toruscast::lab
