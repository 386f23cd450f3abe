// The ways between two acceptors, which have no link to each other.
#pragma once

#include "broadcast/stream.h"

namespace toruscast {

// Whether two acceptors have a common neighbour besides the controller, by its ports to them.
bool has_detour(const Shape& shape, Port one, Port other);
// From an acceptor to another, by the link `via`. It is dropped if that link has no room.
void send_detour(Context& context, const Stream& stream, Port via, Port peer, const Frame& frame);
// The same for the acceptor opposite, by way of a third, which has a detour to both.
void send_across(Context& context, const Stream& stream, Port third, const Frame& frame);

// Each way from one acceptor to another has its own, or a liar could use up that of honest ones
// whose frames cross the same link. Call these only for a way that leads through this node.
RateLimit& allowance_for(Context& context, Port via, const Detour& detour);
bool pay_for(Context& context, Port via, const Detour& detour);

// What a node does as the common neighbour of two acceptors.
class DetourForwarder {
 public:
  explicit DetourForwarder(Context& context) : context_(context) {}

  // False if the sender had no business with this frame.
  bool forward(const Controller& controller, Port via, const Detour& detour);

 private:
  // One way has queued `bytes` since the outgoing link had sent `from` bytes.
  struct Queued {
    uint64_t from = 0;
    size_t bytes = 0;
  };

  static bool may_queue(Queued& queued, const LinkCredit& credit);

  Context& context_;
  std::map<std::tuple<Source, Port, Port>, Queued> queued_;  // by source, author and addressee
};

}  // namespace toruscast
