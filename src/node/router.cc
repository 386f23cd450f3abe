#include "node/router.h"

namespace toruscast {

void Router::add(Service& service, Order order) {
  const FrameRange range = service.frames();
  INVARIANT(range.first > kConsensusRange.last);
  for (size_t type = range.first; type <= range.last; ++type) {
    INVARIANT(owners_[type] == nullptr);
    owners_[type] = &service;
  }
  (order == Order::kBeforeProtocol ? before_ : after_).push_back(&service);
}

void Router::link_up(Port port) {
  for (Service* service : before_) service->link_up(port);
  protocol_.link_up(port);
  for (Service* service : after_) service->link_up(port);
}

void Router::link_down(Port port) {
  for (Service* service : before_) service->link_down(port);
  protocol_.link_down(port);
  for (Service* service : after_) service->link_down(port);
}

void Router::receive(Port port, ByteSpan frame) {
  ++frames_received_;
  Service* owner = frame.empty() ? nullptr : owners_[frame[0]];
  if (!owner) return protocol_.receive(port, frame);
  if (!owner->receive(port, frame)) protocol_.count_bad_frame(port);
}

Time Router::step(Time now) {
  Time wake = Time::max();
  for (Service* service : before_) wake = std::min(wake, service->step(now));
  wake = std::min(wake, protocol_.step(now));
  for (Service* service : after_) wake = std::min(wake, service->step(now));
  return wake;
}

}  // namespace toruscast
