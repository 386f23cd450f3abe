#include "broadcast/standby_group.h"

namespace toruscast {
namespace {

// The keys stay with the one controller that had them, even if the same change removes it.
std::optional<Source> first_owner(std::string_view topic, const Manifest* parent,
                                  const Manifest& manifest) {
  for (const Manifest* version : {parent, &manifest}) {
    const std::vector<Source> keepers =
        version ? version->keepers_of(topic) : std::vector<Source>();
    if (keepers.size() == 1) return keepers.front();
  }
  return std::nullopt;
}

}  // namespace

void follow_standby_groups(StandbyGroups& groups, const Manifest* parent,
                           const Manifest& manifest) {
  for (const auto& record : manifest.controllers) {
    for (const std::string& topic : record->policy.standby_topics) {
      if (groups.contains(topic)) continue;
      StandbyGroup& group =
          groups[topic] = {manifest.version, first_owner(topic, parent, manifest)};
      if (group.first_owner) group.members.try_emplace(*group.first_owner);
    }
  }
  for (auto next = groups.begin(); next != groups.end();) {
    auto& [topic, group] = *next;
    std::vector<Source> listed = manifest.keepers_of(topic);
    std::ranges::copy(manifest.standbys_of(topic), std::back_inserter(listed));
    for (const Source source : listed) group.members.try_emplace(source);
    for (auto& [source, member] : group.members) {
      member.fenced_for = member.revoked_at;
      const ControllerRecord* record = manifest.controller(source);
      if (record && record->state == ControllerState::kStopping)
        member.revoked_at = manifest.version;
    }
    next = listed.empty() ? groups.erase(next) : std::next(next);
  }
}

}  // namespace toruscast
