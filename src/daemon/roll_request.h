#pragma once

#include <utility>

#include "daemon/client_socket.h"
#include "daemon/core.h"

namespace toruscast {

// One client's roll calls. Each waits for a new round, and is answered with all that the nodes have
// reported since the client first asked.
class RollRequests {
 public:
  // False until the round has finished: offer the request again in each turn.
  bool answer(const request::CallRoll& request, Core& core, ClientSocket& socket);
  // Then the clerk needs a step.
  bool has_just_asked() { return std::exchange(just_asked_, false); }

 private:
  std::optional<rollcall::Round> first_;
  std::optional<rollcall::Round> awaited_;
  bool just_asked_ = false;
};

}  // namespace toruscast
