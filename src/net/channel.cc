#include "net/channel.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <cstring>

#include "base/limits.h"
#include "wire/codec.h"

namespace toruscast {
namespace {

// What is left of one read when a link's share runs out is kept, and must be no more than a frame.
constexpr size_t kReadBytes = 50 * KiB;
static_assert(kReadBytes + TlsReader::kCarryBytes <= kMaxFrameBytes);
// Each span holds up to 16 KiB.
constexpr size_t kSpansPerSend = 64;

// More than this is queued only behind a socket that is slow, where no thread can help.
constexpr size_t kMaxPoolBatchBytes = kLinkQueueBytes + kMaxFrameBytes + KiB;
// The pool does not wake the loop, which under such a load is about to turn anyway.
constexpr Duration kPoolPollInterval = 500us;

// Shared by a thread's channels, so that it stays in cache. Pages are touched only as needed.
struct Scratch {
  std::array<uint8_t, kReadBytes> ciphertext;
  std::array<uint8_t, kReadBytes + TlsReader::kCarryBytes> plain;
};

Scratch& scratch() {
  thread_local const auto buffers = std::make_unique_for_overwrite<Scratch>();
  return *buffers;
}

bool would_block() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

Channel::Channel(EventLoop& loop, const TlsContext& tls, Fd socket, Receiver receiver,
                 SendPool* pool)
    : loop_(loop),
      socket_(std::move(socket)),
      tls_(tls),
      receiver_(std::move(receiver)),
      watched_events_(EPOLLIN | EPOLLOUT),
      pool_(pool) {
  loop_.watch(socket_.get(), watched_events_, [this](uint32_t events) { handle(events); });
}

void Channel::call(std::string server_name) {
  connecting_ = true;
  server_name_ = std::move(server_name);
}

void Channel::answer(ByteSpan first_bytes) { take(first_bytes); }

void Channel::queue(const Frame& frame) {
  if (queued_bytes() + lent_bytes_ > kMaxQueuedBytes) {
    close("the other end does not read what it asks for");
  }
  if (!is_open()) return;
  visit_fields(
      frame, [this](const auto&... fields) __attribute__((flatten)) {
        BasicWriter{tls_}(static_cast<uint32_t>(encoded_bytes(fields...)), fields...);
      });
}

void Channel::queue_bytes(ByteSpan frame) {
  if (is_open()) BasicWriter{tls_}(frame);
}

Time Channel::flush(Time now) {
  if (pool_write_.valid() && pool_write_.wait_for(0s) == std::future_status::ready) {
    finish_pool_write();
  }
  if (!write_in_pool(now)) write();
  if (send_error_ != 0) close(std::strerror(send_error_));
  if (!is_open() || connecting_) return Time::max();

  const Time read_at = begin_turn(now);
  if (!is_open()) return Time::max();
  const uint32_t events = (may_read_ ? +EPOLLIN : 0) | (socket_is_full_ ? +EPOLLOUT : 0);
  if (std::exchange(watched_events_, events) != events) loop_.change(socket_.get(), events);
  return std::min(read_at, pool_write_.valid() ? now + kPoolPollInterval : Time::max());
}

// Returns when reading needs the next flush.
Time Channel::begin_turn(Time now) {
  const Duration work = std::exchange(unpaid_work_, {});
  if (account_) account_->spend(work, now);
  may_read_ = !account_ || account_->paid_at() <= now;
  if (!may_read_) return account_->paid_at();
  if (postponed_.empty()) return Time::max();
  pass_on(std::exchange(postponed_, {}));
  return now;
}

bool Channel::needs_flush() const {
  return can_write() || pool_write_.valid() || !may_read_ || !postponed_.empty();
}

bool Channel::can_write() const {
  return is_open() && !connecting_ && !socket_is_full_ && !pool_write_.valid() &&
         queued_bytes() > 0;
}

void Channel::write() {
  if (!can_write()) return;
  std::array<iovec, kSpansPerSend> spans;
  const size_t count = tls_.encrypt(spans);
  if (count == 0) return;
  const Sent sent = send_spans(socket_.get(), std::span(spans).first(count));
  tls_.mark_sent(sent.bytes);
  note_sent(sent, tls_.encrypt(spans) > 0);
}

bool Channel::write_in_pool(Time now) {
  if (!pool_ || !can_write() || !tls_.can_lend() || queued_bytes() > kMaxPoolBatchBytes ||
      !pool_->wants(queued_bytes(), now)) {
    return false;
  }
  lent_bytes_ = queued_bytes();
  tls_.lend(lent_);
  pool_write_ = pool_->submit(std::packaged_task<void()>([this, socket = socket_.get()] {
    std::array<iovec, kSpansPerSend> spans;
    lent_.encrypt();
    pool_sent_ = send_spans(socket, std::span(spans).first(lent_.gather(spans)));
    lent_.mark_sent(pool_sent_.bytes);
  }));
  return true;
}

// If it has to wait, it waits only for computation, since the socket never blocks.
void Channel::finish_pool_write() {
  pool_write_.get();
  note_sent(pool_sent_, lent_.queued_bytes() > 0);
  tls_.take_back(lent_);
  lent_bytes_ = 0;
}

Channel::Sent Channel::send_spans(int socket, std::span<iovec> spans) {
  const msghdr message{.msg_iov = spans.data(), .msg_iovlen = spans.size()};
  // For one span, send() spares the kernel a copy of the list.
  const ssize_t count = spans.size() == 1
                            ? send(socket, spans[0].iov_base, spans[0].iov_len, MSG_NOSIGNAL)
                            : sendmsg(socket, &message, MSG_NOSIGNAL);
  if (count >= 0) return {.bytes = static_cast<size_t>(count)};
  return {.error = would_block() ? 0 : errno};
}

void Channel::note_sent(Sent sent, bool has_more) {
  bytes_sent_ += sent.bytes;
  send_error_ = sent.error;
  socket_is_full_ = has_more;
}

void Channel::handle(uint32_t epoll_events) {
  if (connecting_) return finish_connecting();
  if (epoll_events & EPOLLOUT) socket_is_full_ = false;
  // These two are reported even while the link is not watched, and would keep the loop spinning.
  if (!may_read_ && epoll_events & (EPOLLHUP | EPOLLERR)) return close("the connection was reset");
  if (epoll_events & ~EPOLLOUT) read();
}

// TLS starts only now, so that dialling a node that is down costs no key generation.
void Channel::finish_connecting() {
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  if (error != 0) return close(std::strerror(error));
  connecting_ = false;
  check(tls_.call(server_name_));
}

void Channel::read() {
  auto& buffer = scratch().ciphertext;
  tls_.prefetch();  // A link that brings frames is nearly always written in the same turn.
  while (is_open() && !connecting_ && has_share()) {
    const ssize_t count = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (count == 0) return close("the other end closed the connection");
    if (count < 0) return would_block() ? void() : close(std::strerror(errno));
    take(ByteSpan(buffer).first(count));
    if (static_cast<size_t>(count) < buffer.size()) return;
  }
}

void Channel::take(ByteSpan ciphertext) {
  bytes_received_ += ciphertext.size();
  const auto decrypted = tls_.decrypt(ciphertext, scratch().plain);
  if (!decrypted) {
    write();  // the alert, if the socket takes it
    return close(decrypted.error());
  }
  plain_bytes_received_ += decrypted->bytes;
  unpaid_work_ += price_of_read(ciphertext.size(), decrypted->work);
  pass_on(ByteSpan(scratch().plain).first(decrypted->bytes));
}

// It postpones only once the share is used up, so nothing is read past what is postponed.
void Channel::pass_on(ByteSpan plain) {
  while (is_open()) {
    const std::optional<ByteSpan> frame = decoder_.next(plain);
    if (!frame) break;
    unpaid_work_ += price_of_frame(*frame);
    receiver_(*frame);
    if (!has_share() && !plain.empty()) {
      decoder_ = {};
      postponed_.assign(plain.begin(), plain.end());
      return;
    }
  }
  if (decoder_.is_broken()) close(fmt::format("a frame was over {} bytes long", kMaxFrameBytes));
}

void Channel::release_memory() {
  tls_.release_memory();
  decoder_.release_memory();
}

void Channel::add_to(WorkingSet& set) const {
  if (!is_open()) return;
  loop_.add_to(set, socket_.get());
  tls_.add_to(set);
}

void Channel::close(std::string reason) {
  if (!is_open()) return;
  if (pool_write_.valid()) finish_pool_write();
  failure_ = std::move(reason);
  loop_.forget(socket_.get());
  socket_ = Fd();
}

bool Channel::check(const Result<>& outcome) {
  if (!outcome) close(outcome.error());
  return is_open();
}

}  // namespace toruscast
