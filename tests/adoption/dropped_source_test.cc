// Histories from level 1, where a renumbering dropped a source and its number could be used again.
#include <gtest/gtest.h>

#include "broadcast/apply_manifest.h"
#include "tests/manifest/example.h"

namespace toruscast::example {
namespace {

TEST(DroppedSource, AFormerStandbysNumberMayHaveBeenUsedAndDroppedAgain) {
  Manifest wanted = draft();
  ControllerPolicy second = wanted.controllers.back()->policy;
  edit(wanted, 0, [](auto& record) { record.policy.topics = record.policy.state_topics = {"t"}; });
  wanted.controllers.resize(1);
  ManifestHistory history(first_manifest(wanted).value());
  const auto install = [&] {
    ManifestChange change = diff(*history.newest(), wanted);
    change.root_of_removed.reset();
    ASSERT_TRUE(history.append(signed_by(change)));
  };
  second.state_topics = {};
  second.topics = second.standby_topics = {"t"};
  for (int round = 0; round < 2; ++round) {
    wanted.put({second});
    install();
    wanted.controllers.pop_back();
    install();
    ++wanted.topology.epoch;
    install();
    second.topics = {"jobs"};
    second.standby_topics = {};
  }

  Settings settings;
  for (const ManifestPtr& each : history.versions())
    apply_manifest(settings, history, each->version);
  EXPECT_EQ(settings.standby_groups.at("t").members.at(second.source).dropped_for,
            ManifestVersion(3));
}

}  // namespace
}  // namespace toruscast::example
