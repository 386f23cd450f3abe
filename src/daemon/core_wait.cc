#include "daemon/core_wait.h"

#include <fcntl.h>

#include <array>
#include <cstdio>
#include <utility>

#include "base/fd.h"

namespace toruscast {

// The file has three numbers: the nanoseconds on a core, those in its queue, and the time slices.
Duration take_core_wait() {
  thread_local const Fd file(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  thread_local long long waited_before_ns = 0;
  std::array<char, 64> text{};
  long long waited_ns = 0;
  if (::pread(file.get(), text.data(), text.size() - 1, 0) <= 0 ||
      std::sscanf(text.data(), "%*s %lld", &waited_ns) != 1) {
    return {};
  }
  return 1ns * (waited_ns - std::exchange(waited_before_ns, waited_ns));
}

}  // namespace toruscast
