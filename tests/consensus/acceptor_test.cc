#include "consensus/acceptor.h"

#include "tests/consensus/rig.h"

namespace toruscast::lab {
namespace {

using Peers = std::initializer_list<uint8_t>;  // by the controller's ports to them

// The acceptor on the controller's port 0. Peers 2 to 5 can reach it without the controller.
class AcceptorTest : public ConsensusRig {
 protected:
  AcceptorTest() : ConsensusRig(node_of(0)) {}

  static NodeId node_of(uint8_t peer) {
    return Shape::parse("3x3x3")->neighbour(kController, Port(peer));
  }

  void step(Duration time = 1ms) {
    context.now += time;
    acceptor.step();
  }
  void step_and_sync(Duration time = 1ms) {
    step(time);
    for (int round = 0; round < 3; ++round) {
      sync();
      step();
    }
  }
  void hear(uint8_t peer, const Frame& frame) {
    Bytes bytes;
    encode_frame(frame, bytes);
    acceptor.receive(peer == 1 ? controller : Port(peer),
                     Detour{kSource, Port(peer), Port(0), bytes});
  }
  // They answer its Poll, and are locked on this entry if there is one. Every run's nonce is 1.
  void report(Peers peers, const EntryPtr& lock = {}) {
    for (const uint8_t peer : peers) {
      Poll poll{.from = Port(peer),
                .to = Port(0),
                .nonce = 1,
                .number = 1,
                .echo = 1,
                .your_nonce = 1,
                .report = {kSound},
                .your_number = 1};
      if (lock)
        poll.report = {kSound, Incarnation(1), Incarnation(1), lock->index(), lock->digest()};
      const Settings theirs = settings_of(node_of(peer));
      const Bytes proof = Attestor(theirs, theirs.controllers[0]).prove(poll);
      poll.proof = proof;
      hear(peer, poll);
    }
    step_and_sync();
  }
  static OwnedProofs accepted_by(Peers peers, const EntryPtr& entry) {
    OwnedProofs proofs;
    for (const uint8_t peer : peers) {
      const Settings theirs = settings_of(node_of(peer));
      proofs[peer] =
          Attestor(theirs, theirs.controllers[0]).attest({entry->id()}, {1, 1, 1, 1, 1, 1});
    }
    return proofs;
  }
  void gossip(Peers authors, const EntryPtr& entry) {
    hear(2, Certificate{entry->index(), entry->digest(), views(accepted_by(authors, entry))});
    step();
  }
  // The indexes that it has asked peer 2 for.
  std::vector<uint64_t> fetches() const {
    std::vector<uint64_t> indexes;
    for (const Detour& detour : sent<Detour>(Port(2))) {
      if (is_frame<Fetch>(detour.frame))
        indexes.push_back(std::get<Fetch>(*decode_frame(detour.frame)).last.value);
    }
    return indexes;
  }
  void supply(const EntryPtr& entry) {
    hear(2, Fetched{entry->bytes()});
    step_and_sync();
  }

  const Port controller = *stream.source_port();
  Acceptor acceptor{context, stream, controller};
  const EntryPtr first = seal({});
  const EntryPtr second = seal(first);
};

TEST_F(AcceptorTest, PromisesNothingWhileOnlyThreePeersHaveAnswered) {
  acceptor.receive(Prepare{Incarnation(3), 7});
  report({2, 3, 4});
  EXPECT_TRUE(acceptor.obstacle());
  EXPECT_TRUE(sent<Promise>(controller).empty());
}

TEST_F(AcceptorTest, PromisesOnlyWhatIsOnItsDisk) {
  report({2, 3, 4, 5});
  acceptor.receive(Prepare{Incarnation(3), 7});
  step();
  EXPECT_TRUE(sent<Promise>(controller).empty());
  step_and_sync();
  EXPECT_TRUE(sent<Promise>(controller).at(0).granted);
}

TEST_F(AcceptorTest, PromisesAnIncarnationToOneRunOnly) {
  report({1, 2, 3, 4, 5});
  for (const uint64_t nonce : {7, 8, 7}) {
    acceptor.link_down();
    acceptor.receive(Prepare{Incarnation(3), nonce});
    step_and_sync(100ms);
    EXPECT_EQ(sent<Promise>(controller).back().granted, nonce == 7);
  }
}

TEST_F(AcceptorTest, StagesNothingForALeaderBelowItsPromise) {
  acceptor.receive(Prepare{Incarnation(3), 7});
  report({1, 2, 3, 4, 5});
  acceptor.receive(Lead{Incarnation(1), Index(1)});
  acceptor.receive(Accept{first->bytes()});
  step_and_sync();
  EXPECT_TRUE(log->staged(kSource).empty());
  EXPECT_TRUE(sent<Progress>(controller).at(0).diverged);
}

TEST_F(AcceptorTest, AcceptsAfterTheSyncAndVotesAfterACertificateOfFour) {
  report({1, 2, 3, 4, 5});
  acceptor.receive(Lead{Incarnation(1), Index(1)});
  step_and_sync();
  acceptor.receive(Accept{first->bytes()});
  step();
  EXPECT_TRUE(sent<Accepted>(controller).empty());
  step_and_sync();
  EXPECT_EQ(sent<Accepted>(controller).at(0).digest, first->digest());

  acceptor.receive(Certificate{Index(1), first->digest(), views(accepted_by({0, 1, 2}, first))});
  step_and_sync();
  EXPECT_FALSE(stream.has_voted(Index(1)));
  acceptor.receive(Certificate{Index(1), first->digest(), views(accepted_by({0, 1, 2, 3}, first))});
  step_and_sync();
  EXPECT_TRUE(stream.has_voted(Index(1)));
}

TEST_F(AcceptorTest, KeepsItsLockWhenALaterLeaderProposesARival) {
  report({1, 2, 3, 4, 5});
  for (const EntryPtr& entry : {first, seal({}, 2)}) {
    acceptor.link_down();
    acceptor.receive(Lead{entry->header().incarnation, Index(1)});
    acceptor.receive(Accept{entry->bytes()});
    step_and_sync();
  }
  EXPECT_EQ(log->staged(kSource).at(0).entry->id(), first->id());
  EXPECT_EQ(sent<Locked>(controller).at(0).digest, first->digest());
}

TEST_F(AcceptorTest, CatchesUpByInheritingItsPeersLocks) {
  report({1, 2, 3, 4, 5}, second);
  step_and_sync(200ms);
  supply(second);
  supply(seal({}));
  EXPECT_TRUE(acceptor.obstacle());
  supply(first);
  EXPECT_EQ(fetches(), (std::vector<uint64_t>{2, 1}));
  EXPECT_FALSE(acceptor.obstacle());
  ASSERT_EQ(log->staged(kSource).size(), 2u);
  for (const StagedEntry& staged : log->staged(kSource)) EXPECT_TRUE(staged.is_locked());
}

TEST_F(AcceptorTest, AcceptsLateOnlyOnTheWordOfMorePeersThanMayLie) {
  report({1, 2, 3, 4, 5});
  gossip({2, 3}, second);
  EXPECT_TRUE(fetches().empty());
  gossip({2, 3, 4}, second);
  supply(second);
  EXPECT_TRUE(log->staged(kSource).empty());
  step(100ms);
  supply(first);
  EXPECT_EQ(fetches(), (std::vector<uint64_t>{2, 1, 1}));
  EXPECT_TRUE(log->staged(kSource).at(1).vouched);
}

TEST_F(AcceptorTest, AcceptsNothingLateThatAThiefCouldHaveMade) {
  report({1, 2, 3, 4, 5});
  seal_as_a_thief();
  const EntryPtr forged = seal({});
  gossip({2, 3, 4}, forged);
  ASSERT_FALSE(fetches().empty());
  supply(forged);
  EXPECT_TRUE(log->staged(kSource).empty());
}

TEST_F(AcceptorTest, FollowsACertificateDownToTheEntryThatItMustVoteFor) {
  report({1, 2, 3, 4, 5});
  gossip({2, 3, 4, 5}, second);
  step(100ms);
  supply(second);
  supply(seal({}));
  EXPECT_FALSE(stream.has_voted(Index(1)));
  supply(first);
  EXPECT_EQ(fetches(), (std::vector<uint64_t>{2, 1}));
  EXPECT_TRUE(stream.has_voted(Index(1)));
}

}  // namespace
}  // namespace toruscast::lab
