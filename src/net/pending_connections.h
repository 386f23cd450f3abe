#pragma once

#include <functional>
#include <list>

#include "base/bytes.h"
#include "base/fd.h"
#include "net/call_quotas.h"
#include "net/event_loop.h"

namespace toruscast {

// Accepts callers and holds each until its first TLS record has come, so that the mesh can see
// who is knocking before it spends anything on cryptography.
class PendingConnections {
 public:
  static constexpr size_t kMaxWaiting = 32;

  using Admit = std::function<void(Fd socket, ByteSpan first_bytes)>;

  PendingConnections(EventLoop& loop, Fd listener, Admit admit);
  PendingConnections(const PendingConnections&) = delete;
  ~PendingConnections();

  // Once a second.
  void tick();
  void expect(Port port, const SocketAddress& address) { quotas_.expect(port, address); }

 private:
  struct Caller {
    Fd socket;
    SocketAddress address;
    Bytes first_bytes;
    int ticks = 0;
  };
  using Place = std::list<Caller>::iterator;

  void accept_some();
  void read(Place caller);
  Caller remove(Place caller);

  EventLoop& loop_;
  Fd listener_;
  CallQuotas quotas_{listener_.get()};
  Admit admit_;
  bool paused_ = false;
  std::list<Caller> waiting_;  // oldest first
};

}  // namespace toruscast
