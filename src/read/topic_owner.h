// What a node tells its clients about the owner of a topic that has standbys.
#pragma once

#include "read/parts.h"
#include "standby/lineage.h"
#include "wire/standby_requests.h"

namespace toruscast::read {

// Its keys of the topic then concern nobody.
inline bool is_deposed(Source source, std::string_view topic, const Parts& parts) {
  standby::Owners& owners = parts.owners;
  if (!owners.has_group(topic)) return false;
  const Result<standby::LoggedRecord> owner = owners.owner(topic);
  return owner && owner->source() != source;
}

inline TopicOwner describe_owner(std::string_view topic, const Parts& parts) {
  const Result<standby::LoggedRecord> owner = parts.owners.owner(topic);
  if (!owner) return {std::string(topic), owner.error()};
  return {std::string(topic), "", owner->source(), owner->copied_after,
          standby::lineage_of(*owner, topic, parts.settings, parts.owners).inherits_after};
}

}  // namespace toruscast::read
