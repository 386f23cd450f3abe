// Supplies the other acceptors with entries: from this node's log, or by passing frames on between
// two that face each other, and so have no common neighbour but the controller.
#pragma once

#include "consensus/acceptor_log.h"

namespace toruscast {

// Peers are named by the controller's ports to them.
class FetchServer {
 public:
  struct Request {
    Port via;  // the link that it came in on
    Port peer;
    bool is_relayed;  // `peer` has only passed it on, for the acceptor opposite this one
    Index index;
  };

  FetchServer(Context& context, const Stream& stream, AcceptorLog& log);

  // Requests wait for room on their link, and are served in turn. Each way has one place in the
  // queue, so a liar gains nothing by asking more often than the others.
  void receive(const Request& request);
  // For a Detour that its author has sent to this node inside another.
  void relay(const Detour& detour);
  void step();
  bool is_idle() const { return waiting_.empty(); }

 private:
  void serve(const Request& request);

  Context& context_;
  const Stream& stream_;
  AcceptorLog& log_;
  std::vector<Request> waiting_;
  // By the peer that they are sent to: the frames that this node passes on, and its answers to
  // requests that were passed on.
  std::array<RateLimit, kMaxLinks> relayed_frames_;
  std::array<RateLimit, kMaxLinks> relayed_answers_;
};

}  // namespace toruscast
