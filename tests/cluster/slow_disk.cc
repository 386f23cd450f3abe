// With this library in LD_PRELOAD, every synced write of a daemon takes 50 ms more.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <string_view>

#include "late_writes.h"

namespace {

void delay() {
  if (std::string_view(program_invocation_short_name) == "toruscastd") ::usleep(50'000);
}

}  // namespace

void wait_for_file_system() {}

bool wait_for_device(int fd) {
  if (::fcntl(fd, F_GETFL) & O_DSYNC) delay();
  return true;
}

extern "C" ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  wait_for_device(fd);
  return ::syscall(SYS_pwrite64, fd, bytes, size, offset);
}

extern "C" int fdatasync(int fd) {
  delay();
  return static_cast<int>(::syscall(SYS_fdatasync, fd));
}
