#include "config/log_storage.h"

#include <linux/magic.h>
#include <mntent.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <memory>
#include <system_error>

namespace toruscast {
namespace {

namespace fs = std::filesystem;

// What loses the files, as in "on tmpfs". It is empty if nothing is known to.
using Volatility = std::string;

// An ordinary file system on a RAM disk looks like any other, so only the device's name tells.
Volatility volatility_of_device(dev_t device) {
  std::error_code no_block_device;
  const std::string name =
      fs::read_symlink(fmt::format("/sys/dev/block/{}:{}", major(device), minor(device)),
                       no_block_device)
          .filename();
  return name.starts_with("zram") || name.starts_with("ram") ? "the RAM disk " + name : "";
}

// The mount options of the innermost overlay that holds the folder.
std::string overlay_options(const fs::path& folder) {
  const std::unique_ptr<FILE, int (*)(FILE*)> mounts(::setmntent("/proc/self/mounts", "re"),
                                                     ::endmntent);
  std::string options;
  size_t longest = 0;
  std::string line(64 * KiB, '\0');  // an overlay lists all its lower layers
  mntent mount{};
  while (mounts && ::getmntent_r(mounts.get(), &mount, line.data(), int(line.size())) != nullptr) {
    const fs::path point = mount.mnt_dir;
    if (std::string_view(mount.mnt_type) != "overlay" || point.native().size() < longest ||
        std::ranges::mismatch(point, folder).in1 != point.end()) {
      continue;
    }
    longest = point.native().size();
    options = fmt::format(",{},", mount.mnt_opts);
  }
  return options;
}

Result<Volatility> volatility_of(const fs::path& folder, bool is_upper_layer = false);

// A diskless node's root is often an overlay whose writes go to tmpfs. In a container the upper
// layer's path is out of sight, and then nothing is known.
Volatility volatility_of_overlay(const fs::path& folder) {
  std::error_code vanished;
  const std::string options = overlay_options(fs::canonical(folder, vanished));
  if (options.find(",volatile,") != options.npos || options.find("=volatile,") != options.npos)
    return "an overlay that is mounted `volatile`";
  constexpr std::string_view kUpper = ",upperdir=";
  const size_t at = options.find(kUpper);
  if (at == options.npos) return {};
  const size_t begin = at + kUpper.size();
  const fs::path upper = options.substr(begin, options.find(',', begin) - begin);
  if (!upper.is_absolute()) return {};
  const Volatility beneath = volatility_of(upper, /*is_upper_layer=*/true).value_or("");
  return beneath.empty() ? "" : "an overlay that writes to " + beneath;
}

Result<Volatility> volatility_of(const fs::path& folder, bool is_upper_layer) {
  struct statfs system {};
  struct stat file {};
  if (::statfs(folder.c_str(), &system) != 0 || ::stat(folder.c_str(), &file) != 0) {
    const std::string cause = std::generic_category().message(errno);
    return fail("cannot examine {}: {}", folder.string(), cause);
  }
  switch (static_cast<uint32_t>(system.f_type)) {
    case TMPFS_MAGIC:
      return "tmpfs";
    case RAMFS_MAGIC:
      return "ramfs";
    case HUGETLBFS_MAGIC:
      return "hugetlbfs";
    case OVERLAYFS_SUPER_MAGIC:
      // No overlay can be an upper layer, so this one merely hides the path of the real one.
      return is_upper_layer ? "" : volatility_of_overlay(folder);
    default:
      return volatility_of_device(file.st_dev);
  }
}

}  // namespace

Result<bool> check_log_storage(const Config& config) {
  const Result<Volatility> volatility = volatility_of(config.data_dir);
  TRY(volatility);
  if (volatility->empty() || config.allow_volatile_log) return !volatility->empty();
  return fail(
      "{} is on {}, so a reboot or a power cut would lose messages that were confirmed as saved. "
      "Put `data_dir` on a disk. For a trial, set `allow_volatile_log = true`",
      config.data_dir.string(), *volatility);
}

}  // namespace toruscast
