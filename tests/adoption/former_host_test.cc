// A renumbering gives a removed controller's stream another root, but its host stays the suspect.
#include <gtest/gtest.h>

#include "broadcast/apply_manifest.h"
#include "tests/manifest/example.h"

namespace toruscast::example {
namespace {

TEST(FormerHost, IsFollowedThroughRenumberingsUntilItLeaves) {
  Manifest wanted = draft();
  const ControllerPolicy removed = wanted.controllers.back()->policy;
  ManifestHistory history(first_manifest(wanted).value());
  Settings settings;
  apply_manifest(settings, history, kFirstManifest);
  const auto install = [&] {
    EXPECT_TRUE(history.append(signed_by(diff(*history.newest(), wanted))));
    apply_manifest(settings, history, history.version());
    return settings.controller(removed.source)->host();
  };
  wanted.controllers.pop_back();
  EXPECT_EQ(install(), removed.node);

  wanted.site.level = kLevelOfKeptStreams;
  const NodeKeyBytes its_key = wanted.node_keys[removed.node];
  NodeId place = removed.node;
  for (const NodeId next : {NodeId(1), NodeId(2)}) {
    ++wanted.topology.epoch;
    wanted.node_keys.set(std::exchange(place, next), NodeKeyBytes(wanted.node_keys[next]));
    wanted.node_keys.set(next, its_key);
    EXPECT_EQ(install(), next);
  }
  ++wanted.topology.epoch;
  wanted.node_keys.set(place, key("another host"));
  EXPECT_EQ(install(), std::nullopt);
}

}  // namespace
}  // namespace toruscast::example
