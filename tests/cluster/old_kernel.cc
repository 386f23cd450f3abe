// With this library in LD_PRELOAD, a daemon meets a kernel without SO_PASSRIGHTS, like Debian 12's.
#include <dlfcn.h>
#include <sys/socket.h>

#include <cerrno>

extern "C" int setsockopt(int fd, int level, int name, const void* value, socklen_t size) {
  static const auto real =
      reinterpret_cast<decltype(setsockopt)*>(::dlsym(RTLD_NEXT, "setsockopt"));
  constexpr int kPassRights = 83;
  if (level != SOL_SOCKET || name != kPassRights) return real(fd, level, name, value, size);
  errno = ENOPROTOOPT;
  return -1;
}
