#include "daemon/core_wait.h"

#include <fcntl.h>

#include <array>
#include <cstdio>
#include <utility>

#include "base/fd.h"

namespace toruscast {

// The file has three numbers: the nanoseconds on a core, those in its queue, and the time slices.
CoreWaits take_core_waits() {
  thread_local const Fd file(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  thread_local CoreWaits before;
  std::array<char, 64> text{};
  long long ns = 0;
  long long count = 0;
  if (::pread(file.get(), text.data(), text.size() - 1, 0) <= 0 ||
      std::sscanf(text.data(), "%*s %lld %lld", &ns, &count) != 2) {
    return {};
  }
  return {count - std::exchange(before.count, count),
          1ns * ns - std::exchange(before.time, 1ns * ns)};
}

}  // namespace toruscast
