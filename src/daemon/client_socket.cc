#include "daemon/client_socket.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <cstring>

#include "base/limits.h"

namespace toruscast {

// The largest request with its length, and the length of the next.
constexpr size_t kReceiveBytes = kMaxRequestBytes + 2 * kLengthBytes;

ClientSocket::ClientSocket(Fd fd, EventLoop& loop, Time now)
    : fd_(std::move(fd)), loop_(loop), events_(EPOLLIN), last_active_(now) {
  loop_.watch(fd_.get(), events_, [this](uint32_t events) {
    if (events & EPOLLIN) readable_ = true;
    if (events & EPOLLOUT) writable_ = true;
    if (events & (EPOLLHUP | EPOLLERR)) gone_ = true;
  });
}

ClientSocket::~ClientSocket() { loop_.forget(fd_.get()); }

bool ClientSocket::receive(size_t wanted, Time now) {
  if (!readable_ || input_ended_) return false;
  INVARIANT(input().size() < wanted && wanted + kLengthBytes <= kReceiveBytes);
  move_input_to_buffer_of(kReceiveBytes);
  // A large request is read only up to the length of the next, so that little is left to move.
  const size_t room =
      (wanted > kReceiveBytes / 2 ? wanted + kLengthBytes : kReceiveBytes) - received_;
  const ssize_t got = ::recv(fd_.get(), &input_[received_], room, MSG_DONTWAIT);
  readable_ = got == ssize_t(room);  // after a short read, the loop will say if there is more
  input_ended_ = got == 0;
  if (got < 0 && errno != EAGAIN) gone_ = true;
  if (got <= 0) return false;

  received_ += got;
  last_active_ = now;
  return true;
}

// The whole buffer counts against all clients. One that is nearly full is not worth a copy.
void ClientSocket::shrink_input() {
  const size_t held = input().size();
  if (held + held / 8 < input_capacity_) move_input_to_buffer_of(held);
}

void ClientSocket::move_input_to_buffer_of(size_t capacity) {
  const ByteSpan held = input();
  if (capacity != input_capacity_) {
    auto buffer = capacity > 0 ? std::make_unique_for_overwrite<uint8_t[]>(capacity) : nullptr;
    copy_bytes(held, buffer.get());
    input_ = std::move(buffer);
    input_capacity_ = capacity;
  } else if (consumed_ > 0) {
    std::memmove(input_.get(), held.data(), held.size());
  }
  received_ = held.size();
  consumed_ = 0;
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
