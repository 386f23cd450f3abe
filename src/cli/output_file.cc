#include "cli/output_file.h"

#include "config/files.h"

namespace toruscast::cli {

Result<> check_output_file(const std::filesystem::path& file, std::string_view option,
                           std::string_view kind,
                           const std::function<bool(std::string_view text)>& is_of_kind) {
  namespace fs = std::filesystem;
  if (const fs::path folder = fs::absolute(file).parent_path(); !fs::is_directory(folder))
    return fail("cannot write {}: there is no folder {}", file.string(), folder.string());
  const fs::file_status status = fs::symlink_status(file);
  if (!fs::exists(status)) return {};
  if (fs::is_symlink(status))
    return fail("{} is a link, which would be replaced; give {} a file", file.string(), option);
  if (fs::is_regular_file(status)) {
    const Result<std::string> text = read_small_file(file, kMaxManifestFileBytes);
    if (text && (text->empty() || is_of_kind(*text))) return {};
  }
  return fail("{} exists, and is not {}; give {} another file", file.string(), kind, option);
}

}  // namespace toruscast::cli
