// The controllers among which a state topic changes hands. See docs/guide/standby.md.
#pragma once

#include <map>

#include "manifest/manifest.h"

namespace toruscast {

// A topic has a group from the first version of the manifest that gives it a standby, until a
// version in which no controller keeps it or stands by for it.
struct StandbyGroup {
  struct Member {
    ManifestVersion joined_at;
    // If a renumbering has dropped its stream, the version in which it lost the topic; else 0.
    ManifestVersion dropped_for;
    // Which of the member's TermClaims is for this topic. What an earlier group has left there is
    // of a version before `has_slot_since`.
    size_t claim_slot = 0;
    ManifestVersion has_slot_since;
  };
  ManifestVersion formed_at;
  std::optional<Source> first_owner;  // It owns the topic until the first takeover.
  // A member stays when it loses the right to the topic. The manifest is signed offline, and cannot
  // know whether that controller's table holds the topic's newest values.
  std::map<Source, Member> members;
};

using StandbyGroups = std::map<std::string, StandbyGroup, std::less<>>;  // by topic

// Brings the groups from `parent`, which is null for the first version, to `manifest`.
void follow_standby_groups(StandbyGroups& groups, const Manifest* parent, const Manifest& manifest);

}  // namespace toruscast
