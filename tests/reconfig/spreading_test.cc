// Pushing a change, and how its certificate reaches nodes that were away or are lied to.
#include "tests/reconfig/fixture.h"

#include "reconfig/tuning.h"

namespace toruscast::lab {
namespace {

using testing::HasSubstr;
using Forgery = ChangeDriver::Forgery;

class Spreading : public ManifestWorld {
 protected:
  void make_changes(int count) {
    for (; count > 0; --count) ASSERT_TRUE(driver.bring_into_force(driver.draft(), kSource, 2s));
  }
  std::string refusal_of(const ManifestChange& change) {
    const auto progress = driver.push(change, kSource);
    return progress ? "" : progress.error();
  }
};

TEST_F(Spreading, RefusedChangesAreNotPublishedAndARepeatedOneIsHarmless) {
  const ManifestChange change = driver.draft();
  const ManifestChange rival = driver.draft();
  ManifestChange bare = change;
  bare.signatures.clear();
  EXPECT_THAT(refusal_of(bare), HasSubstr("too few signatures"));
  ManifestChange foreign = change;
  foreign.cluster = cluster_id("another");
  EXPECT_THAT(refusal_of(SimSite::sign(foreign)), HasSubstr("another cluster"));

  ASSERT_TRUE(driver.bring_into_force(change, kSource, 1s));
  EXPECT_THAT(refusal_of(rival), HasSubstr("second draft"));
  EXPECT_THAT(refusal_of(SimSite::sign(foreign)), HasSubstr("another cluster"));
  EXPECT_EQ(driver.push(change, kSource).value().stage, Stage::kInForce);
  world.run_for(3s);
  EXPECT_EQ(world.ledger().last_seq(kSource), Seq(2));
  EXPECT_EQ(audit().newest_adopted(), kSecond);
}

TEST_F(Spreading, ADraftIsRefusedWhileTheSentinelsAreChoosingAnother) {
  const ManifestChange chosen = driver.draft();
  show(some(0, 3), chosen);
  world.run_for(200ms);
  EXPECT_THAT(refusal_of(driver.draft()), HasSubstr("3 sentinels have chosen another"));
  EXPECT_TRUE(driver.bring_into_force(chosen, kSource, 1s));
}

TEST_F(Spreading, TwoLiarsAndThreeDeadSentinelsStopNoChange) {
  show(some(0, 2), driver.draft());
  for (Machine* dead : some(2, 5)) dead->lose_power();
  world.run_for(200ms);
  make_changes(1);
}

TEST_F(Spreading, AChangeIsNotInForceUntilAQuorumHaveAdoptedIt) {
  for (Machine* machine : some(0, 6))
    withhold(*machine, [](const auto& statement) { return statement.manifest.version == kSecond; });
  const ManifestChange change = driver.draft();
  EXPECT_FALSE(driver.bring_into_force(change, kSource, 1s));
  EXPECT_EQ(controller().manifest_version(), kSecond);
  EXPECT_EQ(driver.push(change, kSource).value().obstacle,
            "10 sentinels have adopted it, and it takes 11");
}

TEST_F(Spreading, NoNodeStopsBeingReadyForAChange) {
  const ManifestChange change = driver.draft();
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(driver.push(change, kSource));
    publish(1);
    ASSERT_THAT(nodes_where([](Machine& each) { return each.status().state != State::kReady; }),
                testing::IsEmpty());
  }
  EXPECT_EQ(bystander().manifest_version(), kSecond);
}

TEST_F(Spreading, OneNeighbourIsEnoughForAWipedNodeToGetEveryVersion) {
  Machine& away = bystander();
  away.lose_power();
  away.wipe_disk();
  make_changes(20);
  for (const Port port : world.ports()) world.network().set_cut(away.id(), port, port != Port(0));
  away.start();
  EXPECT_TRUE(all_adopt_within(1s));
  world.repair();
  EXPECT_TRUE(world.settle(kCatchUpBound));
}

TEST_F(Spreading, AVersionWhoseFileHasRottedIsFetchedAgain) {
  make_changes(3);
  publish(1);
  ASSERT_TRUE(world.settle(kCatchUpBound));
  Machine& node = bystander();
  node.lose_power();
  node.damage_disk().flip_bit(reconfig::ManifestStore::file_name(ManifestVersion(3)), 800);
  node.start();
  EXPECT_EQ(node.manifest_version(), kSecond);
  EXPECT_TRUE(all_adopt_within(1s));
  node.lose_power();
  node.start();
  EXPECT_EQ(node.manifest_version(), ManifestVersion(4));
  EXPECT_TRUE(world.settle(kCatchUpBound));
}

TEST_F(Spreading, ANodeThatIsDeniedTheVersionIsNotReadyAndSaysWhy) {
  Machine& node = bystander();
  for (const NodeId neighbour : world.neighbours(node.id()))
    withhold(world.machine(neighbour), [](const auto&) { return false; });
  make_changes(1);
  world.run_for(kMaxReadyAge);
  EXPECT_THAT(node.status().reason, HasSubstr("the sentinels have version 2 of the manifest"));
}

TEST_F(Spreading, TheSiteKeyAndASentinelsKeyMakeNoCertificate) {
  const ManifestChange stolen = driver.draft();
  for (const Forgery how : {Forgery::kTooFewVotes, Forgery::kRepeatedVote, Forgery::kFalseVotes}) {
    const Bytes frame = driver.forge(stolen, how);
    acceptor(0).inject(world.shape().opposite(Port(0)), ServiceFrame{frame});
    EXPECT_FALSE(bystander().manifests().take_over(frame));
  }
  world.run_for(1s);
  EXPECT_EQ(controller().manifests().sync().refused_certificates(), 3U);
  EXPECT_EQ(audit().newest_adopted(), kFirstManifest);
}

TEST_F(Spreading, AFloodOfFalseCertificatesCostsOneCheckASecondAndDelaysNoChange) {
  const Bytes frame = driver.forge(driver.draft(), Forgery::kFalseVotes);
  const Port port = world.shape().opposite(Port(0));
  for (int sent = 0; sent < 2000; ++sent) {
    if (sent % 100 == 99) world.network().reset(acceptor(0).id(), port);
    acceptor(0).inject(port, ServiceFrame{frame});
    world.run_for(1ms);
  }
  EXPECT_LE(controller().manifests().sync().refused_certificates(), reconfig::kRefusalBurst + 3U);
  make_changes(1);
}

TEST_F(Spreading, AHandshakeHandsVersionsOnlyToAKeyOfThatNode) {
  Machine& away = bystander();
  away.set_paused(true);
  make_changes(2);
  const NodeKeys& keys = world.site().installed().first()->node_keys;
  const reconfig::ManifestService& giver = controller().manifests();
  EXPECT_TRUE(giver.hand_over(away.id(), keys[kController], kFirstManifest).empty());
  EXPECT_TRUE(giver.hand_over(NodeId(9999), kNoNodeKey, kFirstManifest).empty());
  for (const Bytes& frame : giver.hand_over(away.id(), keys[away.id()], kFirstManifest))
    EXPECT_TRUE(away.manifests().take_over(frame));
  EXPECT_EQ(away.manifests().newest_version(), ManifestVersion(3));
}

}  // namespace
}  // namespace toruscast::lab
