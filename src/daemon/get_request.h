#pragma once

#include "daemon/client_socket.h"
#include "daemon/core.h"
#include "state/lookup.h"

namespace toruscast {

// One client's questions about the current state.
class GetRequests {
 public:
  // Whether this is a Get, a GetSlot or a ListKeys.
  static bool handles(const Request& request);
  // False until the answer is delivered, that is, on disk: offer the request again in each turn.
  bool answer(const Request& request, Core& core, ClientSocket& socket, Time now);
  size_t memory_bytes() const { return found_ ? found_->value.capacity() : 0; }

 private:
  std::optional<state::Found> found_;  // kept, or a busy key would never have an answer
};

}  // namespace toruscast
