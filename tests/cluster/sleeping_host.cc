// With this library in LD_PRELOAD, a test can put a daemon to sleep in the middle of a turn. While
// the file that SLEEP_TRIGGER names exists, the next client to be accepted makes the process delete
// it and stop. If the file said "suspend", then only CLOCK_BOOTTIME counts the time that it sleeps.
#include <dlfcn.h>
#include <sys/socket.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <string>

namespace {

constexpr int64_t kNsPerS = 1'000'000'000;
std::atomic<int64_t> suspended_ns = 0;

int64_t monotonic_ns() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * kNsPerS + time.tv_nsec;
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  static const auto real =
      reinterpret_cast<decltype(clock_gettime)*>(::dlsym(RTLD_NEXT, "clock_gettime"));
  const int result = real(clock, time);
  if (clock != CLOCK_MONOTONIC) return result;
  const int64_t ns = time->tv_sec * kNsPerS + time->tv_nsec - suspended_ns;
  *time = {ns / kNsPerS, ns % kNsPerS};
  return result;
}

extern "C" int accept4(int listener, sockaddr* address, socklen_t* length, int flags) {
  static const auto real = reinterpret_cast<decltype(accept4)*>(::dlsym(RTLD_NEXT, "accept4"));
  const int fd = real(listener, address, length, flags);
  int domain = 0;
  socklen_t size = sizeof domain;
  if (fd < 0 || ::getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &domain, &size) != 0 || domain != AF_UNIX) {
    return fd;
  }
  const char* trigger = std::getenv("SLEEP_TRIGGER");
  if (std::string kind; std::ifstream(trigger) >> kind) {
    std::remove(trigger);
    const int64_t before = monotonic_ns();
    std::raise(SIGSTOP);
    if (kind == "suspend") suspended_ns += monotonic_ns() - before;
  }
  return fd;
}
