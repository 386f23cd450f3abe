// Every node works the claim slots out from the whole history, also from its versions of level 1.
#include <gtest/gtest.h>

#include "broadcast/standby_group.h"
#include "wire/term_claims.h"

namespace toruscast {
namespace {

// Source 1 stands by for as many topics as it has slots, and the last of them has this name.
Manifest with_last_topic(const std::string& last, ManifestVersion version, Level level) {
  std::vector<std::string> topics{last};
  while (topics.size() < kMaxTermClaims) topics.push_back(std::to_string(topics.size()));
  Manifest manifest;
  manifest.version = version;
  manifest.site.level = level;
  manifest.put({{.source = Source(0), .topics = topics, .state_topics = topics}});
  manifest.put({{.source = Source(1), .node = NodeId(1), .standby_topics = topics}});
  return manifest;
}

TEST(ClaimSlots, ATopicThatGotNoneAtLevelOneGetsThatOfTheDroppedOneAtTheRise) {
  const Manifest first = with_last_topic("old", ManifestVersion(1), kFirstLevel);
  const Manifest replaced = with_last_topic("new", ManifestVersion(2), kFirstLevel);
  const Manifest risen = with_last_topic("new", ManifestVersion(3), kThirdLevel);
  StandbyGroups groups;
  follow_standby_groups(groups, nullptr, first);
  const size_t freed = groups.at("old").members.at(Source(1)).claim_slot;
  follow_standby_groups(groups, &first, replaced);
  EXPECT_EQ(groups.at("new").members.at(Source(1)).claim_slot, kMaxTermClaims);
  follow_standby_groups(groups, &replaced, risen);
  EXPECT_EQ(groups.at("new").members.at(Source(1)).claim_slot, freed);
  EXPECT_EQ(groups.at("new").members.at(Source(1)).has_slot_since, risen.version);
}

}  // namespace
}  // namespace toruscast
