// Moving a state topic to a standby controller. See docs/guide/standby.md.
#pragma once

#include "toruscast/client.h"

namespace toruscast::client {

struct TakeoverOptions {
  std::chrono::milliseconds timeout = std::chrono::seconds(30);
  // Go on with keys that may be old, if those of the last owner are lost or cannot be trusted.
  bool accept_risk = false;
};

struct Takeover {
  uint32_t source = 0;     // the controller that now owns the topic
  bool was_owner = false;  // It did so already, and nothing has changed.
  // A key that it lacks may yet have been published: before the topic was state, or by a controller
  // that has been revoked.
  bool may_lack_keys = false;
};

// Makes this node's controller the topic's owner, with every value that has been acknowledged.
// Throws Error unless it is the owner by the timeout. It is always safe to call it again.
Takeover take_over(const std::string& socket, const std::string& topic,
                   const TakeoverOptions& options = {});

}  // namespace toruscast::client
