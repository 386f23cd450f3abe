#pragma once

#include "daemon/client_socket.h"
#include "daemon/core.h"

namespace toruscast {

// One FollowResults request. It gives each of the controller's orders to a ResultStream as the log
// gets it, and writes the results that are complete. It is only a cursor into the log, so a client
// that does not read holds nothing back.
class ResultsFollower {
 public:
  // It succeeds for as long as the client may follow. Offer the request again in each turn, and at
  // wake_at().
  Result<> feed(const request::FollowResults& request, Core& core, ClientSocket& socket, Time now);
  Time wake_at() const { return wake_at_; }

 private:
  Result<> begin(const request::FollowResults& request, Core& core);
  void add_orders(const request::FollowResults& request, Core& core, ClientSocket& socket,
                  Time now);

  std::shared_ptr<results::ResultStream> stream_;
  Cursor cursor_;
  Seq old_until_;  // The results up to here may have come before their orders were added.
  Time progress_at_ = Time::min();
  Time wake_at_ = Time::min();
};

}  // namespace toruscast
