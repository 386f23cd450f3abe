// For a library in LD_PRELOAD: makes asynchronous writes as slow or as faulty as its pwrite. The
// library defines the two functions that are declared here.
#pragma once

#include <dlfcn.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdarg>
#include <thread>

// Takes as long as the file system would to accept a write.
void wait_for_file_system();
// Takes as long as the device would, on a thread that stands for the kernel. False if the write
// then fails, with errno set.
bool wait_for_device(int fd);

// A static with an initializer would not do. A second thread would wait for that with syscall(),
// and so come back here until its stack overflows.
inline auto real_syscall() {
  using Syscall = long (*)(long, ...);
  static constinit std::atomic<Syscall> found{nullptr};
  if (found == nullptr) found = reinterpret_cast<Syscall>(::dlsym(RTLD_NEXT, "syscall"));
  return found.load();
}

// glibc has no wrappers for these calls. The daemon submits one write at a time.
extern "C" long syscall(long number, ...) noexcept {
  const auto real = real_syscall();
  static std::atomic<int> error;
  std::array<long, 6> args;
  va_list list;
  va_start(list, number);
  for (long& arg : args) arg = va_arg(list, long);
  va_end(list);

  if (number == SYS_io_submit) {
    wait_for_file_system();
    std::thread([real, context = args[0], request = **reinterpret_cast<iocb**>(args[2])]() mutable {
      error = wait_for_device(static_cast<int>(request.aio_fildes)) ? 0 : errno;
      if (error != 0) request.aio_nbytes = 0;
      iocb* requests = &request;
      real(SYS_io_submit, context, 1L, &requests);
    }).detach();
    return 1;
  }
  const long result = real(number, args[0], args[1], args[2], args[3], args[4], args[5]);
  if (number == SYS_io_getevents && result == 1 && error != 0)
    reinterpret_cast<io_event*>(args[3])->res = -error;
  return result;
}
