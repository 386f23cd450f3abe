// Two drafts of one version revoke different controllers while an earlier fence waits.
#include "manifest/encoding.h"
#include "tests/standby/standby_fixture.h"

namespace toruscast::lab {
namespace {

class RivalRevocations : public Standby {
 protected:
  // As a controller does that has logged no other draft.
  void publish_revocation(Source source, const Manifest& parent) {
    ManifestChange change = change_after(parent);
    change.revoked = {{source}};
    change = SimSite::sign(std::move(change));
    world.ledger().manifest_audit().note_signed(change);
    const Bytes data = encode_change(change);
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
  world.kill(world.host(a));
  for (const Port port : {Port(0), Port(2), Port(4)})
    world.kill(world.shape().neighbour(world.host(a), port));
  const ManifestChange first = world.sign_revocation({a});
  reconfig::ManifestService& manifests = at(world.kCarrier).manifests();
  const auto waits = [&] {
    std::ignore = manifests.pusher().push(first, world.clock().now());
    return manifests.queued().last_version() != nullptr;
  };
  ASSERT_TRUE(world.run_until(waits, 10s));
  const ManifestPtr parent = manifests.queued().last_version();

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

}  // namespace
}  // namespace toruscast::lab
