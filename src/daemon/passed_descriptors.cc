#include "daemon/passed_descriptors.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <ctime>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "wire/codec.h"

namespace toruscast {
namespace {

// A client can hold a thread up only with a close that no signal interrupts.
constexpr size_t kMaxClosingThreads = 64;
// The others are kept for many sockets at a time.
constexpr size_t kThreadsForSingleSockets = 32;
constexpr size_t kMaxDescriptorsPerMessage = 253;  // the kernel's SCM_MAX_FD
constexpr const char* kAccessList = "system.posix_acl_access";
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

// Sends the sockets into a new one, and returns that. Its close then drops them all, so they take
// up no descriptors while the first of them hangs. Those that it cannot send stay in `sockets`.
Fd bundle(std::vector<Fd>& sockets) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return {};
  const Fd sender(ends[0]);
  Fd receiver(ends[1]);
  while (!sockets.empty()) {
    const size_t count = std::min(sockets.size(), kMaxDescriptorsPerMessage);
    alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxDescriptorsPerMessage * sizeof(int))> rights{};
    char byte = 0;
    iovec buffer{&byte, 1};
    const msghdr message{.msg_iov = &buffer,
                         .msg_iovlen = 1,
                         .msg_control = rights.data(),
                         .msg_controllen = CMSG_SPACE(count * sizeof(int))};
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(count * sizeof(int));
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    for (size_t i = 0; i < count; ++i) {
      const int fd = sockets[sockets.size() - 1 - i].get();
      std::memcpy(CMSG_DATA(header) + i * sizeof fd, &fd, sizeof fd);
    }
    if (::sendmsg(sender.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL) != 1) break;
    sockets.resize(sockets.size() - count);
  }
  return receiver;
}

}  // namespace

void forbid_passed_descriptors(int listener) {
  constexpr int kPassRights = 83;  // SO_PASSRIGHTS, which Debian 12's headers lack
  const int off = 0;
  ::setsockopt(listener, SOL_SOCKET, kPassRights, &off, sizeof off);
}

std::optional<uint32_t> plain_mode_of(const std::filesystem::path& file) {
  struct stat status {};
  if (::getxattr(file.c_str(), kAccessList, nullptr, 0) > 0 || ::stat(file.c_str(), &status) != 0)
    return std::nullopt;
  return status.st_mode & 0777;
}

// The value is a POSIX access list in the kernel's encoding, whose entries are sorted by kind.
bool bar_users(const std::filesystem::path& socket, uint32_t mode, const std::set<uid_t>& users) {
  enum : uint16_t { kOwner = 1, kUser = 2, kGroup = 4, kMask = 16, kOthers = 32 };
  constexpr uint32_t kVersion = 2;
  Bytes list;
  Writer{list}(kVersion);
  const auto add = [&](uint16_t kind, uint32_t rights, uint32_t user = 0) {
    Writer{list}(kind, static_cast<uint16_t>(rights & 7), user);
  };
  add(kOwner, mode >> 6);
  for (const uid_t user : users) add(kUser, 0, user);
  add(kGroup, mode >> 3);
  if (!users.empty()) add(kMask, mode >> 3);
  add(kOthers, mode);
  return ::setxattr(socket.c_str(), kAccessList, list.data(), list.size(), 0) == 0;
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
  // Everything that waits, as one socket. Nothing if there is none, and the calling thread is then
  // to end.
  Fd take() {
    std::unique_lock lock(mutex);
    is_thread_starting = false;
    if (sockets.empty()) {
      if (--threads == 0) culprits.clear();
      return {};
    }
    std::vector<Fd> taken = std::exchange(sockets, {});
    const size_t count = taken.size();
    in_hand += count;
    lock.unlock();  // The kernel may make a sender of descriptors wait.
    Fd next = count > 1 ? bundle(taken) : Fd();
    if (taken.size() == count) {
      next = std::move(taken.back());
      taken.pop_back();
    }
    lock.lock();
    in_hand -= count;
    std::ranges::move(taken, std::back_inserter(sockets));
    return next;
  }

  std::mutex mutex;
  std::vector<Fd> sockets;
  size_t in_hand = 0;  // sockets that a thread is bundling
  std::set<uid_t> culprits;
  size_t threads = 0;
  bool is_thread_starting = false;
};

SocketCloser::SocketCloser() : shared_(std::make_shared<Shared>()) {
  std::signal(kInterruption, [](int) {});
}

void SocketCloser::close(Fd socket) {
  if (drain(socket.get())) return;
  ucred peer{};
  socklen_t length = sizeof peer;
  const bool is_known = ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &length) == 0;
  const std::lock_guard lock(shared_->mutex);
  shared_->sockets.push_back(std::move(socket));
  if (shared_->threads < kThreadsForSingleSockets && start_thread()) return;
  if (is_known) shared_->culprits.insert(peer.uid);
}

bool SocketCloser::close_all_waiting() {
  const std::lock_guard lock(shared_->mutex);
  return shared_->sockets.empty() || shared_->is_thread_starting ||
         (shared_->threads < kMaxClosingThreads && start_thread());
}

// The caller holds the lock.
bool SocketCloser::start_thread() {
  try {
    std::thread([shared = shared_] {
      while (Fd next = shared->take()) close_under_signals(std::move(next));
    }).detach();
  } catch (const std::system_error&) {
    return false;  // The sockets wait for a thread that is already there, or for the next one.
  }
  ++shared_->threads;
  shared_->is_thread_starting = true;
  return true;
}

size_t SocketCloser::waiting() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->sockets.size() + shared_->in_hand;
}

std::set<uid_t> SocketCloser::culprits() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->culprits;
}

}  // namespace toruscast
