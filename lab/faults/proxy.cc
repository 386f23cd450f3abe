#include "lab/faults/proxy.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <cstring>

namespace toruscast::lab {
namespace {

constexpr size_t kChunkBytes = 16 * KiB;
// Enough that a delayed cable still carries the peak rate.
constexpr size_t kMaxQueuedBytes = 8 * MiB;
// How soon it notices that the clock has started, or that it is to stop.
constexpr RunTime kLongestNap = 50ms;

Fd tcp_socket() {
  Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int on = 1;  // accepted sockets inherit it
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return socket;
}

sockaddr* generic(sockaddr_in& address) { return reinterpret_cast<sockaddr*>(&address); }

bool has_hung_up(const Fd& socket) {
  pollfd state{.fd = socket.get(), .events = POLLRDHUP};
  return ::poll(&state, 1, 0) > 0;
}

}  // namespace

bool Proxy::Pipe::has_room() const { return !ended && queued_bytes < kMaxQueuedBytes; }

void Proxy::Pipe::push(RunTime arrival, Bytes chunk) {
  if (chunk.empty()) return;
  queued_bytes += chunk.size();
  chunks.emplace_back(arrival, std::move(chunk));
}

bool Proxy::Pipe::flush(int socket, RunTime now) {
  while (!chunks.empty() && chunks.front().first <= now) {
    Bytes& chunk = chunks.front().second;
    const ssize_t sent = ::send(socket, chunk.data(), chunk.size(), MSG_NOSIGNAL);
    if (sent < 0) return errno == EAGAIN;
    queued_bytes -= sent;
    chunk.erase(chunk.begin(), chunk.begin() + sent);
    if (chunk.empty()) chunks.pop_front();
  }
  return true;
}

Result<std::unique_ptr<Proxy>> Proxy::open(const std::string& target, Tamperer tamperer,
                                           const RunClock& clock) {
  std::unique_ptr<Proxy> proxy(new Proxy(std::move(tamperer), clock));
  const size_t colon = target.find(':');
  const std::string host = target.substr(0, colon);
  proxy->target_ = {AF_INET, htons(std::stoi(target.substr(colon + 1))), {inet_addr(host.c_str())}};

  sockaddr_in own{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof own;
  proxy->listener_ = tcp_socket();
  const int listener = proxy->listener_.get();
  if (::bind(listener, generic(own), size) != 0 || ::listen(listener, 64) != 0 ||
      ::getsockname(listener, generic(own), &size) != 0) {
    return fail("cannot open a proxy to {}: {}", target, std::strerror(errno));
  }
  proxy->address_ = fmt::format("127.0.0.1:{}", ntohs(own.sin_port));
  proxy->thread_ = std::jthread([self = proxy.get()](std::stop_token stop) { self->run(stop); });
  return proxy;
}

void Proxy::run(std::stop_token stop) {
  while (!stop.stop_requested()) {
    const RunTime now = clock_.now();
    if (tamperer_.is_cut(now)) {
      // Touching no socket is silence: no bytes, no resets, and no answer to a new connection.
      clock_.sleep_until(std::min(tamperer_.next_change(now), now + kLongestNap), stop);
      continue;
    }
    accept_all();
    inject(now);
    connections_.remove_if([&](Connection& connection) {
      return !forward(connection, 0, now) || !forward(connection, 1, now);
    });
    wait(now);
  }
}

void Proxy::wait(RunTime now) {
  RunTime deadline = std::min(tamperer_.next_change(now), now + kLongestNap);
  std::vector<pollfd> sockets = {{.fd = listener_.get(), .events = POLLIN}};
  for (const Connection& connection : connections_) {
    for (size_t side : {0, 1}) {
      const Pipe& towards = connection.from[1 - side];
      const RunTime arrival = towards.chunks.empty() ? kNever : towards.chunks.front().first;
      if (arrival > now) deadline = std::min(deadline, arrival);
      const short events =
          (connection.from[side].has_room() ? POLLIN : 0) | (arrival <= now ? POLLOUT : 0);
      if (events != 0) sockets.push_back({connection.sockets[side].get(), events});
    }
  }
  const timespec nap{.tv_nsec = std::clamp(deadline - clock_.now(), 0us, kLongestNap) / 1ns};
  ::ppoll(sockets.data(), sockets.size(), &nap, nullptr);
}

void Proxy::accept_all() {
  while (Fd dialler{::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
    if (has_hung_up(dialler)) continue;  // it gave up during a cut
    Fd onward = tcp_socket();
    if (::connect(onward.get(), generic(target_), sizeof target_) != 0 && errno != EINPROGRESS) {
      continue;
    }
    connections_.push_back({.sockets = {std::move(dialler), std::move(onward)}});
  }
}

void Proxy::inject(RunTime now) {
  if (connections_.empty()) return;
  Pipe& pipe = connections_.back().from[forgeries_ % 2];
  if (Bytes forgery = tamperer_.forge(pipe.last_chunk, now); !forgery.empty()) {
    pipe.push(now, std::move(forgery));
    ++forgeries_;
  }
}

// False once this direction is finished, which ends the connection.
bool Proxy::forward(Connection& connection, size_t side, RunTime now) {
  Pipe& pipe = connection.from[side];
  for (uint8_t buffer[kChunkBytes]; pipe.has_room();) {
    const ssize_t size = ::recv(connection.sockets[side].get(), buffer, sizeof buffer, 0);
    pipe.ended = size == 0 || (size < 0 && errno != EAGAIN);
    if (size <= 0) break;
    pipe.last_chunk.assign(buffer, buffer + size);
    Bytes chunk = pipe.last_chunk;
    const RunTime arrival = tamperer_.pass(chunk, now);
    pipe.push(arrival, std::move(chunk));
  }
  return pipe.flush(connection.sockets[1 - side].get(), now) &&
         !(pipe.ended && pipe.chunks.empty());
}

}  // namespace toruscast::lab
