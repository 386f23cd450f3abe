#include "daemon/client_socket.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/limits.h"

namespace toruscast {
namespace {

// The most that the kernel charges to the send buffer for one write, with its own bookkeeping.
constexpr size_t charge_for(size_t bytes) { return bytes + bytes / 8 + 5 * KiB; }

// For a client that reads as fast as it is written to. It holds all that one commit can deliver of
// one source, so the client need not be given a core while the daemon is writing.
constexpr int kWideSendBufferBytes = 4 * MiB;

size_t send_buffer_bytes(int fd) {
  int bytes = 0;
  socklen_t size = sizeof bytes;
  ::getsockopt(fd, SOL_SOCKET, SO_SNDBUF, &bytes, &size);
  return bytes;
}

// `queue` is SIOCINQ or SIOCOUTQ.
size_t bytes_in_kernel(int fd, unsigned long queue) {
  int bytes = 0;
  return ::ioctl(fd, queue, &bytes) == 0 ? bytes : 0;
}

}  // namespace

ClientSocket::ClientSocket(Fd fd, EventLoop& loop, Time now)
    : fd_(std::move(fd)),
      loop_(loop),
      events_(EPOLLIN),
      last_active_(now),
      send_buffer_bytes_(send_buffer_bytes(fd_.get())) {
  keep_urgent_data_in_line(fd_.get());
  loop_.watch(fd_.get(), events_, [this](uint32_t events) {
    has_news_ = true;
    if (events & EPOLLIN) readable_ = true;
    if (events & EPOLLOUT) measure_unread();
    if (events & (EPOLLHUP | EPOLLERR)) gone_ = true;
  });
}

ClientSocket::~ClientSocket() {
  if (fd_) loop_.forget(fd_.get());
}

Fd ClientSocket::release() {
  loop_.forget(fd_.get());
  return std::move(fd_);
}

void ClientSocket::consume(size_t bytes) {
  has_news_ = true;
  consumed_ += bytes;
  if (has_large_input() || input().empty()) move_input_to_buffer_of(input().size());
}

bool ClientSocket::fill(size_t wanted, Time now) {
  if (input().size() >= wanted) return true;
  if (wanted <= kReadAheadBytes && !may_have_more_input()) return false;
  // With a large request comes the start of the next, so that a pipeline takes one read for each.
  const size_t capacity = wanted > kReadAheadBytes ? wanted + kReadAheadBytes : kReadAheadBytes;
  if (capacity != input_capacity_) last_active_ = now;
  has_news_ = true;
  move_input_to_buffer_of(capacity);
  if (may_have_more_input()) received_ += receive({&input_[received_], capacity - received_});
  if (received_ == 0) move_input_to_buffer_of(0);
  return received_ >= wanted;
}

bool ClientSocket::has_arrived(size_t wanted) const {
  return input().size() + bytes_in_kernel(fd_.get(), SIOCINQ) >= wanted;
}

size_t ClientSocket::discard(size_t bytes, Time now) {
  if (const size_t held = std::min(bytes, input().size()); held > 0) {
    consume(held);
    return held;
  }
  if (!may_have_more_input()) return 0;
  last_active_ = now;
  std::array<uint8_t, 32 * KiB> waste;
  return receive(std::span(waste).first(std::min(bytes, waste.size())));
}

size_t ClientSocket::receive(std::span<uint8_t> into) {
  const ssize_t got = receive_unless_descriptors(fd_.get(), into);
  readable_ = got == std::ssize(into);  // after a short read, the loop will say if there is more
  input_ended_ = got == 0;
  if (got < 0 && errno != EAGAIN) gone_ = true;
  return std::max<ssize_t>(got, 0);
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
  has_news_ = true;
}

void ClientSocket::send_with(const Reply& reply, const Fd& file, Time now) {
  Bytes frame;
  append_reply(frame, reply);
  gone_ |= !try_send_with(frame, file);
  last_active_ = now;
}

bool ClientSocket::try_send_with(ByteSpan frame, const Fd& file) {
  iovec bytes{const_cast<uint8_t*>(frame.data()), frame.size()};
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(int))> control{};
  const msghdr message{.msg_iov = &bytes,
                       .msg_iovlen = 1,
                       .msg_control = control.data(),
                       .msg_controllen = control.size()};
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  header->cmsg_len = CMSG_LEN(sizeof(int));
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  const int passed = file.get();
  std::memcpy(CMSG_DATA(header), &passed, sizeof passed);
  const ssize_t sent = ::sendmsg(fd_.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  gone_ |= sent > 0 && sent < std::ssize(frame);
  unread_bytes_ += charge_for(frame.size());
  return sent == std::ssize(frame);
}

bool ClientSocket::is_empty() const {
  int unread = 0;
  return output_.empty() && ::ioctl(fd_.get(), SIOCOUTQ, &unread) == 0 && unread == 0;
}

bool ClientSocket::has_room() const {
  return output_.size() < kClientQueueBytes && !is_full() && !gone_;
}

size_t ClientSocket::room_bytes() const {
  if (!has_room()) return 0;
  const size_t taken = unread_bytes_ + charge_for(output_.size() + kMaxRequestBytes);
  const size_t free = send_buffer_bytes_ - std::min(taken, send_buffer_bytes_);
  return std::max(free / 9 * 8, kClientQueueBytes - output_.size());  // see charge_for()
}

// The kernel calls a socket writable once it is down to a quarter. However small the buffer is, it
// must not count as full then, or the loop would spin.
bool ClientSocket::is_full() const {
  return unread_bytes_ + charge_for(kClientQueueBytes + kMaxRequestBytes) > send_buffer_bytes_ &&
         unread_bytes_ > send_buffer_bytes_ / 4;
}

bool ClientSocket::is_backed_up() {
  const size_t few_bytes = send_buffer_bytes_ / 16;
  if (unread_bytes_ > few_bytes) measure_unread();
  return unread_bytes_ > few_bytes;
}

void ClientSocket::flush(Time now) {
  if (!output_.empty()) {
    const ssize_t sent =
        ::send(fd_.get(), output_.data(), output_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent < 0 && errno != EAGAIN) gone_ = true;
    if (sent <= 0) {
      output_.shrink_to_fit();
    } else {
      output_ = Bytes(output_.begin() + sent, output_.end());
      unread_bytes_ += charge_for(sent);
      last_active_ = now;
    }
  }
  if (is_full()) measure_unread();
}

void ClientSocket::write(std::span<const iovec> pieces, Time now) {
  has_news_ |= !pieces.empty();
  if (!output_.empty()) flush(now);
  size_t sent = 0;
  if (output_.empty() && !pieces.empty()) {
    const msghdr message{.msg_iov = const_cast<iovec*>(pieces.data()), .msg_iovlen = pieces.size()};
    const ssize_t taken = ::sendmsg(fd_.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (taken < 0 && errno != EAGAIN) gone_ = true;
    if (taken > 0) {
      sent = taken;
      unread_bytes_ += charge_for(sent);
      last_active_ = now;
    }
  }
  const size_t queued = output_.size();
  for (const iovec& piece : pieces) {
    const ByteSpan bytes(static_cast<const uint8_t*>(piece.iov_base), piece.iov_len);
    const size_t skipped = std::min(sent, bytes.size());
    sent -= skipped;
    if (!gone_) output_.insert(output_.end(), bytes.begin() + skipped, bytes.end());
  }
  if (output_.size() > queued) output_.shrink_to_fit();
  if (is_full()) measure_unread();
}

// A client that has emptied a full socket is being held back by its size. One that is slow or has
// stopped keeps the small buffer, and so ties up little of the kernel's memory.
void ClientSocket::measure_unread() {
  unread_bytes_ = bytes_in_kernel(fd_.get(), SIOCOUTQ);
  if (was_full_ && unread_bytes_ == 0 && !std::exchange(is_widened_, true)) {
    const int half = kWideSendBufferBytes / 2;  // the kernel doubles it
    ::setsockopt(fd_.get(), SOL_SOCKET, SO_SNDBUF, &half, sizeof half);
    send_buffer_bytes_ = send_buffer_bytes(fd_.get());
  }
  was_full_ = is_full();
}

bool ClientSocket::check_for_hang_up() {
  pollfd hung_up{.fd = fd_.get()};
  if (!gone_ && ::poll(&hung_up, 1, 0) <= 0) return false;
  readable_ = true;
  return true;
}

bool ClientSocket::is_too_narrow() const {
  return is_widened_ && send_buffer_bytes_ < kWideSendBufferBytes;
}

void ClientSocket::await_room(Duration patience) {
  pollfd wanted{.fd = fd_.get(), .events = POLLOUT};
  const timespec timeout{patience / 1s, patience % 1s / 1ns};
  ::ppoll(&wanted, 1, &timeout, nullptr);
  measure_unread();
}

void ClientSocket::wait_for(bool input) {
  has_news_ = false;
  if (!input) readable_ = true;  // the loop will no longer say so, and the next read has to try
  uint32_t events = 0;
  if (input && !input_ended_) events |= EPOLLIN;
  if (!output_.empty() || is_full()) events |= EPOLLOUT;
  if (std::exchange(events_, events) != events) loop_.change(fd_.get(), events);
}

size_t ClientSocket::buffer_bytes() const {
  return (has_large_input() ? input_capacity_ : 0) + output_.capacity();
}

}  // namespace toruscast
