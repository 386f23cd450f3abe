// Two drafts of one version revoke different controllers while an earlier fence waits.
#include "manifest/encoding.h"
#include "reconfig/tuning.h"
#include "tests/standby/standby_fixture.h"

namespace toruscast::lab {
namespace {

class RivalRevocations : public Standby {
 protected:
  reconfig::ManifestService& manifests() { return at(world.kCarrier).manifests(); }
  Result<reconfig::ChangeProgress> push(const ManifestChange& change) {
    return manifests().pusher().push(change, world.clock().now());
  }
  // Returns the version that a further change must follow.
  ManifestPtr revoke_without_a_fence() {
    world.kill(world.host(a));
    for (const Port port : {Port(0), Port(2), Port(4)})
      world.kill(world.shape().neighbour(world.host(a), port));
    const ManifestChange first = world.sign_revocation({a});
    const auto waits = [&] {
      std::ignore = push(first);
      return manifests().queued().last_version() != nullptr;
    };
    EXPECT_TRUE(world.run_until(waits, 10s));
    return manifests().queued().last_version();
  }
  ManifestChange sign_revocation(std::vector<Revocation> revoked, const Manifest& parent) {
    ManifestChange change = change_after(parent);
    change.revoked = std::move(revoked);
    change = SimSite::sign(std::move(change));
    world.ledger().manifest_audit().note_signed(change);
    return change;
  }
  // As a controller does that has logged no other draft.
  void publish_revocation(Source source, const Manifest& parent) {
    const Bytes data = encode_change(sign_revocation({{source}}, parent));
    world.ledger().manifest_audit().note_published(data);
    const std::string key = reconfig::message_key(parent.version);
    force(world.kCarrier, {.topic = kManifestTopic, .key = key, .data = data});
  }
  bool is_stopped_at_reader(Source source) {
    const auto is_stopped = [&] {
      return world.machine(kReader).settings().controller(source)->is_being_revoked();
    };
    return world.run_until(is_stopped, 10s);
  }
};

TEST_F(RivalRevocations, BothAreObeyedAlsoAfterARestart) {
  const ManifestPtr parent = revoke_without_a_fence();
  ASSERT_TRUE(parent);

  for (const Source source : {b, c}) {
    publish_revocation(source, *parent);
    EXPECT_TRUE(is_stopped_at_reader(source)) << source.value;
  }
  world.run_for(1s);
  world.kill(kReader);
  world.machine(kReader).start();
  EXPECT_TRUE(is_stopped_at_reader(b));
  EXPECT_TRUE(is_stopped_at_reader(c));
}

TEST_F(RivalRevocations, TheOneThatLosesIsObeyedUntilItIsSignedAgain) {
  const ManifestPtr parent = revoke_without_a_fence();
  ASSERT_TRUE(parent);
  for (const Source source : {b, c}) {
    publish_revocation(source, *parent);
    ASSERT_TRUE(is_stopped_at_reader(source));
  }
  for (const Port port : {Port(0), Port(2), Port(4)})
    world.machine(world.shape().neighbour(world.host(a), port)).start();
  const auto is_fenced = [&](Source source) {
    return world.machine(kReader).settings().controller(source)->generation() > Generation();
  };
  ASSERT_TRUE(world.run_until([&] { return is_fenced(b) || is_fenced(c); }, 60s));
  const Source loser = is_fenced(b) ? c : b;
  world.run_for(2s);
  for (const NodeId node : world.neighbours(world.host(loser))) {
    world.kill(node);
    world.machine(node).start();
    world.run_for(2s);
  }

  const Index next = at(world.kCarrier).log().next(loser);
  std::ignore = at(loser).node().publish({.topic = "routes", .data = as_bytes("forged")});
  world.run_for(3s);
  EXPECT_EQ(at(world.kCarrier).log().next(loser), next);
  EXPECT_TRUE(is_stopped_at_reader(loser));

  revoke(loser);
  world.run_for(1s);
  EXPECT_TRUE(is_fenced(loser));
  EXPECT_FALSE(manifests().queued().revokes(loser));
}

TEST_F(RivalRevocations, OnlyADraftThatWasNeverSentIsRefused) {
  const ManifestPtr parent = revoke_without_a_fence();
  ASSERT_TRUE(parent);
  world.run_for(reconfig::kPushPatience);
  const ManifestChange second = sign_revocation({{c}}, *parent);
  publish_revocation(b, *parent);

  bool was_refused = false;
  const auto both_are_logged = [&] {
    was_refused |= !push(second);
    return manifests().queued().revokes(b) && manifests().queued().revokes(c);
  };
  ASSERT_TRUE(world.run_until(both_are_logged, 10s));
  ASSERT_NE(manifests().queued().changes().back().id(), second.id());
  EXPECT_FALSE(was_refused);

  // By now the controller has gone back to repeating the queue, and has forgotten that push.
  world.run_for(reconfig::kPushPatience + reconfig::kRepeatQueuedEvery);
  EXPECT_TRUE(push(second));
  EXPECT_FALSE(push(sign_revocation({{b}, {c}}, *parent)));
}

}  // namespace
}  // namespace toruscast::lab
