// What the daemon tells its clients about the owner of a topic that has standbys.
#pragma once

#include "daemon/core.h"
#include "standby/lineage.h"
#include "wire/standby_requests.h"

namespace toruscast {

// Its keys of the topic then concern nobody.
inline bool is_deposed(Source source, std::string_view topic, const Core& core) {
  standby::Owners& owners = core.replica().owners();
  if (!owners.has_group(topic)) return false;
  const Result<standby::LoggedRecord> owner = owners.owner(topic);
  return owner && owner->source() != source;
}

inline TopicOwner describe_owner(std::string_view topic, const Core& core) {
  const Result<standby::LoggedRecord> owner = core.replica().owners().owner(topic);
  if (!owner) return {std::string(topic), owner.error()};
  return {
      std::string(topic), "", owner->source(), owner->copied_after,
      standby::lineage_of(*owner, topic, core.settings(), core.replica().owners()).inherits_after};
}

}  // namespace toruscast
