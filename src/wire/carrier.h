// How an entry's bytes travel: which piece each tree carries, and how pieces become an entry.
#pragma once

#include <array>
#include <optional>

#include "base/limits.h"
#include "wire/entry.h"

namespace toruscast {

// By tree. Empty for a tree that is silent, or voted for something else.
using Pieces = std::array<ByteSpan, kMaxLinks>;

class Carrier {
 public:
  explicit Carrier(size_t trees);

  size_t piece_bytes(size_t entry_bytes) const;

  // What `tree` carries of `entry`. Points into the entry or into `scratch`.
  ByteSpan cut(const Entry& entry, Tree tree, Bytes& scratch) const;

  // The entry with this digest, its body checked, if a majority of the pieces are true to it.
  // Each piece that is present has piece_bytes(entry_bytes) bytes.
  EntryPtr rebuild(const Digest& digest, size_t entry_bytes, const Pieces& pieces) const;

 private:
  size_t trees_;
};

}  // namespace toruscast
