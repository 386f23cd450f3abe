#include "lab/appliers/cursor_folder.h"

#include <unistd.h>

#include "config/files.h"

namespace toruscast::lab {

// It lies in memory if it can, since a seed syncs its files hundreds of times.
CursorFolder::CursorFolder() {
  const std::filesystem::path parent =
      ::access("/dev/shm", W_OK) == 0 ? "/dev/shm" : std::filesystem::temp_directory_path();
  std::string name = parent / "toruscast-sim-XXXXXX";
  INVARIANT(::mkdtemp(name.data()) != nullptr);
  path_ = std::filesystem::canonical(name);
}

CursorFolder::~CursorFolder() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

CursorFolder::Snapshot CursorFolder::snapshot() const {
  Snapshot files;
  for (const auto& file : std::filesystem::recursive_directory_iterator(path_)) {
    if (file.is_regular_file())
      files[file.path().lexically_relative(path_)] = read_small_file(file.path()).value();
  }
  return files;
}

void CursorFolder::restore(const Snapshot& files) {
  std::filesystem::remove_all(path_);
  std::filesystem::create_directory(path_);
  for (const auto& [name, text] : files) {
    std::filesystem::create_directories((path_ / name).parent_path());
    INVARIANT(write_small_file(path_ / name, text, 0600));
  }
}

}  // namespace toruscast::lab
