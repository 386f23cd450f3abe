#include "lab/cluster/small_disk.h"

#include <sched.h>
#include <sys/mount.h>

#include <cstring>

#include "lab/host/namespaces.h"

namespace toruscast::lab {
namespace {

// The lab must never leave a mount on the machine itself.
bool has_private_mounts = false;

}  // namespace

Result<> enter_private_mounts() {
  if (!enter_namespaces(CLONE_NEWNS) ||
      ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0) {
    return fail("`disk_mib` needs a mount namespace, which this system does not allow: {}",
                std::strerror(errno));
  }
  has_private_mounts = true;
  return {};
}

Result<> mount_small_disk(const Path& folder, uint64_t bytes) {
  if (!has_private_mounts) return fail("only `toruscast-lab run` can give nodes a `disk_mib`");
  std::error_code error;
  const Path aside = folder.string() + ".aside";
  std::filesystem::rename(folder, aside, error);
  if (!error) std::filesystem::create_directory(folder, error);
  if (error) return fail("cannot move {}: {}", folder.string(), error.message());
  const std::string options = fmt::format("size={},mode=0700", bytes);
  if (::mount("tmpfs", folder.c_str(), "tmpfs", 0, options.c_str()) != 0)
    return fail("cannot mount a tmpfs on {}: {}", folder.string(), std::strerror(errno));
  std::filesystem::copy(aside, folder, error);
  if (error) return fail("cannot copy {}: {}", aside.string(), error.message());
  return remove_tree(aside);
}

}  // namespace toruscast::lab
