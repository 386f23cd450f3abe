// One signed change revokes a controller of a running cluster. The ledger sees to it that no node
// has decided an entry past the fence, and that all nodes adopt the same one.
#include "consensus/attestor.h"
#include "tests/keys/busy_world.h"
#include "torus/sentinels.h"

namespace toruscast::lab {
namespace {

using testing::IsEmpty;

class LiveRevocation : public BusyWorld, public testing::WithParamInterface<int> {
 protected:
  // Returns once some node has adopted the first of its two versions.
  void begin(const std::vector<Source>& publishers) {
    excused = kController;
    change = world.sign_revocation({.source = kSource, .unused_seqs = 0});
    ASSERT_TRUE(publish_until(publishers,
                              [&] { return push(change) || newest().version >= change.version; }));
  }

  EntryId fence() { return newest().controller(kSource)->fences.at(0).last.value(); }

  void expect_a_clean_start() {
    world.reimage_controller(kSource);
    controller().publisher()->abandon_waiting();
    world.repair();
    const MessageId first = world.publish(kSource);
    expect_all_well();
    EXPECT_TRUE(world.ledger().acknowledged_at(first));
  }

  // The test speaks for the controller from now on. All its neighbours vouch for one more entry.
  EntryPtr take_over_and_propose(std::vector<uint8_t> ports) {
    const EntryPtr last = controller().store().newest(kSource);
    world.ledger().compromise(kSource);
    const auto overhear = [this](Port port, const Frame& frame) {
      if (const auto* said = std::get_if<Accepted>(&frame))
        proofs[port.value].assign(said->proof.begin(), said->proof.end());
      return false;
    };
    controller().intercept(
        {.on_send = [](Port, const Frame&) { return false; }, .on_receive = overhear});
    for (Port port : world.ports()) world.network().reset(kController, port);
    world.run_for(50ms);
    EntryPtr entry = world.sign(kSource, last, last->header().incarnation, "held back");
    for (const uint8_t port : ports) {
      controller().inject(Port(port), Lead{last->header().incarnation, last->index()});
      controller().inject(Port(port), Accept{entry->bytes()});
    }
    world.run_for(20ms);
    return entry;
  }

  ManifestChange change;
  OwnedProofs proofs;
};

TEST_F(LiveRevocation, StopsAnAttackerThatGoesOnPublishingAndNobodyElse) {
  begin(world.sources());
  const Time stopped = now();
  ASSERT_TRUE(publish_until(world.sources(), [&] { return push(change); }));
  EXPECT_LT(now() - stopped, 3s);
  publish_for(world.sources(), 500ms);
  EXPECT_LE(longest_pause, 20ms);
  EXPECT_EQ(world.ledger().last_entry(kSource)->id(), fence());
  EXPECT_THAT(nodes_not_at(world.ledger().last_seq(kSource)), IsEmpty());
  expect_a_clean_start();
}

TEST_F(LiveRevocation, IsFinishedWithoutItsCarrier) {
  begin(world.sources());
  world.run_for(20ms);
  carrier().lose_power();
  world.run_for(5s);
  EXPECT_THAT(
      nodes_where([&](Machine& each) { return each.manifest_version() != change.last_version(); }),
      IsEmpty());
  expect_a_clean_start();
}

TEST_F(LiveRevocation, SettlesNothingUntilTheFence) {
  const EntryPtr entry = take_over_and_propose({0, 1, 2, 3, 4, 5});
  prevent_termination();
  begin({kOther});
  world.run_for(100ms);
  for (Port port : world.ports()) acceptor(port.value).intercept({});
  ASSERT_TRUE(publish_until({kOther}, [&] {
    EXPECT_TRUE(!newest().awaits_fence() ||
                world.ledger().quorum_audit().settled(kSource) < entry->index());
    return HasFailure() || push(change);
  }));
  EXPECT_EQ(fence(), entry->id());
  world.run_for(2s);
  EXPECT_EQ(carrier().quorum().settled(kSource), entry->index());
}

// The parameter is the time since the first version, in milliseconds.
TEST_P(LiveRevocation, OutlastsAPowerCut) {
  begin(world.sources());
  world.run_for(GetParam() * 1ms);
  for (const NodeId node : world.nodes()) world.machine(node).lose_power();
  for (const NodeId node : world.nodes()) world.machine(node).start();
  ASSERT_TRUE(publish_until({}, [&] { return push(change); }));
  expect_a_clean_start();
}

TEST_P(LiveRevocation, AnAccomplicesLateFourthVoteIsWithinTheFence) {
  const EntryPtr entry = take_over_and_propose({0, 1, 2, 5});
  prevent_termination();
  for (const uint8_t port : {0, 1, 2})
    controller().inject(Port(port), Certificate{entry->index(), entry->digest(), views(proofs)});
  begin({kOther});
  world.run_for(GetParam() * 1ms);
  ASSERT_EQ(world.ledger().entry(kSource, entry->index()), nullptr);
  world.ledger().turned_rogue(acceptor(5).id());
  acceptor(5).inject_copy_everywhere(*entry);
  ASSERT_TRUE(publish_until({kOther}, [&] { return push(change); }));
  EXPECT_EQ(fence(), entry->id());
  expect_a_clean_start();
}

TEST_P(LiveRevocation, AnAccomplicesLateCertificateIsDeliveredEverywhereOrNowhere) {
  const EntryPtr entry = take_over_and_propose({0, 1, 2, 3, 4, 5});
  prevent_termination();
  begin({kOther});
  world.run_for(GetParam() * 1ms);
  Bytes frame;
  encode_frame(Certificate{entry->index(), entry->digest(), views(proofs)}, frame);
  for (Port port : world.ports()) acceptor(port.value).intercept({});
  for (const uint8_t to : {0, 1, 2, 3})
    acceptor(5).inject(Port(to), Detour{kSource, Port(5), Port(to), frame});
  ASSERT_TRUE(publish_until({kOther}, [&] { return push(change); }));
  EXPECT_THAT(
      nodes_where([&](Machine& each) { return each.store().newest(kSource)->id() != fence(); }),
      IsEmpty());
  expect_a_clean_start();
}

TEST_P(LiveRevocation, NeighboursThatWakeLateForkNobody) {
  const EntryPtr entry = take_over_and_propose({0, 1, 2, 3});
  prevent_termination();
  for (const uint8_t port : {0, 1, 2, 3}) {
    acceptor(port).set_paused(true);
    controller().inject(Port(port), Certificate{entry->index(), entry->digest(), views(proofs)});
  }
  begin({kOther});
  for (Port port : world.ports()) acceptor(port.value).intercept({});
  world.run_for(GetParam() * 1ms);
  for (const uint8_t port : {0, 1, 2, 3}) acceptor(port).set_paused(false);
  ASSERT_TRUE(publish_until({kOther}, [&] { return push(change); }));
  world.run_for(5s);
  EXPECT_THAT(
      nodes_where([&](Machine& each) { return each.store().newest(kSource)->id() != fence(); }),
      IsEmpty());
  expect_a_clean_start();
}

// The neighbours stop voting after 1,500 ms. The sentinels report after 2,200, and agree after
// 2,600, since they wait for the one that has been revoked.
INSTANTIATE_TEST_SUITE_P(AtEachStage, LiveRevocation,
                         testing::Values(0, 700, 1490, 1495, 1500, 1695, 1800, 2000, 2195, 2400,
                                         2590, 2593, 2596, 2599, 2602, 2605));

}  // namespace
}  // namespace toruscast::lab
