#include "client/connection.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <system_error>

#include "base/limits.h"
#include "base/operator_socket.h"
#include "client/env.h"
#include "client/while_waiting.h"
#include "toruscast/client.h"
#include "wire/frame_set.h"

namespace toruscast::client {
namespace {

constexpr size_t kReadBytes = 32 * KiB;
// A daemon that is waiting for a core reads nothing. So a socket that has once been full is widened
// to what a controller can take at one go. The kernel doubles this, within `net.core.wmem_max`.
constexpr int kWideSendBytes = 1 * MiB;
// Each time that the daemon peeks at the socket, Linux visits every write in it. So thousands of
// small writes would cost it more than the wait that they save.
constexpr size_t kLeastBytesToWiden = 1024;

// A request gets this long even past its WaitLimit.
constexpr std::chrono::milliseconds kShortestWait = 1s;
thread_local Time wait_limit = kNever;

std::chrono::milliseconds within_wait_limit(std::chrono::milliseconds timeout) {
  if (wait_limit == kNever) return timeout;
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(wait_limit - env().now());
  return std::min(timeout, std::max(left, kShortestWait));
}

bool prefers_operator_socket = false;

std::string_view advice(int error) {
  if (error == EACCES) return "join the socket's group, or change socket_mode in the node's config";
  return "check that toruscastd is running, and that this is the socket in its config";
}

}  // namespace

std::string default_socket() {
  const char* chosen = std::getenv("TORUSCAST_SOCKET");
  return chosen && *chosen != '\0' ? chosen : "/run/toruscast/client.sock";
}

void prefer_operator_socket() { prefers_operator_socket = true; }

Time deadline_after(std::chrono::milliseconds timeout) {
  return timeout > 24h * 365 ? kNever : env().now() + timeout;
}

WaitLimit::WaitLimit(Time end) : before_(wait_limit) { wait_limit = std::min(wait_limit, end); }

WaitLimit::~WaitLimit() { wait_limit = before_; }

Connection::Connection(const std::string& socket) : socket_(socket) {
  int error = 0;
  if (!prefers_operator_socket || env().connect(operator_socket_beside(socket), fd_) != 0)
    error = env().connect(socket, fd_);
  if (error != 0) {
    throw Error("cannot connect to " + socket + ": " + std::generic_category().message(error) +
                "; " + std::string(advice(error)));
  }
  write_some(as_bytes(kClientGreeting), 0ms);  // a new socket has room for it
}

ByteSpan Connection::write_some(ByteSpan bytes, std::chrono::milliseconds patience) {
  while (!bytes.empty()) {
    const ssize_t sent = ::send(fd(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent >= 0) {
      bytes = bytes.subspan(sent);
    } else if (errno != EAGAIN) {
      ::shutdown(fd(), SHUT_WR);  // half a frame must not be followed by another
      return {};
    } else if (bytes.size() >= kLeastBytesToWiden && !std::exchange(is_widened_, true)) {
      ::setsockopt(fd(), SOL_SOCKET, SO_SNDBUF, &kWideSendBytes, sizeof kWideSendBytes);
    } else if (!wait_for(POLLOUT, deadline_after(patience))) {
      break;
    }
  }
  return bytes;
}

std::optional<Reply> Connection::read(Time deadline) {
  if (!lost_.empty()) throw Error(lost_);
  while (true) {
    if (auto reply = take_reply()) return reply;
    if (ended_) give_up("the connection to " + socket_ + " was lost");
    if (!receive() && !wait_for(POLLIN, deadline)) return std::nullopt;
  }
}

void Connection::read_ahead() {
  while (!ended_ && receive()) continue;
}

Reply Connection::ask(const Request& request, std::chrono::milliseconds timeout) {
  Reply reply = exchange(request, timeout);
  if (auto* refused = std::get_if<reply::Refused>(&reply)) give_up(std::string(refused->reason));
  return reply;
}

Reply Connection::exchange(const Request& request, std::chrono::milliseconds timeout) {
  std::optional<Reply> only;
  exchange(std::span(&request, 1), timeout, [&](const Reply& reply) { only = reply; });
  return *std::move(only);
}

void Connection::exchange(std::span<const Request> requests, std::chrono::milliseconds timeout,
                          const std::function<void(const Reply&)>& on_reply) {
  send(requests, timeout);
  for (size_t left = requests.size(); left > 0; --left) on_reply(await_reply(timeout));
}

void Connection::send(std::span<const Request> requests, std::chrono::milliseconds timeout) {
  Bytes frames;
  for (const Request& request : requests) append_request(frames, request);
  timeout = within_wait_limit(timeout);
  if (!write_some(frames, timeout).empty()) give_up_after(timeout);
}

Reply Connection::await_reply(std::chrono::milliseconds timeout,
                              const std::function<void()>& meanwhile) {
  constexpr Duration kMeanwhileEvery = 10ms;
  timeout = within_wait_limit(timeout);
  const Time deadline = deadline_after(timeout);
  while (true) {
    const Time until = meanwhile ? std::min(deadline, env().now() + kMeanwhileEvery) : deadline;
    if (std::optional<Reply> reply = read(until)) return *std::move(reply);
    if (until == deadline) give_up_after(timeout);
    meanwhile();
  }
}

void Connection::give_up_after(std::chrono::milliseconds timeout) {
  give_up("no answer from " + socket_ + " in " + std::to_string(timeout.count()) +
          " ms; the daemon may be paused or overloaded");
}

bool Connection::has_input() const {
  pollfd input{.fd = fd(), .events = POLLIN};
  return ::poll(&input, 1, 0) != 0;
}

bool Connection::is_hung_up() const {
  pollfd hung_up{.fd = fd(), .events = POLLRDHUP};
  return ::poll(&hung_up, 1, 0) != 0;
}

void Connection::shutdown() { ::shutdown(fd(), SHUT_RDWR); }

void Connection::give_up(std::string reason) {
  lost_ = reason.empty() ? "the connection to " + socket_ + " was lost" : std::move(reason);
  shutdown();
  throw Error(lost_);
}

void Connection::give_up_on_nonsense() {
  give_up(socket_ + " does not speak this version of the toruscast client protocol");
}

std::optional<ByteSpan> Connection::take_frame() {
  if (shared_ && shared_->has_more()) {
    const std::optional<ByteSpan> frame = shared_->take();
    if (!frame) give_up("the connection to " + socket_ + " was lost");
    return frame;
  }
  const ByteSpan unread = ByteSpan(buffer_).subspan(begin_, end_ - begin_);
  const std::optional<size_t> length = peek_length(unread);
  if (length > kMaxReplyBytes) give_up_on_nonsense();
  if (!length || unread.size() < kLengthBytes + *length) return std::nullopt;
  begin_ += kLengthBytes + *length;
  return unread.subspan(kLengthBytes, *length);
}

// False unless the frame is about the shared buffer.
bool Connection::follow_shared_buffer(ByteSpan frame) {
  if (const auto opened = decode_as<reply::SharedBufferOpened>(frame)) {
    shared_ = SharedFrames::map(take_descriptor(), opened->bytes);
    if (!shared_) give_up(std::string(kCannotShareMemory));
    return true;
  }
  const auto place = decode_as<reply::InSharedBuffer>(frame);
  if (place && (!shared_ || shared_->has_more() || !shared_->turn_to(*place)))
    give_up_on_nonsense();
  return place.has_value();
}

std::optional<Reply> Connection::take_reply() {
  std::optional<ByteSpan> frame = take_frame();
  while (frame && follow_shared_buffer(*frame)) frame = take_frame();
  if (!frame) return std::nullopt;
  std::optional<Reply> reply = decode_reply(*frame);
  if (!reply) give_up_on_nonsense();
  if (auto* goodbye = std::get_if<reply::Goodbye>(&*reply)) give_up(std::string(goodbye->reason));
  return reply;
}

// False if nothing has arrived, not even the end. The daemon uses the shared buffer again once the
// socket is empty. So with one, bytes stay in the socket until all that they announce is read.
bool Connection::receive() {
  if (begin_ > 0) {
    std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
  }
  const size_t room_bytes = std::max(kReadBytes, peeked_bytes_);
  if (buffer_.size() < end_ + room_bytes) buffer_.resize(end_ + room_bytes);
  while (peeked_bytes_ > 0) {
    const ssize_t taken = ::recv(fd(), &buffer_[end_], peeked_bytes_, MSG_DONTWAIT);
    ended_ = taken <= 0;
    if (ended_) return true;
    peeked_bytes_ -= taken;
  }
  iovec room{&buffer_[end_], buffer_.size() - end_};
  alignas(cmsghdr) std::array<uint8_t, CMSG_LEN(sizeof(int))> control{};
  msghdr message{.msg_iov = &room,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t got =
      ::recvmsg(fd(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC | (shared_ ? MSG_PEEK : 0));
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message); header && header->cmsg_type == SCM_RIGHTS) {
    int passed = -1;
    std::memcpy(&passed, CMSG_DATA(header), sizeof passed);
    passed_ = Fd(passed);
  }
  if (got < 0 && errno == EAGAIN) return false;
  if (got > 0) end_ += got;
  if (got > 0 && shared_) peeked_bytes_ = got;
  ended_ = got <= 0;
  return true;
}

bool Connection::wait_for(short events, Time deadline) const {
  while (true) {
    const Time now = env().now();
    if (now >= deadline) return false;
    const auto nap = std::chrono::ceil<std::chrono::milliseconds>(
        std::min<Duration>(deadline - now, WhileWaiting::run_chore()));
    pollfd wanted{.fd = fd(), .events = events};
    if (env().poll({&wanted, 1}, nap) > 0) return true;
  }
}

}  // namespace toruscast::client
