#include "broadcast/standby_group.h"

#include "wire/term_claims.h"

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

size_t first_free_slot(Source source, const StandbyGroups& all) {
  size_t slot = 0;
  const auto uses_slot = [&](const StandbyGroup& other) {
    const auto member = other.members.find(source);
    return member != other.members.end() && member->second.claim_slot == slot;
  };
  while (std::ranges::any_of(all | std::views::values, uses_slot)) ++slot;
  return slot;
}

void join(StandbyGroup& group, Source source, ManifestVersion version, const StandbyGroups& all) {
  if (group.members.contains(source)) return;
  const size_t slot = first_free_slot(source, all);
  group.members[source] = {.joined_at = version, .claim_slot = slot, .has_slot_since = version};
}

// A member whose slot is past the end of a stamp's claims has made no claim, so it loses none.
void reassign_unusable_slots(StandbyGroups& groups, ManifestVersion version) {
  for (StandbyGroup& group : groups | std::views::values) {
    for (auto& [source, member] : group.members) {
      if (member.claim_slot < kMaxTermClaims) continue;
      member.claim_slot = first_free_slot(source, groups);
      member.has_slot_since = version;
    }
  }
}

}  // namespace

void follow_standby_groups(StandbyGroups& groups, const Manifest* parent,
                           const Manifest& manifest) {
  // A group that ends frees its claim slots for those that begin. Release 0.2.0 frees them only
  // afterwards, and all nodes must agree on the slots.
  if (manifest.site.level > kFirstLevel) {
    std::erase_if(groups, [&](const auto& each) {
      return manifest.keepers_of(each.first).empty() && manifest.standbys_of(each.first).empty();
    });
    reassign_unusable_slots(groups, manifest.version);
  }
  for (const auto& record : manifest.controllers) {
    for (const std::string& topic : record->policy.standby_topics) {
      if (groups.contains(topic)) continue;
      StandbyGroup& group =
          groups[topic] = {manifest.version, first_owner(topic, parent, manifest)};
      if (group.first_owner) join(group, *group.first_owner, manifest.version, groups);
    }
  }
  for (auto next = groups.begin(); next != groups.end();) {
    auto& [topic, group] = *next;
    std::vector<Source> listed = manifest.keepers_of(topic);
    std::ranges::copy(manifest.standbys_of(topic), std::back_inserter(listed));
    for (const Source source : listed) join(group, source, manifest.version, groups);
    next = listed.empty() ? groups.erase(next) : std::next(next);
  }
}

}  // namespace toruscast
