// With this library in LD_PRELOAD, every synced write of a daemon takes 50 ms more.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <string_view>

namespace {

void delay() {
  if (std::string_view(program_invocation_short_name) == "toruscastd") ::usleep(50'000);
}

}  // namespace

extern "C" ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  if (::fcntl(fd, F_GETFL) & O_DSYNC) delay();
  return ::syscall(SYS_pwrite64, fd, bytes, size, offset);
}

extern "C" int fdatasync(int fd) {
  delay();
  return static_cast<int>(::syscall(SYS_fdatasync, fd));
}
