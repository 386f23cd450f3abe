// How an entry's bytes travel: which shard each tree carries, and how shards become an entry.
#pragma once

#include <array>
#include <bitset>

#include "base/limits.h"
#include "wire/entry.h"

namespace toruscast {

// By tree. Empty for a tree that is silent, or voted for something else.
using Shards = std::array<ByteSpan, kMaxLinks>;
using TreeSet = std::bitset<kMaxLinks>;

// The shards are a Reed-Solomon code, of which any majority rebuilds the entry. So the trees that
// decide an entry also bring it, and six trees carry it one and a half times.
class ErasureCoder {
 public:
  // The data shards go to a majority of the trees, counted cyclically from `first_data_tree`.
  explicit ErasureCoder(size_t trees, Tree first_data_tree = {});

  size_t trees() const { return trees_; }
  size_t parity_trees() const { return trees_ - majority_; }
  TreeSet data_trees() const { return data_trees_; }
  // The tree that carries this row of the code. The data rows come first.
  Tree tree_of(size_t row) const { return Tree(static_cast<uint8_t>((first_ + row) % trees_)); }
  bool carries_parity(Tree tree) const { return row_of(tree) >= majority_; }

  size_t shard_bytes(size_t entry_bytes) const { return (entry_bytes + majority_ - 1) / majority_; }

  // What `tree` carries of `entry`. Points into the entry or into `scratch`.
  ByteSpan cut(const Entry& entry, Tree tree, Bytes& scratch) const;
  // Whether cut() would give these bytes.
  bool is_shard_of(const Entry& entry, Tree tree, ByteSpan shard, Bytes& scratch) const;

  struct Rebuilt {
    EntryPtr entry;
    TreeSet proven;  // trees whose shards went into it, and so need no is_shard_of()
  };
  // The entry with this digest, its body checked, if a majority of the shards are true to it.
  // Each shard that is present has shard_bytes(entry_bytes) bytes. Suspects are tried last.
  Rebuilt rebuild(const Digest& digest, size_t entry_bytes, const Shards& shards,
                  TreeSet suspects = {}) const;

 private:
  struct Code;
  struct Decoder;
  size_t row_of(Tree tree) const {
    return tree.value >= first_ ? tree.value - first_ : tree.value + trees_ - first_;
  }
  Bytes join(const Decoder& decoder, size_t size, const Shards& rows) const;

  const Code& code_;
  size_t trees_;
  size_t majority_;
  size_t first_;
  TreeSet data_trees_;
};

}  // namespace toruscast
