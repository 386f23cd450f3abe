#include "apply/key_file.h"

#include <fcntl.h>

#include <cstring>
#include <fstream>

#include "command/json.h"
#include "command/message_line.h"
#include "command/output.h"
#include "config/files.h"
#include "state/value.h"
#include "wire/codec.h"

namespace toruscast::cli {
namespace {

// The file is rewritten once it has this many lines more than twice its keys.
constexpr size_t kSpareLines = 1024;

// The fields and their digest, in base64. So damage to one line costs no other.
std::string to_line(const KeyFile::Key& key) {
  Bytes bytes;
  Writer{bytes}(key);
  Writer{bytes}(sha256(bytes));
  return to_base64(as_text(bytes)) + "\n";
}

std::optional<KeyFile::Key> from_line(const std::string& line) {
  const std::string bytes = from_base64(line, "").value_or("");
  KeyFile::Key key;
  Reader{as_bytes(bytes)}(key);
  return to_line(key) == line + "\n" ? std::optional(key) : std::nullopt;
}

}  // namespace

Result<KeyFile> KeyFile::open(const std::filesystem::path& path) {
  KeyFile held;
  held.path_ = path;
  std::ifstream file(held.path_);
  if (!file && errno != ENOENT)
    return fail("cannot read {}: {}", held.path_.string(), std::strerror(errno));
  size_t damaged = 0;
  for (std::string line; std::getline(file, line);) {
    const std::optional<Key> key = from_line(line);
    if (!key) {
      damaged += file.eof() ? 0 : 1;  // a crash may cut the last line short, before its key has run
    } else if (key->value.seq == Seq()) {
      held.keys_.erase(state::slot_of(key->topic, key->name));
    } else {
      held.keys_[state::slot_of(key->topic, key->name)] = *key;
    }
  }
  held.was_damaged_ = damaged > 0 || file.bad();
  if (held.was_damaged_)
    warn(
        fmt::format("{} is damaged, so the program may not be told of keys that have been deleted "
                    "since `apply` last ran",
                    held.path_.string()));
  return held;
}

Result<> KeyFile::put(const Key& key, bool syncs) {
  const Digest slot = state::slot_of(key.topic, key.name);
  if (!syncs) keys_[slot] = key;
  TRY(append(key));
  if (syncs) TRY(sync());
  keys_[slot] = key;
  return {};
}

Result<> KeyFile::sync() {
  if (std::exchange(is_synced_, true) || !file_ || ::fdatasync(file_.get()) == 0) return {};
  const Fd failed = std::exchange(file_, Fd());
  return fail("cannot sync {}: {}", path_.string(), std::strerror(errno));
}

void KeyFile::unlink() {
  file_ = Fd();
  if (::unlink(path_.c_str()) == 0) std::ignore = sync_path(path_.parent_path());
}

Result<> KeyFile::remove(const Digest& slot) {
  const auto removed = keys_.extract(slot);
  return removed ? append({removed.mapped().topic, removed.mapped().name}) : Result<>();
}

Result<> KeyFile::append(const Key& key) {
  if (!file_ || lines_ > 2 * keys_.size() + kSpareLines) TRY(rewrite());
  const std::string line = to_line(key);
  errno = ENOSPC;  // if the write is short
  if (::write(file_.get(), line.data(), line.size()) != std::ssize(line)) {
    const Fd failed = std::exchange(file_, Fd());
    return fail("cannot write {}: {}", path_.string(), std::strerror(errno));
  }
  ++lines_;
  is_synced_ = false;
  return {};
}

Result<> KeyFile::rewrite() {
  file_ = Fd();
  std::string text;
  for (const auto& [slot, key] : keys_) text += to_line(key);
  TRY(replace_durably(path_, text, 0600));
  file_ = Fd(::open(path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!file_) return fail("cannot open {}: {}", path_.string(), std::strerror(errno));
  lines_ = keys_.size();
  return {};
}

}  // namespace toruscast::cli
