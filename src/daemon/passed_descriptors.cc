#include "daemon/passed_descriptors.h"

#include <sys/socket.h>

#include <array>
#include <csignal>
#include <ctime>
#include <deque>
#include <mutex>
#include <system_error>
#include <thread>

namespace toruscast {
namespace {

// A client can hold a thread up only with a close that no signal interrupts.
constexpr size_t kMaxClosingThreads = 64;
constexpr int kInterruption = SIGURG;
constexpr timespec kInterruptEvery{.tv_nsec = 1'000'000};

// True if the socket is then empty for good.
bool drain(int socket) {
  ::shutdown(socket, SHUT_RDWR);
  std::array<uint8_t, 32 * KiB> waste;
  while (true) {
    const ssize_t got = receive_unless_descriptors(socket, waste);
    if (got == 0) return true;
    if (got < 0 && errno != ECONNRESET) return false;  // which is reported only once
  }
}

// A signal cuts a lingering close short.
void close_under_signals(Fd socket) {
  sigevent event{.sigev_signo = kInterruption, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = ::gettid();
  timer_t timer{};
  if (::timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) return;
  const itimerspec again_and_again{kInterruptEvery, kInterruptEvery};
  ::timer_settime(timer, 0, &again_and_again, nullptr);
  socket = Fd();
  ::timer_delete(timer);
}

}  // namespace

void forbid_passed_descriptors(int listener) {
  constexpr int kPassRights = 83;  // SO_PASSRIGHTS, which Debian 12's headers lack
  const int off = 0;
  ::setsockopt(listener, SOL_SOCKET, kPassRights, &off, sizeof off);
}

void keep_urgent_data_in_line(int socket) {
  const int on = 1;
  ::setsockopt(socket, SOL_SOCKET, SO_OOBINLINE, &on, sizeof on);
}

// A peek leaves the descriptors in the socket, and says that it had no room for them.
ssize_t receive_unless_descriptors(int socket, std::span<uint8_t> into) {
  iovec buffer{into.data(), into.size()};
  msghdr message{.msg_iov = &buffer, .msg_iovlen = 1};
  const ssize_t arrived = ::recvmsg(socket, &message, MSG_PEEK | MSG_DONTWAIT);
  if (arrived <= 0) return arrived;
  if (message.msg_flags & MSG_CTRUNC) {
    errno = EPROTO;
    return -1;
  }
  return ::recv(socket, into.data(), arrived, MSG_DONTWAIT);
}

struct SocketCloser::Shared {
  // Nothing once there is none, and the calling thread is then to end.
  Fd take() {
    const std::lock_guard lock(mutex);
    if (sockets.empty()) {
      --threads;
      return {};
    }
    Fd first = std::move(sockets.front());
    sockets.pop_front();
    return first;
  }

  std::mutex mutex;
  std::deque<Fd> sockets;
  size_t threads = 0;
};

SocketCloser::SocketCloser() : shared_(std::make_shared<Shared>()) {
  std::signal(kInterruption, [](int) {});
}

void SocketCloser::close(Fd socket) {
  if (drain(socket.get())) return;
  const std::lock_guard lock(shared_->mutex);
  shared_->sockets.push_back(std::move(socket));
  if (shared_->threads == kMaxClosingThreads) return;
  try {
    std::thread([shared = shared_] {
      while (Fd next = shared->take()) close_under_signals(std::move(next));
    }).detach();
    ++shared_->threads;
  } catch (const std::system_error&) {
    // It waits for a thread that is already there, or for the next one.
  }
}

size_t SocketCloser::waiting() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->sockets.size();
}

}  // namespace toruscast
