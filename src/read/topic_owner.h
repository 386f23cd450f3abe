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

// For the term whose keys are the newest, even while they are being taken over.
inline state::ApprovalGate gate_for(std::string_view topic, const Parts& parts) {
  std::optional<state::Tenure> tenure;
  if (parts.owners.has_group(topic)) {
    const Result<standby::Ownership> ownership = parts.owners.ownership(topic);
    if (ownership && ownership->holder) tenure = ownership->holder->tenure();
  }
  return {topic, parts.settings, parts.keeper, std::move(tenure)};
}

inline TopicOwner describe_owner(std::string_view topic, const Parts& parts) {
  const Result<standby::LoggedRecord> owner = parts.owners.owner(topic);
  if (!owner) return {std::string(topic), owner.error()};
  return {std::string(topic), "", owner->source(), owner->copied_after,
          standby::lineage_of(*owner, topic, parts.settings, parts.owners).inherits_after};
}

}  // namespace toruscast::read
