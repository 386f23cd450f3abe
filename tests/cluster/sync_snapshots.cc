// With this library in LD_PRELOAD, each syncfs() copies the folder that it is given, which is what
// a power cut is then sure to leave. The copies are 0, 1, ... in the folder that SYNC_SNAPSHOTS
// names.
#include <cstdlib>
#include <filesystem>
#include <string>

extern "C" int syncfs(int fd) noexcept {
  namespace fs = std::filesystem;
  static int count = 0;
  fs::copy(fs::read_symlink("/proc/self/fd/" + std::to_string(fd)),
           fs::path(std::getenv("SYNC_SNAPSHOTS")) / std::to_string(count++),
           fs::copy_options::recursive);
  return 0;
}
