// With this library in LD_PRELOAD, a test can set a running daemon's system clock. The file that
// CLOCK_OFFSET names holds a number of seconds as a native int64, which is added to the real time.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  static const auto real =
      reinterpret_cast<decltype(clock_gettime)*>(::dlsym(RTLD_NEXT, "clock_gettime"));
  const int result = real(clock, time);
  if (clock != CLOCK_REALTIME) return result;
  static const auto* const offset_s = [] {
    const int fd = ::open(std::getenv("CLOCK_OFFSET"), O_RDONLY | O_CLOEXEC);
    void* bytes = ::mmap(nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED, fd, 0);
    if (bytes == MAP_FAILED) std::abort();
    return static_cast<const std::atomic<int64_t>*>(bytes);
  }();
  time->tv_sec += *offset_s;
  return result;
}
