#include "config/cursor_registry.h"

#include <fcntl.h>

#include <sstream>
#include <thread>

#include "base/fd.h"
#include "config/files.h"

namespace toruscast {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFileName = "apply-cursors";
// Any client may add names. Once there are so many, no other counts as new.
constexpr size_t kMostNames = 256;

std::string first_line(NodeId self, uint64_t epoch) {
  return fmt::format("node {} epoch {}", self, epoch);
}

// A registry that lacks a name would let its orders run twice, so it goes if the write fails.
void append_or_remove(const fs::path& file, const std::string& line) {
  const Fd fd(::open(file.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!fd || ::write(fd.get(), line.data(), line.size()) != std::ssize(line) ||
      ::fdatasync(fd.get()) != 0) {
    ::unlink(file.c_str());
  }
}

}  // namespace

Result<> CursorRegistry::create(const fs::path& data_dir, NodeId self, uint64_t epoch) {
  if (epoch != 1) return {};
  return write_small_file(data_dir / kFileName, first_line(self, epoch) + "\n", 0600);
}

CursorRegistry::CursorRegistry(const fs::path& data_dir, NodeId self, uint64_t epoch)
    : file_(data_dir / kFileName) {
  std::istringstream lines(read_small_file(file_).value_or(""));
  std::string line;
  if (!std::getline(lines, line) || line != first_line(self, epoch)) return;
  std::set<std::string> names;
  while (std::getline(lines, line)) {
    if (line.size() != 2 * sizeof(Digest) || lines.eof()) return;
    names.insert(line);
  }
  names_ = std::move(names);
}

bool CursorRegistry::add(const Digest& name, size_t reserved) {
  if (!names_ || names_->size() + reserved >= kMostNames || !names_->insert(to_hex(name)).second)
    return false;
  // The daemon must go on relaying while its disk hangs, and must be able to exit.
  std::thread(append_or_remove, file_, to_hex(name) + "\n").detach();
  return true;
}

}  // namespace toruscast
