// Wakes the other end of a link, for a frame that should not wait for that node's next turn.
#pragma once

#include <functional>

#include "base/fd.h"
#include "net/event_loop.h"

namespace toruscast {

// A resting node cannot tell what its TCP socket holds without waking for every write. So a ring is
// an empty UDP datagram, between the same two addresses and ports as the link's connection. It is a
// hint and nothing else: a lost one costs the wait for a turn, and a false one a wake-up.
// See journal/commit-round.md.
class Doorbell {
 public:
  // Without `on_ring` it only rings. With it, a ring interrupts the loop's rest.
  Doorbell(EventLoop& loop, int connection, std::function<void()> on_ring);
  Doorbell(const Doorbell&) = delete;
  ~Doorbell();

  void ring() const;

 private:
  EventLoop& loop_;
  Fd socket_;  // closed if the port could not be had
};

}  // namespace toruscast
