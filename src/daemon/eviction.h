// Which client to disconnect when a node has run out of connections, or of memory for clients.
// See "Limits" in docs/reference/client-protocol.md.
#pragma once

#include <sys/types.h>

#include <optional>
#include <span>

#include "base/time.h"

namespace toruscast {

struct ClientProfile {
  enum class Kind { kOther, kSubscriber, kPublisher };

  Kind kind = Kind::kOther;
  std::optional<uid_t> user;
  pid_t process = 0;
  // The client has done its part, and the next step is the node's.
  bool waits_for_node = false;
  Time last_active;
  size_t memory_bytes = 0;
  size_t topic_bytes = 0;  // the part of that which is a subscription's list of topics
};

// Both return a place in `clients`. They take from the user who has most, then from that user's
// process that has most, so that nobody can push out a more modest client.

// When every connection is in use. `clients` must not be empty.
size_t choose_victim_for_connection(std::span<const ClientProfile> clients);
// Only a client that holds memory and is not waiting for the node, if there is one.
std::optional<size_t> choose_victim_for_memory(std::span<const ClientProfile> clients);
// When a request waits for memory: only a client that has stalled since `stalled_by`, or, while the
// lists of topics take more than `most_topic_bytes` together, any that has one.
std::optional<size_t> choose_victim_for_request(std::span<const ClientProfile> clients,
                                                Time stalled_by, size_t most_topic_bytes);

}  // namespace toruscast
