#pragma once

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>
#include <string>

#include "base/fd.h"

namespace toruscast {

// Calls ::bind or ::connect on `socket` with `path`, and returns 0 or the errno.
//
// A socket's address holds 107 bytes. A longer path is reached through a descriptor of its folder.
inline int at_unix_path(int (*call)(int, const sockaddr*, socklen_t), int socket,
                        std::string path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  Fd folder;
  const size_t slash = path.rfind('/');
  if (path.size() >= sizeof address.sun_path && slash != std::string::npos) {
    folder = Fd(::open(path.substr(0, slash + 1).c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (!folder) return errno;
    path = "/proc/self/fd/" + std::to_string(folder.get()) + path.substr(slash);
  }
  if (path.empty()) return ENOENT;
  if (path.size() >= sizeof address.sun_path) return ENAMETOOLONG;
  path.copy(address.sun_path, path.size());
  return call(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 ? 0 : errno;
}

}  // namespace toruscast
