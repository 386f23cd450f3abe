// What the daemon tells its clients about the owner of a topic that has standbys.
#pragma once

#include "daemon/core.h"
#include "wire/standby_requests.h"

namespace toruscast {

inline TopicOwner describe_owner(std::string_view topic, const Core& core) {
  const Result<standby::LoggedRecord> owner = core.assembly().owners().owner(topic);
  if (!owner) return {std::string(topic), owner.error()};
  return {std::string(topic), "", owner->source(), owner->copied_after, owner->may_lack_keys};
}

}  // namespace toruscast
