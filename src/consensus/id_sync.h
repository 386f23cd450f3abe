// Completes a node's IdHistory after a gap in its log, and helps others to complete theirs.
#pragma once

#include "broadcast/context.h"
#include "ports/id_history.h"

namespace toruscast {

// The controller whose ids this node keeps as its host, or null. It may be one that has been
// removed, since that goes on with its ids if it is added again.
const Controller* hosted_controller(const Settings& settings);

// A controller asks all its neighbours, and a neighbour asks the controller. Each record is checked
// against a hash that the asker already has, so one honest peer is enough however many lie. A
// request stands until it can be answered, so there are no timers.
class IdSync {
 public:
  IdSync(Context& context, const Controller& controller);

  Source source() const { return source_; }
  void link_down(Port port) { peers_[port.value] = {}; }
  void receive(Port port, const IdsWanted& wanted);
  void receive(Port port, const IdsSent& sent);
  void step();

 private:
  struct Peer {
    std::optional<IdHistory::Link> asked_for;  // by this node
    std::optional<IdHistory::Link> wants;      // from this node
  };

  void answer(Port port, uint64_t last);

  Context& context_;
  const Controller& controller_;
  Source source_;
  IdHistory& history_;
  std::vector<Port> ports_;  // that lead to the other holders
  std::array<Peer, kMaxLinks> peers_;
};

}  // namespace toruscast
