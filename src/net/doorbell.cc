#include "net/doorbell.h"

#include <sys/epoll.h>
#include <sys/socket.h>

namespace toruscast {
namespace {

Fd open_beside(int connection) {
  sockaddr_storage storage[2];
  auto* const local = reinterpret_cast<sockaddr*>(&storage[0]);
  auto* const remote = reinterpret_cast<sockaddr*>(&storage[1]);
  socklen_t size = sizeof storage[0];
  if (getsockname(connection, local, &size) != 0 || getpeername(connection, remote, &size) != 0)
    return {};
  Fd socket(::socket(local->sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int one = 1;
  // All the links that a node has answered share its port.
  setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
  // The smallest buffer, so that few old rings pile up during a pause.
  setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &one, sizeof one);
  if (bind(socket.get(), local, size) != 0 || connect(socket.get(), remote, size) != 0) return {};
  return socket;
}

}  // namespace

Doorbell::Doorbell(EventLoop& loop, int connection, std::function<void()> on_ring)
    : loop_(loop), socket_(open_beside(connection)) {
  if (!socket_ || !on_ring) return;
  loop_.watch(socket_.get(), EPOLLIN, [fd = socket_.get(), on_ring = std::move(on_ring)](uint32_t) {
    if (recv(fd, nullptr, 0, 0) == 0) on_ring();
  });
  loop_.set_urgent(socket_.get(), true);
}

Doorbell::~Doorbell() {
  if (socket_) loop_.forget(socket_.get());
}

void Doorbell::ring() const {
  if (socket_) send(socket_.get(), nullptr, 0, 0);
}

}  // namespace toruscast
