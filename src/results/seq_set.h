#pragma once

#include <map>
#include <vector>

#include "wire/codec.h"
#include "wire/entry.h"

namespace toruscast::results {

// An exact set of seqs in little memory. A run of consecutive seqs takes a few bytes, and a lone
// one takes one to three, by its distance from the one before.
class SeqSet {
 public:
  bool contains(Seq seq) const;
  void insert(Seq seq);
  void erase(Seq seq) { erase(seq, seq); }
  void erase_after(Seq last);
  // Drops a few hundred bytes' worth of the lowest seqs. The set must not be empty.
  void drop_lowest();

  bool empty() const { return blocks_.empty(); }
  // The memory that it takes, which is more than its encoding does.
  size_t bytes() const { return bytes_; }

  void write(Writer& out) const;
  // Any bytes at all are safe.
  static std::optional<SeqSet> read(Reader& in);

 private:
  struct Run {
    Seq first;
    Seq last;
  };
  using Blocks = std::map<Seq, Bytes>;

  static std::optional<std::vector<Run>> decode(Seq first, ByteSpan block);
  void erase(Seq first, Seq last);
  std::vector<Run> take(Blocks::const_iterator block);
  void put(const std::vector<Run>& runs);

  Blocks blocks_;  // by their lowest seq. Each lies wholly below the next.
  size_t bytes_ = 0;
};

}  // namespace toruscast::results
