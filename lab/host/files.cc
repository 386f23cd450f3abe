#include "lab/host/files.h"

#include <fcntl.h>

#include <cstring>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/fd.h"
#include "base/time.h"

namespace toruscast::lab {

Result<std::string> read_file(const Path& file) {
  std::ifstream in(file, std::ios::binary);
  if (!in) return fail("cannot read {}: {}", file.string(), std::strerror(errno));
  std::ostringstream contents;
  contents << in.rdbuf();
  return std::move(contents).str();
}

Result<> replace_file(const Path& file, std::string_view contents) {
  const Path draft = file.string() + ".new";
  std::ofstream out(draft, std::ios::binary);
  out << contents;
  out.close();
  if (!out || ::rename(draft.c_str(), file.c_str()) != 0) {
    return fail("cannot write {}: {}", file.string(), std::strerror(errno));
  }
  return {};
}

Result<> remove_tree(const Path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (error) return fail("cannot remove {}: {}", path.string(), error.message());
  return {};
}

void settle_disk(const Path& path) {
  const Fd folder(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  ::syncfs(folder.get());
  std::this_thread::sleep_for(500ms);
}

}  // namespace toruscast::lab
