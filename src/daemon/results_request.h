#pragma once

#include "daemon/client_socket.h"
#include "daemon/core.h"
#include "daemon/results_follower.h"

namespace toruscast {

// Fails unless this node is a controller whose nodes can vouch for results.
Result<> check_results_can_be_had(Core& core);
// The targets of a message, or those of them that are in the hostlist if there is one.
Result<std::vector<NodeId>> nodes_to_ask(ByteSpan encoded, std::string_view hostlist, Core& core);
// As in reply::Results.
Bytes encode_groups(const results::Inquiry::Groups& groups, const Hosts& hosts);

// One question about an order's results while the nodes are asked, or one request to follow them.
class ResultsRequest {
 public:
  explicit ResultsRequest(results::Collector::Priority priority) : priority_(priority) {}

  // False until it is answered: offer the request again in each turn, and at wake_at().
  bool answer(const request::AskResults& request, Core& core, ClientSocket& socket, Time now);
  Result<> follow(const request::FollowResults& request, Core& core, ClientSocket& socket,
                  Time now) {
    if (!follower_) follower_.emplace();
    return follower_->feed(request, core, socket, now);
  }
  Time wake_at() const { return follower_ ? follower_->wake_at() : wake_at_; }

 private:
  // It leaves `inquiry_` null if that has to wait for the disk, or for room.
  Result<> begin(const request::AskResults& request, Core& core, Time now);

  results::Collector::Priority priority_;
  std::shared_ptr<const results::Inquiry> inquiry_;
  std::optional<ResultsFollower> follower_;
  std::optional<Time> deadline_;
  Time wake_at_ = Time::min();
};

}  // namespace toruscast
