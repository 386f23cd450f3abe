// One signed change revokes a controller of a running cluster. The ledger sees to it that no node
// has decided an entry past the fence, and that all nodes adopt the same one.
#include <gtest/gtest-spi.h>

#include "consensus/attestor.h"
#include "tests/keys/busy_world.h"
#include "torus/sentinels.h"

namespace toruscast::lab {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class LiveRevocation : public BusyWorld, public testing::WithParamInterface<int> {
 protected:
  explicit LiveRevocation(std::vector<std::string> state_topics = {})
      : BusyWorld(1, std::move(state_topics)) {}

  // Returns once some node has adopted the first of its two versions.
  void begin(const std::vector<Source>& publishers, Seq good_state_until = {}) {
    excused = kController;
    change = world.sign_revocation(
        {.source = kSource, .good_state_until = good_state_until, .unused_seqs = 0});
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

  void expect_all_at_the_fence() {
    world.run_for(5s);
    EXPECT_THAT(
        nodes_where([&](Machine& each) { return each.store().newest(kSource)->id() != fence(); }),
        IsEmpty());
  }

  std::string obstacle() { return carrier().manifests().pusher().push(change, now())->obstacle; }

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

TEST_F(LiveRevocation, IsNotHeldUpByTwoAccomplicesThatFallSilent) {
  begin(world.sources());
  const Time stopped = now();
  for (const uint8_t port : {0, 2}) acceptor(port).lose_power();
  ASSERT_TRUE(publish_until(world.sources(), [&] { return push(change); }));
  EXPECT_LT(now() - stopped, 5s);
  expect_a_clean_start();
}

TEST_F(LiveRevocation, TakesInAnEntryOfWhichTwoHoldersHaveDied) {
  prevent_termination();
  controller().intercept({.on_send = [](Port port, const Frame& frame) {
    return port == Port(1) || (port < Port(4) && !std::holds_alternative<Certificate>(frame));
  }});
  publish(1);
  const EntryPtr entry = world.ledger().proposals(kSource).back();
  begin({kOther});
  for (const uint8_t port : {0, 2}) acceptor(port).lose_power();
  ASSERT_TRUE(publish_until({kOther}, [&] { return push(change); })) << obstacle();
  EXPECT_EQ(fence(), entry->id());
  expect_all_at_the_fence();
  expect_a_clean_start();
}

// Votes do not wait for the disk. So a node may have delivered an entry whose voters, after a power
// cut, know only that they have staged it.
TEST_F(LiveRevocation, TakesInWhatRestartedNeighboursMayHaveVotedFor) {
  const EntryPtr entry = take_over_and_propose({0, 1, 2, 3, 4, 5});
  prevent_termination();
  for (Port port : world.ports()) acceptor(port.value).lose_power();
  for (Port port : world.ports()) acceptor(port.value).start();
  begin({kOther});
  ASSERT_TRUE(publish_until({kOther}, [&] { return push(change); }));
  EXPECT_EQ(fence(), entry->id());
  expect_all_at_the_fence();
  expect_a_clean_start();
}

// The neighbours have restarted, so the last entry is delivered only after the fence.
class RevocationWithAnUndeliveredEnd : public LiveRevocation {
 protected:
  RevocationWithAnUndeliveredEnd() : LiveRevocation({"routes"}) {}

  Seq good_seq_of_a_fence_at(const Entry& entry) {
    for (Port port : world.ports()) acceptor(port.value).lose_power();
    for (Port port : world.ports()) acceptor(port.value).start();
    begin({kOther}, Seq(1));
    EXPECT_TRUE(publish_until({kOther}, [&] { return push(change); }));
    EXPECT_EQ(fence(), entry.id());
    return newest().controller(kSource)->fences.at(0).good_state_until;
  }
};

TEST_F(RevocationWithAnUndeliveredEnd, KeepsTheGoodState) {
  prevent_termination();
  controller().intercept({.on_send = [](Port, const Frame& frame) {
    return !std::holds_alternative<Certificate>(frame);
  }});
  publish(1);
  controller().lose_power();
  const EntryPtr entry = world.ledger().proposals(kSource).back();
  EXPECT_EQ(good_seq_of_a_fence_at(*entry), Seq(1));
}

TEST_F(RevocationWithAnUndeliveredEnd, KeepsNoStateIfItsStampIsFalse) {
  const EntryPtr last = controller().store().newest(kSource);
  prevent_termination();
  const EntryPtr unstamped = take_over_and_propose({});
  Bytes body;
  append_message(body, {.topic = "routes", .key = "forged", .data = as_bytes("value")});
  append_stamp(body, last->stamp());
  const EntryPtr entry = Entry::seal(unstamped->header(), body, controller().settings().cluster,
                                     *world.signing_keys().at(kSource));
  for (Port port : world.ports()) {
    controller().inject(port, Lead{last->header().incarnation, last->index()});
    controller().inject(port, Accept{entry->bytes()});
  }
  world.run_for(20ms);
  EXPECT_EQ(good_seq_of_a_fence_at(*entry), Seq());
}

// The rival locks keep the neighbours from catching up.
class RevocationBesideRivals : public LiveRevocation {
 protected:
  EntryPtr lock_and_restart(const std::vector<uint8_t>& rival_ports) {
    const EntryPtr last = controller().store().newest(kSource);
    prevent_termination();
    const EntryPtr entry = take_over_and_propose({0, 1, 2});
    const EntryPtr rival = world.sign(kSource, last, last->header().incarnation, "rival");
    for (const uint8_t port : rival_ports) {
      controller().inject(Port(port), Lead{last->header().incarnation, last->index()});
      controller().inject(Port(port), Accept{rival->bytes()});
    }
    world.run_for(20ms);
    for (Port port : world.ports()) acceptor(port.value).lose_power();
    for (Port port : world.ports()) acceptor(port.value).start();
    return entry;
  }
};

TEST_F(RevocationBesideRivals, TakesTheOneThatMayHaveHadACertificate) {
  const EntryPtr entry = lock_and_restart({3, 4});
  begin({kOther});
  const Time stopped = now();
  ASSERT_TRUE(publish_until({kOther}, [&] { return push(change); }));
  EXPECT_LT(now() - stopped, 5s);
  EXPECT_EQ(fence(), entry->id());
  expect_all_at_the_fence();
  expect_a_clean_start();
}

TEST_F(RevocationBesideRivals, WaitsForTheOperatorIfEitherMayHaveBeenDelivered) {
  const EntryPtr entry = lock_and_restart({3, 4, 5});
  begin({kOther});
  world.run_for(10s);
  EXPECT_THAT(obstacle(), HasSubstr("force-fence"));
  nodes_where([](Machine& each) { return each.manifests().fences().force().has_value(); });
  ASSERT_TRUE(publish_until({kOther}, [&] { return push(change); }));
  EXPECT_EQ(fence().index + 1, entry->index());
  expect_a_clean_start();
}

using KnownIssueOfAFenceWithTwoHolders = LiveRevocation;

// See journal/bugs/fence-waits-for-a-third-holder.md.
TEST_F(KnownIssueOfAFenceWithTwoHolders, ItWaitsUntilTheSilentNeighbourIsBack) {
  prevent_termination();
  take_over_and_propose({0, 2});
  for (Port port : world.ports()) acceptor(port.value).lose_power();
  for (const uint8_t port : {0, 1, 2, 3, 4}) acceptor(port).start();
  begin({kOther});
  world.run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(newest().awaits_fence()), "awaits_fence");
  acceptor(5).start();
  ASSERT_TRUE(publish_until({kOther}, [&] { return push(change); }));
  expect_a_clean_start();
}

// The plane z = 0 has the controller and four of its neighbours, and so can deliver by itself.
class RevocationWithoutAPlane : public LiveRevocation {
 protected:
  void for_the_plane(const std::function<void(Machine&)>& act) {
    for (NodeId node; node.value < 16; ++node) act(world.machine(node));
  }
  void set_cut(bool is_cut) {
    for_the_plane([&](Machine& each) {
      for (const uint8_t port : {4, 5}) world.network().set_cut(each.id(), Port(port), is_cut);
    });
  }
  // The honest controller acknowledges these, and only its plane delivers them.
  void publish_in_the_plane(int messages) {
    world.ask_for_early_answers();
    publish(messages - 1);
    const MessageId last = world.publish(kSource);
    ASSERT_TRUE(
        world.run_until([&] { return world.ledger().acknowledged_at(last).has_value(); }, 30s));
    world.run_for(100ms);
    ASSERT_EQ(world.machine(NodeId(10)).delivered(kSource), world.ledger().last_seq(kSource));
    ASSERT_LT(carrier().delivered(kSource), world.ledger().last_seq(kSource));
  }
  void revoke_and_wait_in_vain() {
    begin({kOther});
    publish_for({kOther}, 10s);
    ASSERT_TRUE(newest().awaits_fence());
    EXPECT_THAT(obstacle(), HasSubstr("Bring back nodes 1, 3, 4, 12."));
  }
  void expect_nothing_void() {
    ASSERT_TRUE(publish_until({kOther}, [&] { return push(change); }));
    EXPECT_EQ(world.ledger().last_entry(kSource)->id(), fence());
    expect_all_at_the_fence();
    expect_a_clean_start();
  }
};

TEST_F(RevocationWithoutAPlane, WaitsWhileItIsCutOffAndKeepsWhatItDelivers) {
  set_cut(true);
  publish_in_the_plane(3);
  revoke_and_wait_in_vain();
  publish_in_the_plane(2 * kWindowEntries);
  set_cut(false);
  expect_nothing_void();
}

TEST_F(RevocationWithoutAPlane, WaitsWhileItIsPaused) {
  const EntryPtr entry = take_over_and_propose({0, 1, 2, 3});
  for_the_plane([](Machine& each) { each.set_paused(true); });
  for (const uint8_t port : {0, 1, 2, 3})
    controller().inject(Port(port), Certificate{entry->index(), entry->digest(), views(proofs)});
  revoke_and_wait_in_vain();
  for_the_plane([](Machine& each) { each.set_paused(false); });
  expect_nothing_void();
  EXPECT_EQ(fence(), entry->id());
}

TEST_F(RevocationWithoutAPlane, WaitsWhileItIsOff) {
  set_cut(true);
  publish_in_the_plane(3);
  for_the_plane(&Machine::lose_power);
  set_cut(false);
  revoke_and_wait_in_vain();
  for_the_plane([](Machine& each) { each.id() == kController ? void() : each.start(); });
  expect_nothing_void();
}

TEST_F(RevocationWithoutAPlane, GoesOnOnceAQuorumAreToldThatItIsLost) {
  set_cut(true);
  for_the_plane(&Machine::lose_power);
  revoke_and_wait_in_vain();
  std::vector<NodeId> left = sentinels_of(world.shape());
  std::erase_if(left, [&](NodeId node) { return !world.machine(node).running(); });
  const size_t quorum = sentinel_quorum(world.shape());
  for (size_t each = 0; each < quorum; ++each) {
    if (each == quorum - 1) world.run_for(5s);
    ASSERT_TRUE(newest().awaits_fence());
    ASSERT_TRUE(world.machine(left[each]).manifests().fences().force());
  }
  expect_nothing_void();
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
  ASSERT_TRUE(!newest().awaits_fence() || !world.ledger().entry(kSource, entry->index()));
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
  expect_all_at_the_fence();
  expect_a_clean_start();
}

// The neighbours stop voting after 1,500 ms, and say so. The sentinels agree 400 ms later, since
// they wait for the one that has been revoked. The last stages come after the fence.
INSTANTIATE_TEST_SUITE_P(AtEachStage, LiveRevocation,
                         testing::Values(0, 700, 1490, 1495, 1500, 1695, 1800, 1890, 1893, 1896,
                                         1899, 1902, 1905, 2000, 2195, 2605));

}  // namespace
}  // namespace toruscast::lab
