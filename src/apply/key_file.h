// A file beside the cursor of `toruscast apply` that names one value for each of some keys.
#pragma once

#include <filesystem>
#include <map>

#include "base/fd.h"
#include "wire/key_requests.h"

namespace toruscast::cli {

// Each change appends a line, and the file is rewritten once it has grown.
class KeyFile {
 public:
  struct Key {
    std::string topic;
    std::string name;
    Source source;
    HeldValue value;  // In the file, a seq of 0 removes the key.
    bool operator==(const Key&) const = default;
    auto fields() { return std::tie(topic, name, source, value); }
  };

  static Result<KeyFile> open(const std::filesystem::path& path);

  // Some of its changes could not be read.
  bool was_damaged() const { return was_damaged_; }
  const std::map<Digest, Key>& by_slot() const { return keys_; }
  const Key* find(const Digest& slot) const {
    return keys_.contains(slot) ? &keys_.at(slot) : nullptr;
  }
  // If it syncs, the change counts only once it is on the disk. Otherwise it counts even if this
  // fails.
  Result<> put(const Key& key, bool syncs);
  Result<> remove(const Digest& slot);
  // Puts all changes so far on the disk. It costs nothing if there are none.
  Result<> sync();
  // Takes the file off the disk until the next change writes it anew.
  void unlink();

 private:
  Result<> append(const Key& key);
  Result<> rewrite();

  std::filesystem::path path_;
  std::map<Digest, Key> keys_;
  Fd file_;  // closed until the file is known to end in a whole line
  size_t lines_ = 0;
  bool was_damaged_ = false;
  bool is_synced_ = true;
};

}  // namespace toruscast::cli
