// How an entry's bytes travel: which piece each tree carries, and how pieces become an entry.
#pragma once

#include <array>
#include <bitset>

#include "base/limits.h"
#include "wire/entry.h"

namespace toruscast {

// By tree. Empty for a tree that only votes, is silent, or voted for something else.
using Pieces = std::array<ByteSpan, kMaxLinks>;
using TreeSet = std::bitset<kMaxLinks>;

// One tree, in rotation, carries the whole entry. The others only vote. A node that has a majority
// and no true payload pulls it from a neighbour.
class Carrier {
 public:
  explicit Carrier(size_t trees) : trees_(trees) {}

  Tree path(Source source, Index index) const {
    return Tree{static_cast<uint8_t>((source.value + index.value) % trees_)};
  }
  // Of a piece that is not empty.
  size_t piece_bytes(size_t entry_bytes) const { return entry_bytes; }

  ByteSpan cut(const Entry& entry, Tree tree, Bytes&) const {
    return tree == path(entry.source(), entry.index()) ? entry.bytes() : ByteSpan{};
  }

  // The entry with this digest, its body checked, if one of the pieces is it.
  EntryPtr rebuild(const Digest& digest, size_t entry_bytes, const Pieces& pieces,
                   TreeSet suspects = {}) const;

 private:
  size_t trees_;
};

}  // namespace toruscast
