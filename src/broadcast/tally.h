// The undecided copies of one family of a source's trees, and the majority rule.
#pragma once

#include <optional>
#include <vector>

#include "wire/erasure_coder.h"
#include "wire/frames.h"

namespace toruscast {

// A fixed window of entries just past the log, with one lane for each tree. A lane has one place
// for each index and a byte budget of its own, so a liar can crowd out only its own copies.
class Tally {
 public:
  struct Vote {
    Index index;
    Digest digest;
    uint32_t entry_bytes;
    uint32_t lane_bytes;  // what it counts for in its lane, with its shard or without
    Bytes shard;
    bool certified = false;  // this node's own vote as an acceptor, and not a parent's copy
  };

  enum class Verdict {
    kCounted,     // new, or in place of the tree's earlier copy
    kRepeated,    // the tree had said just this
    kLate,        // already decided
    kCrowdedOut,  // too large for its lane, through no fault of the parent's
    kRefused,     // beyond the window or the lane's budget, or a shard of the wrong size
  };

  Tally(size_t trees, size_t lane_bytes, Index next);

  // The lowest undecided index.
  Index next() const { return next_; }
  // Forgets every copy before `next`.
  void advance(Index next);
  void clear(Tree tree) { lanes_[tree.value] = {}; }
  size_t lane_bytes() const { return lane_bytes_; }
  void set_lane_bytes(size_t bytes);

  Verdict add(Tree tree, const Copy& copy, const ErasureCoder& coder, bool certified = false);
  const Vote* find(Tree tree, Index index) const;
  // The highest index for which the tree has voted.
  std::optional<Index> newest(Tree tree) const;
  // How many trees have voted for this entry.
  size_t trees_for(Index index, const Digest& digest) const;

  // The entry at next(), if a strict majority of the trees agree on it. Asked again, it answers
  // null until a tree says something new about that index. If they have voted for `held`, whose
  // body has been checked, their shards are not needed.
  EntryPtr majority_entry(const ErasureCoder& coder, const EntryPtr& held = nullptr);
  // The last answer was null, although a majority agree: too few of them have brought true shards.
  bool is_starved() const { return starved_; }

  // Whether the tree's last copy to be judged was false. Its shards are then tried last.
  void suspect(Tree tree, bool was_false) { suspects_[tree.value] = was_false; }

  size_t open_tallies() const;
  size_t bytes() const;

 private:
  struct Lane {
    std::vector<Vote> votes;  // by index
    size_t bytes = 0;
  };

  void fit(Lane& lane) const;

  std::vector<Lane> lanes_;  // by tree
  size_t lane_bytes_;
  bool narrowed_ = false;  // ever, so that a parent may not have heard yet
  Index next_;
  TreeSet suspects_;
  bool news_ = false;  // about next_
  bool starved_ = false;
};

}  // namespace toruscast
