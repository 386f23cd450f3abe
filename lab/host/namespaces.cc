#include "lab/host/namespaces.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>

namespace toruscast::lab {

bool enter_namespaces(int kinds) {
  if (::unshare(kinds) == 0) return true;
  const std::string user = fmt::format("0 {} 1", ::geteuid());
  const std::string group = fmt::format("0 {} 1", ::getegid());
  const auto write = [](const char* file, const std::string& text) {
    return bool(std::ofstream(file) << text << std::flush);
  };
  return ::unshare(CLONE_NEWUSER | kinds) == 0 && write("/proc/self/setgroups", "deny") &&
         write("/proc/self/uid_map", user) && write("/proc/self/gid_map", group);
}

}  // namespace toruscast::lab
