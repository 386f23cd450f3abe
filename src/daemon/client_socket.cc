#include "daemon/client_socket.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include "base/limits.h"

namespace toruscast {

ClientSocket::ClientSocket(Fd fd, EventLoop& loop, Time now)
    : fd_(std::move(fd)), loop_(loop), events_(EPOLLIN), last_active_(now) {
  loop_.watch(fd_.get(), events_, [this](uint32_t events) {
    if (events & EPOLLIN) readable_ = true;
    if (events & EPOLLOUT) writable_ = true;
    if (events & (EPOLLHUP | EPOLLERR)) gone_ = true;
  });
}

ClientSocket::~ClientSocket() { loop_.forget(fd_.get()); }

void ClientSocket::consume(size_t bytes) {
  consumed_ += bytes;
  if (consumed_ < input_.size()) return;
  input_ = Bytes();
  consumed_ = 0;
}

bool ClientSocket::receive(Time now) {
  if (!readable_ || input_ended_) return false;
  uint8_t chunk[32 * KiB];
  const ssize_t got = ::recv(fd_.get(), chunk, sizeof chunk, MSG_DONTWAIT);
  readable_ = got == sizeof chunk;  // after a short read, the loop will say if there is more
  input_ended_ = got == 0;
  if (got < 0 && errno != EAGAIN) gone_ = true;
  if (got <= 0) return false;

  input_.erase(input_.begin(), input_.begin() + std::exchange(consumed_, 0));
  input_.reserve(input_.size() + got);  // no more than that: it counts against all clients
  input_.insert(input_.end(), chunk, chunk + got);
  last_active_ = now;
  return true;
}

void ClientSocket::queue(const Reply& reply) {
  if (output_.empty()) output_.reserve(1 * KiB);  // or it would double from one byte at every turn
  append_reply(output_, reply);
}

bool ClientSocket::has_room() const { return output_.size() < kClientQueueBytes && !gone_; }

void ClientSocket::flush(Time now) {
  if (output_.empty() || !writable_) return;
  const ssize_t sent =
      ::send(fd_.get(), output_.data(), output_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent < 0 && errno != EAGAIN) gone_ = true;
  if (sent > 0) {
    output_ = Bytes(output_.begin() + sent, output_.end());
    last_active_ = now;
  }
  writable_ = output_.empty();
}

void ClientSocket::wait_for(bool input) {
  uint32_t events = 0;
  if (input && !input_ended_) events |= EPOLLIN;
  if (!output_.empty()) events |= EPOLLOUT;
  if (std::exchange(events_, events) != events) loop_.change(fd_.get(), events);
}

}  // namespace toruscast
