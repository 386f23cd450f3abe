#include "manifest/lost_topics.h"

#include <algorithm>
#include <ranges>

namespace toruscast {
namespace {

// A topic has its StandbyGroup from its first standby on, until no controller lists it.
bool has_standby_group(std::string_view topic, std::span<const ManifestPtr> versions) {
  for (const ManifestPtr& version : versions | std::views::reverse) {
    if (!version->standbys_of(topic).empty()) return true;
    if (version->keepers_of(topic).empty()) return false;
  }
  return false;
}

}  // namespace

std::vector<std::string> lost_topics(Source source, std::span<const ManifestPtr> versions,
                                     const Manifest& after) {
  const Manifest& parent = *versions.back();
  const ControllerRecord* old = parent.controller(source);
  if (old == nullptr || old->state == ControllerState::kRemoved) return {};
  std::vector<std::string> topics = old->policy.state_topics;
  std::ranges::copy(old->policy.standby_topics, std::back_inserter(topics));
  std::erase_if(topics, [&](const std::string& topic) {
    const std::vector<Source> keepers = after.keepers_of(topic);
    const bool has_standbys = !after.standbys_of(topic).empty();
    if (has_standby_group(topic, versions)) return has_standbys || !keepers.empty();
    return std::ranges::count(keepers, source) > 0 ||
           (has_standbys && parent.keepers_of(topic).size() == 1);
  });
  return topics;
}

}  // namespace toruscast
