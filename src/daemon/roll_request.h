#pragma once

#include <utility>

#include "daemon/client_socket.h"
#include "daemon/core.h"
#include "replica/direct_reports.h"

namespace toruscast {

// One client's roll calls. Each waits for a new round, and is answered with all that the nodes have
// reported since the client first asked.
class RollRequests {
 public:
  // False until the round has finished: offer the request again in each turn.
  bool answer(const request::CallRoll& request, Core& core, ClientSocket& socket, Time now);
  // Then the clerk needs a step.
  bool has_just_asked() { return std::exchange(just_asked_, false); }
  size_t memory_bytes() const { return direct_ ? direct_->memory_bytes() : 0; }

 private:
  Bytes survey(Core& core, Time now);
  Bytes holders(Seq seq, Core& core, Time now);
  void ask_directly(Seq seq, const std::vector<NodeId>& nodes, Core& core, Time now);

  std::optional<rollcall::Round> first_;
  std::optional<rollcall::Round> awaited_;
  bool just_asked_ = false;
  bool has_answered_ = false;
  std::unique_ptr<DirectReports> direct_;  // once a round has missed a node
};

}  // namespace toruscast
