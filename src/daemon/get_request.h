#pragma once

#include "daemon/client_socket.h"
#include "daemon/core.h"
#include "state/lookup.h"

namespace toruscast {

// One client's questions about the current state.
class GetRequests {
 public:
  // False until the answer is delivered, that is, on disk: offer the request again in each turn.
  // Meanwhile it keeps the answer only if that takes no more than `room_bytes`.
  bool answer(const Request& request, size_t room_bytes, Core& core, ClientSocket& socket,
              Time now);
  size_t memory_bytes() const { return value_.capacity(); }

 private:
  // The answer that waits for the disk. Its value is kept if there is room, or a busy key might
  // never have an answer.
  Source source_;
  Seq seq_;
  Bytes value_;
};

}  // namespace toruscast
