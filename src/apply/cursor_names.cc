#include "apply/cursor_names.h"

#include <sys/stat.h>

#include "command/json.h"
#include "command/message_line.h"
#include "config/files.h"

namespace toruscast::cli {
namespace {

namespace fs = std::filesystem;

// This is far more than a cursor's orders, so only a mark has this bit.
constexpr uint64_t kForkMark = uint64_t{1} << 31;

// Zeros if this user cannot look into it.
std::pair<uint64_t, uint64_t> folder_of(const fs::path& file) {
  struct stat folder {};
  if (::stat((file.parent_path() / ".").c_str(), &folder) != 0) return {};
  return {folder.st_dev, folder.st_ino};
}

bool may_be_original(const fs::path& other, const fs::path& file, const std::string& secret) {
  std::error_code error;
  if (!fs::is_regular_file(other, error) || fs::equivalent(other, file, error)) return false;
  const Result<std::string> text = read_small_file(other);
  return !text || text->find(secret) != std::string::npos;
}

}  // namespace

bool is_fork_mark(uint64_t witnessed, uint64_t own_version) {
  return witnessed > own_version && witnessed - own_version > kForkMark / 2 &&
         witnessed - own_version <= kForkMark;
}

uint64_t leap_past(uint64_t version) { return (version & ~kForkMark) + 2 * kForkMark; }

request::RegisterCursor to_fork_mark(request::RegisterCursor report) {
  report.version |= kForkMark;  // it may be a mark already
  report.is_trusted = true;
  for (auto& [name, version] : report.known_as.value) {
    if (version == 0) version = report.version;
  }
  return report;
}

CursorNames CursorNames::decode(std::string_view text) {
  const std::string bytes = from_base64(text, "").value_or("");
  CursorNames decoded;
  Reader in(as_bytes(bytes));
  in(decoded.names_);
  return in.done() ? decoded : CursorNames();
}

std::string CursorNames::encode() const {
  Bytes bytes;
  Writer{bytes}(names_);
  return to_base64(as_text(bytes));
}

void CursorNames::add(const fs::path& file, const std::string& secret, const Digest& name,
                      uint64_t loaded_version) {
  std::erase_if(names_, [&](const Name& each) { return each.digest == name; });
  for (Name& former : names_) {
    // This is judged once. An original that goes later may only have been moved itself.
    if (former.left_at > 0) continue;
    former.left_at = loaded_version;
    const bool is_in_sight =
        former.folder == folder_of(former.path) || former.folder == folder_of(file);
    // Another container may have the same folder under another path.
    const fs::path old_place = former.folder == folder_of(file)
                                   ? file.parent_path() / fs::path(former.path).filename()
                                   : fs::path(former.path);
    former.has_moved = is_in_sight && !may_be_original(old_place, file, secret);
  }
  names_.push_back({file.native(), name, folder_of(file)});
  if (names_.size() > request::RegisterCursor::kMaxKnownAs) names_.erase(names_.begin());
}

bool CursorNames::has_left_its_original(const fs::path& file, const std::string& secret) const {
  return !names_.empty() && may_be_original(names_.back().path, file, secret);
}

bool CursorNames::has_changed_folder(const fs::path& file) const {
  return !names_.empty() && names_.back().path == file && names_.back().folder != folder_of(file);
}

std::vector<std::pair<Digest, uint64_t>> CursorNames::to_report(uint64_t version) const {
  std::vector<std::pair<Digest, uint64_t>> versions(names_.size());
  // A name that was left by a move gets what the next one gets, since its file has become that one.
  for (size_t i = names_.size(); i-- > 0;) {
    const Name& name = names_[i];
    const bool is_last = i + 1 == names_.size();
    if (!is_last && !name.has_moved) version = name.left_at > 0 ? name.left_at + kForkMark : 0;
    versions[i] = {name.digest, is_last ? 0 : version};
  }
  return versions;
}

}  // namespace toruscast::cli
