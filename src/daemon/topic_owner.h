// What the daemon tells its clients about the owner of a topic that has standbys.
#pragma once

#include "daemon/core.h"
#include "wire/standby_requests.h"

namespace toruscast {

// Its keys of the topic then concern nobody.
inline bool is_deposed(Source source, std::string_view topic, const Core& core) {
  standby::Owners& owners = core.assembly().owners();
  if (!owners.has_group(topic)) return false;
  const Result<standby::LoggedRecord> owner = owners.owner(topic);
  return owner && owner->source() != source;
}

inline TopicOwner describe_owner(std::string_view topic, const Core& core) {
  const Result<standby::LoggedRecord> owner = core.assembly().owners().owner(topic);
  if (!owner) return {std::string(topic), owner.error()};
  TopicOwner described{std::string(topic), "", owner->source(), owner->copied_after};
  for (const auto& [source, member] : core.settings().standby_groups.find(topic)->second.members) {
    const auto its = core.assembly().owners().record_of(topic, source).value_or(std::nullopt);
    if (owner->lost_keys_in == standby::Term()) {
      described.inherits_after.emplace_back(source, Seq());
    } else if (its && its->keys == standby::TermRecord::kWhole &&
               its->held >= owner->lost_keys_in) {
      described.inherits_after.emplace_back(source, its->copied_after);
    }
  }
  return described;
}

}  // namespace toruscast
