// With this library in LD_PRELOAD, the processes whose command line contains LAG_IN are always the
// late ones, so a test that takes an order of events for granted fails in most runs. LAG says how:
//
//   links  reads its network sockets only once in every 300 ms, and serves its clients at once
//   steps  stops for up to 300 ms around some of the calls by which it tells others something
//   disk   takes up to 25 ms for each synced write, and sometimes ten times as long
#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <string>
#include <string_view>
#include <thread>

#include "late_writes.h"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// From about 400 ms on, a node rightly calls its links slow and stops being ready.
constexpr Clock::duration kLag = 300ms;
constexpr Clock::duration kSync = 25ms;
constexpr int kCallsPerStop = 16;

constinit std::string_view kind;

// glibc passes the program's arguments to a library's constructors.
[[gnu::constructor]] void choose_kind(int argc, char** argv) {
  const char* const wanted = std::getenv("LAG");
  const char* const text = std::getenv("LAG_IN");
  std::string line;
  for (int i = 0; i < argc; ++i) line.append(argv[i]).append(" ");
  if (wanted != nullptr && text != nullptr && line.find(text) != std::string::npos) kind = wanted;
}

// The clock serves as the dice, since a generator's state would be copied by each fork.
int roll(int sides) {
  const auto ticks = static_cast<uint64_t>(Clock::now().time_since_epoch().count());
  return static_cast<int>((ticks * 2654435761U >> 13) % sides);
}

void stop_for_up_to(Clock::duration most) {
  const int error = errno;
  std::this_thread::sleep_for(most * roll(1000) / 1000);
  errno = error;
}

// A busy process is stopped for about a quarter of its time at most.
void maybe_stop() {
  static constinit std::atomic<Clock::time_point> next{};
  if (kind != "steps" || roll(kCallsPerStop) != 0 || Clock::now() < next.load()) return;
  next = Clock::now() + 2 * kLag;
  stop_for_up_to(kLag);
}

void sync_slowly() {
  if (kind == "disk") stop_for_up_to(roll(10) == 0 ? 10 * kSync : kSync);
}

template <class Function, class... Arguments>
auto call_between_stops(const char* name, Arguments... arguments) {
  maybe_stop();
  const auto result = reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name))(arguments...);
  maybe_stop();
  return result;
}

bool must_hold_back(int fd) {
  if (kind != "links" || Clock::now().time_since_epoch() % kLag < kLag / 10) return false;
  int domain = AF_UNIX;
  socklen_t size = sizeof domain;
  ::getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &domain, &size);
  return domain != AF_UNIX;
}

}  // namespace

void wait_for_file_system() {}

bool wait_for_device(int fd) {
  if (::fcntl(fd, F_GETFL) & O_DSYNC) sync_slowly();
  return true;
}

extern "C" ssize_t recv(int fd, void* bytes, size_t size, int flags) {
  if (!must_hold_back(fd)) return ::recvfrom(fd, bytes, size, flags, nullptr, nullptr);
  std::this_thread::sleep_for(1ms);  // The socket stays readable, and the loop would spin.
  errno = EAGAIN;
  return -1;
}

extern "C" ssize_t send(int fd, const void* bytes, size_t size, int flags) {
  return call_between_stops<ssize_t(int, const void*, size_t, int)>("send", fd, bytes, size, flags);
}

extern "C" ssize_t write(int fd, const void* bytes, size_t size) {
  return call_between_stops<ssize_t(int, const void*, size_t)>("write", fd, bytes, size);
}

extern "C" int poll(pollfd* events, nfds_t count, int timeout_ms) {
  return call_between_stops<int(pollfd*, nfds_t, int)>("poll", events, count, timeout_ms);
}

extern "C" ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  wait_for_device(fd);
  return ::syscall(SYS_pwrite64, fd, bytes, size, offset);
}

extern "C" int fdatasync(int fd) {
  sync_slowly();
  return call_between_stops<int(int)>("fdatasync", fd);
}

extern "C" int fsync(int fd) {
  sync_slowly();
  return call_between_stops<int(int)>("fsync", fd);
}
