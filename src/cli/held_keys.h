// The keys whose values `apply` has handed to its program, in a file beside the cursor.
//
// Nodes keep nothing of a deleted key for long. So this is how `apply` knows what to tell its
// program after any absence: the keys that are here, and that the node's table no longer has.
#pragma once

#include <filesystem>
#include <map>

#include "base/fd.h"
#include "wire/key_requests.h"

namespace toruscast::cli {

class HeldKeys {
 public:
  struct Key {
    std::string topic;
    std::string name;
    Source source;
    HeldValue value;  // the first that was handed over. In the file, a seq of 0 removes the key
    auto fields() { return std::tie(topic, name, source, value); }
  };

  static Result<HeldKeys> open(const std::filesystem::path& cursor);

  const std::map<Digest, Key>& by_slot() const { return keys_; }
  // Null unless the program has been given that key by this source.
  const Key* find(const Digest& slot, Source source) const;
  // Call it before the program runs. It is on the disk when this returns.
  Result<> add(const Key& key);
  // Call it after the program has run. A crash may undo it, and the deletion then comes again.
  Result<> remove(const Digest& slot);

 private:
  Result<> append(const Key& key);
  Result<> rewrite();

  std::filesystem::path path_;
  std::map<Digest, Key> keys_;
  Fd file_;  // closed until the file is known to end in a whole line
  size_t lines_ = 0;
};

}  // namespace toruscast::cli
