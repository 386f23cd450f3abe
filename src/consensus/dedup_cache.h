#pragma once

#include <deque>
#include <optional>
#include <unordered_map>

#include "wire/entry.h"

namespace toruscast {

// The seqs that a controller gave its latest publish ids. Ids travel inside entries, so they come
// back with the stream when the controller's disk does not.
class DedupCache {
 public:
  std::optional<Seq> find(std::string_view id) const;
  void remember(std::string_view id, Seq seq);
  void remember(const Entry& entry);

 private:
  using Key = std::pair<uint64_t, uint64_t>;  // half of the id's SHA-256
  struct KeyHash {
    size_t operator()(const Key& key) const noexcept { return key.first; }
  };
  static Key key_of(std::string_view id);

  std::unordered_map<Key, Seq, KeyHash> seqs_;
  std::deque<Key> oldest_first_;
};

}  // namespace toruscast
