// Versions of the manifest cross a link during the handshake, even one that is then refused.
#include "tests/net/rig.h"

namespace toruscast {
namespace {

struct FakeManifests : ManifestExchange {
  ManifestVersion newest_version() const override { return version; }
  std::vector<Bytes> hand_over(NodeId, const NodeKeyBytes&, ManifestVersion has) const override {
    if (has >= version) return {};
    return {Bytes(kMaxEntryBytes, kManifestRange.first)};
  }
  bool take_over(ByteSpan frame) override {
    ++offers;
    if (frame.size() != kMaxEntryBytes) return false;
    ++version;
    return true;
  }

  ManifestVersion version = kFirstManifest;
  size_t offers = 0;
};

// The parameters say whether the node that is behind dials, and whether the other refuses it too.
class HandOver : public Rig, public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  FakeManifests behind, ahead;
};

TEST_P(HandOver, ReachesANodeThatDoesNotKnowItsNeighboursKey) {
  const auto [dials, is_refused] = GetParam();
  MeshOptions old_image = options(dials ? 5 : 6), current = options(dials ? 6 : 5);
  old_image.manifests = &behind;
  current.manifests = &ahead;
  ahead.version = ManifestVersion(4);
  current.secret_key = generate_node_key().secret_key;
  if (is_refused) old_image.secret_key = generate_node_key().secret_key;
  const TestNode& node = start(old_image);
  start(current);
  EXPECT_TRUE(eventually([&] { return behind.version == ahead.version; }));
  EXPECT_THAT(node.events, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, HandOver, testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(HandOver, AForgerGetsOneCertificateCheckedForEachHandshake) {
  MeshOptions victim = options(6);
  victim.manifests = &behind;
  const TestNode& node = start(victim);
  Puppet& forger = puppet(options(5), kPlusX);
  forger.channel->queue_bytes(encode_hello(forger.hello));
  for (int sent = 0; sent < 100; ++sent)
    forger.channel->queue_bytes(Bytes(9, kManifestRange.first));
  forger.channel->queue_bytes(as_bytes("+"));
  ASSERT_TRUE(eventually([&] { return node.is_up(kMinusX); }));
  EXPECT_EQ(behind.offers, 1U);
}

}  // namespace
}  // namespace toruscast
