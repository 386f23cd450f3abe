#include "apply/cursor_name.h"

#include <array>
#include <utility>

#include "command/json.h"
#include "command/message_line.h"
#include "wire/apply_frames.h"

namespace toruscast::cli {
namespace {

// The file has a list of these, in which the present name comes last.
struct StoredName {
  std::string text;
  Digest digest{};
  std::array<uint8_t, 24> unused{};  // Release 0.3.0 has stored a folder and a version here.
  // False in a former name that an original may still be using.
  bool has_moved = false;

  auto fields() { return std::tie(text, digest, unused, has_moved); }
};

void add_former_digest(std::vector<Digest>& former, const Digest& digest) {
  std::erase(former, digest);
  former.push_back(digest);
  if (former.size() >= request::RegisterCursor::kMaxKnownAs) former.erase(former.begin());
}

}  // namespace

CursorName CursorName::decode(std::string_view encoded) {
  const std::string bytes = from_base64(encoded, "").value_or("");
  std::vector<StoredName> stored;
  Reader in(as_bytes(bytes));
  in(stored);
  if (!in.done() || stored.empty()) return {};
  CursorName name{stored.back().text, stored.back().digest};
  stored.pop_back();
  for (const StoredName& former : stored) {
    add_former_digest(name.former_digests, former.digest);
    if (former.has_moved) continue;
    name.former_digests.clear();
    name.is_parted_copy = true;
  }
  return name;
}

std::string CursorName::encode() const {
  std::vector<StoredName> stored;
  stored.reserve(former_digests.size() + 1);
  for (const Digest& former : former_digests)
    stored.push_back({.digest = former, .has_moved = true});
  stored.push_back({.text = text, .digest = digest});
  Bytes bytes;
  Writer{bytes}(stored);
  return to_base64(as_text(bytes));
}

bool CursorName::set_digest(const Digest& present) {
  const Digest before = std::exchange(digest, present);
  std::erase(former_digests, present);
  if (before == present || before == Digest()) return false;
  add_former_digest(former_digests, before);
  return true;
}

void CursorName::add_name_of_converted_files() {
  if (!is_parted_copy) add_former_digest(former_digests, sha256(as_bytes("converted cursor")));
}

}  // namespace toruscast::cli
