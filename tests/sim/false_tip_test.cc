// A controller restarts, and its neighbours name last entries or incarnations that it cannot use.
#include "lab/sim/keys.h"
#include "tests/sim/scripted_world.h"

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

  void expect_to_publish() {
    EXPECT_EQ(controller().status().reason, "");
    publish(1);
    world.run_for(1s);
    EXPECT_THAT(nodes_not_at(Seq(2)), IsEmpty());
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
  expect_to_publish();
}

}  // namespace
}  // namespace toruscast::lab
