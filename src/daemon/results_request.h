#pragma once

#include "daemon/client_socket.h"
#include "daemon/core.h"

namespace toruscast {

// One question about an order's results, while the nodes are asked.
class ResultsRequest {
 public:
  explicit ResultsRequest(results::Collector::Priority priority) : priority_(priority) {}

  // False until it is answered: offer the request again in each turn, and at wake_at().
  bool answer(const request::AskResults& request, Core& core, ClientSocket& socket, Time now);
  Time wake_at() const { return wake_at_; }

 private:
  // It leaves `inquiry_` null if that has to wait for the disk, or for room.
  Result<> begin(const request::AskResults& request, Core& core, Time now);

  results::Collector::Priority priority_;
  std::shared_ptr<const results::Inquiry> inquiry_;
  std::optional<Time> deadline_;
  Time wake_at_ = Time::min();
};

}  // namespace toruscast
