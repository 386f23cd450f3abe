#include "consensus/replicator.h"

#include "tests/consensus/rig.h"

namespace toruscast::lab {
namespace {

class ReplicatorTest : public ConsensusRig {
 protected:
  ReplicatorTest() : ConsensusRig(kController) {}

  // Every acceptor has decided nothing, and is sent what it can be.
  void lead(const EntryPtr& entry) {
    replicator.propose(entry);
    replicator.step();
    for (const Port port : context.ports) {
      context.reads[port.value].renew(context.now);
      replicator.receive(port, Progress{});
      replicator.send_next(port);
    }
  }

  Replicator replicator{context, stream, Incarnation(1)};
  const EntryPtr first = seal({});
};

TEST_F(ReplicatorTest, SendsACertificateOnceFourHaveAcceptedThatVeryEntry) {
  lead(first);
  const auto accept = [&](uint8_t port, const EntryPtr& entry) {
    replicator.receive(Port(port), Accepted{Index(1), entry->digest(), as_bytes("proof")});
    replicator.step();
    return sent<Certificate>(Port(5)).size();
  };
  for (const uint8_t port : {0, 1, 2, 2}) EXPECT_EQ(accept(port, first), 0u);
  EXPECT_EQ(accept(3, seal({})), 0u);
  EXPECT_EQ(accept(4, first), 1u);
}

TEST_F(ReplicatorTest, ACommitIsDurableOnlyOnceFourHaveSyncedIt) {
  lead(first);
  for (const uint64_t unsynced : {1, 0}) {
    for (const uint8_t port : {0, 1, 2, 3}) {
      EXPECT_EQ(replicator.durably_committed(), Seq(0));
      replicator.receive(
          Port(port),
          Progress{.committed = Index(1), .digest = first->digest(), .unsynced = unsynced});
      replicator.step();
    }
    EXPECT_EQ(replicator.committed(), Index(1));
  }
  EXPECT_EQ(replicator.durably_committed(), Seq(1));
}

TEST_F(ReplicatorTest, IsForkedOnlyOnTheWordOfMoreThanMayLie) {
  lead(first);
  for (const uint8_t port : {0, 1, 2}) {
    EXPECT_FALSE(replicator.is_forked());
    replicator.receive(Port(port), Progress{Index(1), seal({})->digest()});
  }
  EXPECT_TRUE(replicator.is_forked());
}

TEST_F(ReplicatorTest, FetchesBackWhatItsLogLacksAndAsksOnceOnEachConnection) {
  const EntryPtr second = seal(first);
  log->skip_to(kSource, Index(2));
  lead(second);
  EXPECT_TRUE(sent<Accept>(Port(0)).empty());
  replicator.link_down(Port(3));
  replicator.send_next(Port(0));
  EXPECT_EQ(sent<Fetch>(Port(2)).size(), 1u);
  EXPECT_EQ(sent<Fetch>(Port(3)).size(), 2u);

  replicator.receive(Port(2), Fetched{seal({})->bytes()});
  EXPECT_FALSE(replicator.send_next(Port(0)));
  replicator.receive(Port(3), Fetched{first->bytes()});
  ASSERT_TRUE(replicator.send_next(Port(0)));
  EXPECT_TRUE(same_bytes(sent<Accept>(Port(0)).at(0).entry, first->bytes()));
}

}  // namespace
}  // namespace toruscast::lab
