#include "net/pending_connections.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

namespace toruscast {
namespace {

constexpr size_t kAcceptsPerTurn = 8;
constexpr int kPatienceTicks = 5;
constexpr size_t kMaxFirstBytes = 2 * KiB;

bool holds_a_record(ByteSpan bytes) {
  constexpr size_t kHeaderBytes = 5;  // type, version, and a big-endian length
  return bytes.size() >= kHeaderBytes && bytes.size() >= kHeaderBytes + (bytes[3] << 8 | bytes[4]);
}

}  // namespace

PendingConnections::PendingConnections(EventLoop& loop, Fd listener, Admit admit)
    : loop_(loop), listener_(std::move(listener)), admit_(std::move(admit)) {
  loop_.watch(listener_.get(), EPOLLIN, [this](uint32_t) { accept_some(); });
}

PendingConnections::~PendingConnections() {
  while (!waiting_.empty()) remove(waiting_.begin());
  loop_.forget(listener_.get());
}

void PendingConnections::tick() {
  quotas_.refill();
  if (std::exchange(paused_, false)) loop_.change(listener_.get(), EPOLLIN);
  for (Caller& caller : waiting_) ++caller.ticks;
  while (!waiting_.empty() && waiting_.front().ticks >= kPatienceTicks) remove(waiting_.begin());
}

void PendingConnections::accept_some() {
  for (size_t accepted = 0; accepted < kAcceptsPerTurn; ++accepted) {
    SocketAddress address{.size = sizeof address.bytes};
    Fd socket(accept4(listener_.get(), reinterpret_cast<sockaddr*>(&address.bytes), &address.size,
                      SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) {
      // Out of descriptors or memory the listener stays readable, and the loop would spin.
      paused_ = errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM;
      if (paused_) loop_.change(listener_.get(), 0);
      return;
    }
    const Place caller = waiting_.insert(waiting_.end(), {std::move(socket), address});
    loop_.watch(caller->socket.get(), EPOLLIN, [this, caller](uint32_t) { read(caller); });
    // A neighbour's record is here already, so it leaves before a crowd can push it out.
    read(caller);
    if (waiting_.size() > kMaxWaiting) remove(waiting_.begin());
  }
}

void PendingConnections::read(Place caller) {
  const bool may_wait = quotas_.spend(caller->address);
  Bytes& bytes = caller->first_bytes;
  std::array<uint8_t, kMaxFirstBytes> buffer;
  const ssize_t count = recv(caller->socket.get(), buffer.data(), buffer.size() - bytes.size(), 0);
  if (count < 0 && (errno == EAGAIN || errno == EINTR) && may_wait) return;
  if (count > 0) bytes.insert(bytes.end(), buffer.begin(), buffer.begin() + count);

  if (holds_a_record(bytes)) {
    Caller ready = remove(caller);
    CallQuotas::exempt(ready.socket.get());
    admit_(std::move(ready.socket), ready.first_bytes);
  } else if (count <= 0 || bytes.size() == kMaxFirstBytes || !may_wait) {
    remove(caller);
  }
}

PendingConnections::Caller PendingConnections::remove(Place caller) {
  loop_.forget(caller->socket.get());
  Caller removed = std::move(*caller);
  waiting_.erase(caller);
  return removed;
}

}  // namespace toruscast
