#include "consensus/recovery.h"

#include "tests/consensus/rig.h"

namespace toruscast::lab {
namespace {

using Phase = Recovery::Phase;
using Ports = std::initializer_list<uint8_t>;

// The controller's disk knows of incarnation 5, and has no entry.
class RecoveryTest : public ConsensusRig {
 protected:
  RecoveryTest() : ConsensusRig(kController) {
    log->set_acceptor_state(kSource, {.promised = Incarnation(5)});
    recovery.emplace(context, stream, check, context.now);
    step();
  }

  Phase step(Duration time = 1ms) {
    sync();
    outcome = recovery->step(context.now += time);
    EXPECT_EQ(outcome.has_value(), recovery->phase() == Phase::kDone);
    return recovery->phase();
  }
  Phase note(Ports ports) {
    for (const uint8_t port : ports)
      recovery->receive(Port(port), Noted{sent<Bid>(Port(port)).back().incarnation});
    return step();
  }
  Phase promise(Ports ports, const EntryPtr& tip = {}, bool forgot = false) {
    for (const uint8_t port : ports) {
      const Prepare prepare = sent<Prepare>(Port(port)).back();
      recovery->receive(Port(port), Promise{prepare.nonce, prepare.incarnation, true, forgot,
                                            tip ? tip->bytes() : ByteSpan()});
    }
    return step();
  }
  // They answer every Recheck, for longer than the controller waits for the others.
  Phase confirm(Ports ports) {
    for (int round = 0; round < 6 && !outcome; ++round) {
      for (const uint8_t port : ports)
        recovery->receive(Port(port), Rechecked{sent<Recheck>(Port(port)).back().promises});
      step(150ms);
    }
    return recovery->phase();
  }

  RestartCheck check{context, stream, context.now};
  std::optional<Recovery> recovery;
  std::optional<Recovery::Outcome> outcome;
};

TEST_F(RecoveryTest, GoesThroughItsPhasesInOrder) {
  const EntryPtr first = seal({});
  const EntryPtr second = seal(first);
  quorum.set_end(Index(3));

  EXPECT_EQ(note({0, 1, 2}), Phase::kBidding);
  EXPECT_TRUE(sent<Prepare>(Port(0)).empty());
  ASSERT_EQ(note({3}), Phase::kPreparing);
  EXPECT_EQ(promise({0, 1, 2, 3}), Phase::kPreparing);
  EXPECT_EQ(promise({4}, second), Phase::kFetchingTails);

  step(100ms);
  ASSERT_EQ(sent<Fetch>(Port(4)).size(), 1u);
  recovery->receive(Port(4), Fetched{first->bytes()});
  EXPECT_EQ(step(), Phase::kConfirming);
  EXPECT_EQ(confirm({0, 1, 2, 3, 4}), Phase::kAskingSentinels);
  EXPECT_FALSE(recovery->force());

  quorum.set_end(Index(2));
  ASSERT_EQ(step(), Phase::kDone);
  EXPECT_EQ(outcome->incarnation, Incarnation(6));
  EXPECT_EQ(outcome->tail.lowest()->id(), first->id());
  EXPECT_EQ(outcome->tail.top()->id(), second->id());
}

TEST_F(RecoveryTest, GoesBackWhenAPromiseIsLostWithItsLink) {
  note({0, 1, 2, 3, 4});
  ASSERT_EQ(promise({0, 1, 2, 3, 4}), Phase::kConfirming);
  recovery->link_down(Port(4));
  EXPECT_EQ(step(), Phase::kPreparing);
}

TEST_F(RecoveryTest, AddsUpNoPromisesOfDifferentMoments) {
  note({0, 1, 2, 3});
  promise({0});
  confirm({0});
  promise({1, 2, 3, 4});
  EXPECT_EQ(confirm({1, 2, 3, 4}), Phase::kConfirming);
  EXPECT_EQ(confirm({0}), Phase::kDone);
}

TEST_F(RecoveryTest, PrefersALaterIncarnationToALongerChain) {
  const EntryPtr old = seal({}, 1);
  const EntryPtr rival = seal({}, 2);
  note({0, 1, 2, 3});
  promise({0}, seal(old, 1));
  step(100ms);
  recovery->receive(Port(0), Fetched{old->bytes()});
  promise({1, 2, 3, 4}, rival);
  ASSERT_EQ(confirm({0, 1, 2, 3, 4}), Phase::kDone);
  EXPECT_EQ(outcome->tail.top()->id(), rival->id());
}

TEST_F(RecoveryTest, ANeighbourThatWithholdsItsTailHasNotAnswered) {
  note({0, 1, 2, 3});
  promise({0}, seal(seal({})));
  promise({1, 2, 3, 4});
  step(100ms);
  recovery->receive(Port(0), Fetched{seal({})->bytes()});
  EXPECT_EQ(confirm({0, 1, 2, 3, 4}), Phase::kFetchingTails);
  EXPECT_EQ(sent<Fetch>(Port(0)).size(), 1u);
  step(5s);
  EXPECT_EQ(sent<Fetch>(Port(0)).size(), 2u);

  promise({5});
  ASSERT_EQ(confirm({1, 2, 3, 4, 5}), Phase::kDone);
  EXPECT_TRUE(outcome->tail.empty());
}

TEST_F(RecoveryTest, AdoptsNothingThatAThiefOfTheSigningKeyCouldHaveMade) {
  seal_as_a_thief();
  note({0, 1, 2, 3});
  promise({0}, seal({}));
  promise({1, 2, 3, 4, 5});
  ASSERT_EQ(confirm({0, 1, 2, 3, 4, 5}), Phase::kDone);
  EXPECT_TRUE(outcome->tail.empty());
}

TEST_F(RecoveryTest, CannotBeForcedPastThreeLostDisks) {
  note({0, 1, 2, 3});
  promise({0, 1, 2}, {}, /*forgot=*/true);
  EXPECT_EQ(promise({3, 4, 5}), Phase::kPreparing);
  EXPECT_FALSE(recovery->force());
}

TEST_F(RecoveryTest, GoesOnWithABareMajorityOnlyIfItIsForced) {
  note({0, 1, 2, 3});
  promise({0, 1, 2, 3});
  EXPECT_EQ(confirm({0, 1, 2, 3}), Phase::kPreparing);
  ASSERT_TRUE(recovery->force());
  EXPECT_EQ(confirm({0, 1, 2, 3}), Phase::kDone);
}

TEST_F(RecoveryTest, BidsAgainAboveARefusal) {
  note({0, 1, 2, 3});
  recovery->receive(Port(0), Promise{sent<Prepare>(Port(0)).back().nonce, Incarnation(70)});
  EXPECT_EQ(step(100ms), Phase::kBidding);
  step();
  EXPECT_EQ(sent<Bid>(Port(5)).back().incarnation, Incarnation(71));
}

}  // namespace
}  // namespace toruscast::lab
