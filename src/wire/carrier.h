// How an entry's bytes travel: which piece each tree carries, and how pieces become an entry.
#pragma once

#include <array>
#include <bitset>

#include "base/limits.h"
#include "wire/entry.h"

namespace toruscast {

// By tree. Empty for a tree that is silent, or voted for something else.
using Pieces = std::array<ByteSpan, kMaxLinks>;
using TreeSet = std::bitset<kMaxLinks>;

// The pieces are Reed-Solomon shards, of which any majority rebuilds the entry. So the trees that
// decide an entry also bring it, and six trees carry it one and a half times.
class Carrier {
 public:
  explicit Carrier(size_t trees);

  size_t piece_bytes(size_t entry_bytes) const { return (entry_bytes + majority_ - 1) / majority_; }

  // What `tree` carries of `entry`. Points into the entry or into `scratch`.
  ByteSpan cut(const Entry& entry, Tree tree, Bytes& scratch) const;

  // The entry with this digest, its body checked, if a majority of the pieces are true to it.
  // Each piece that is present has piece_bytes(entry_bytes) bytes. Suspects are tried last.
  EntryPtr rebuild(const Digest& digest, size_t entry_bytes, const Pieces& pieces,
                   TreeSet suspects = {}) const;

 private:
  struct Code;
  struct Decoder;
  Bytes join(const Decoder& decoder, size_t entry_bytes, const Pieces& pieces) const;

  const Code& code_;
  size_t majority_;
};

}  // namespace toruscast
