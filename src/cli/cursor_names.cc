#include "cli/cursor_names.h"

#include "cli/json.h"
#include "cli/message_line.h"
#include "config/files.h"
#include "wire/apply_frames.h"

namespace toruscast::cli {
namespace {

namespace fs = std::filesystem;

bool may_be_original(const fs::path& other, const fs::path& file, const std::string& secret) {
  std::error_code error;
  if (other == file || fs::equivalent(other, file, error)) return false;
  if (!fs::is_regular_file(other, error)) return error == std::errc::permission_denied;
  const Result<std::string> text = read_small_file(other);
  return !text || text->find(secret) != std::string::npos;
}

}  // namespace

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

void CursorNames::add(const fs::path& file, const Digest& name) {
  std::erase_if(names_, [&](const auto& each) { return each.second == name; });
  names_.emplace_back(file.native(), name);
  if (names_.size() > request::RegisterCursor::kMaxKnownAs) names_.erase(names_.begin());
}

std::vector<Digest> CursorNames::owned_by(const fs::path& file, const std::string& secret) const {
  std::vector<Digest> owned;
  for (const auto& [path, name] : names_) {
    if (!may_be_original(path, file, secret)) owned.push_back(name);
  }
  return owned;
}

}  // namespace toruscast::cli
