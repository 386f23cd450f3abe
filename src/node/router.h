#pragma once

#include <vector>

#include "broadcast/service.h"
#include "node/node.h"

namespace toruscast {

// The one way into a node. It hands each frame to the service that owns its type, or else to the
// protocol, and it passes the links' events and the steps on to them all.
class Router final : public LinkListener {
 public:
  // A service that steps before the protocol finds room on a link even behind a backlog of entries.
  // One that steps after it sees what the protocol has decided in the same step.
  enum class Order { kBeforeProtocol, kAfterProtocol };

  explicit Router(Node& protocol) : protocol_(protocol) {}

  // Call it before any link is up. No two services share a type of frame.
  void add(Service& service, Order order);

  void link_up(Port port) override;
  void link_down(Port port) override;
  void link_held_by_twin(Port port) override { protocol_.link_held_by_twin(port); }
  void link_damaged(Port port) override { protocol_.link_damaged(port); }
  void receive(Port port, ByteSpan frame) override;
  // Returns the earliest time at which the protocol or a service needs another step.
  Time step(Time now);

  uint64_t frames_received() const { return frames_received_; }
  void add_to(WorkingSet& set) const { set.add_all(*this, before_, after_); }

 private:
  Node& protocol_;
  std::array<Service*, UINT8_MAX + 1> owners_{};  // by the type of frame
  std::vector<Service*> before_;
  std::vector<Service*> after_;
  uint64_t frames_received_ = 0;
};

}  // namespace toruscast
