// The undecided copies of one family of a source's trees, and the majority rule.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "broadcast/shard_pool.h"
#include "wire/erasure_coder.h"
#include "wire/frames.h"

namespace toruscast {

// A fixed window of entries just past the log, with one lane for each tree. A lane has at most one
// vote for each index and a byte budget of its own, so a liar can crowd out only its own copies.
class Tally {
 public:
  struct Vote {
    Index index;
    Digest digest;
    ShardPool::Handle shard_data;  // null for a bare vote
    uint32_t entry_bytes;
    uint32_t shard_bytes;  // even for a bare vote, if that keeps room for its shard
    Tree tree;
    bool certified;  // this node's own vote as an acceptor, and not a parent's copy
    bool proven;     // an entry with this digest has been rebuilt from this very shard

    ByteSpan shard() const { return {shard_data.get(), shard_data ? shard_bytes : 0}; }
  };

  // What the tally of a source's own trees may take beyond bytes(), however few votes it holds.
  static constexpr size_t kFixedBytes = 32 * sizeof(Vote);

  enum class Verdict {
    kCounted,     // new, or in place of the tree's earlier copy
    kRepeated,    // the tree had said just this
    kLate,        // already decided
    kCrowdedOut,  // too large for its lane, through no fault of the parent's
    kRefused,     // beyond the window or the lane's budget, or a shard of the wrong size
  };

  Tally(size_t trees, size_t lane_bytes, Index next, ShardPool& pool,
        size_t fixed_bytes = kFixedBytes);

  // The lowest undecided index.
  Index next() const { return next_; }
  // Forgets every copy before `next`.
  void advance(Index next);
  // Forgets the tree's copies from this index on.
  void clear(Tree tree, Index from = {});
  size_t lane_bytes() const { return lane_bytes_; }
  void set_lane_bytes(size_t bytes);
  // On the bulk path a bare vote keeps no room for its shard, so the votes can run far ahead.
  void keep_room_for_shards(bool keeps) {
    narrowed_ |= keeps != keeps_room_;  // The parent may count the votes that are here otherwise.
    keeps_room_ = keeps;
  }

  Verdict add(Tree tree, const Copy& copy, const ErasureCoder& coder, bool certified = false);
  // The result is valid until the tally changes.
  const Vote* find(Tree tree, Index index) const {
    return index > lanes_[tree.value].newest ? nullptr : search(tree, index);
  }
  // The votes for next(), by tree. Null for a tree that is silent.
  std::array<const Vote*, kMaxLinks> next_votes() const;
  // The highest index for which the tree has voted.
  std::optional<Index> newest(Tree tree) const {
    const Lane& lane = lanes_[tree.value];
    return lane.bytes > 0 ? std::optional(lane.newest) : std::nullopt;
  }
  // How many trees have voted for this entry.
  size_t trees_for(Index index, const Digest& digest) const;

  struct Majority {
    Digest digest;
    uint32_t entry_bytes;
    size_t votes;
    size_t shards;  // of those votes. They may be false
  };
  std::optional<Majority> majority_for(Index index) const;
  // A quick test, which is false only if majority_entry() would find nothing new.
  bool may_decide() const { return news_ && (starved_ || votes_.size() >= majority_); }
  // The next call of majority_entry() has another entry to offer.
  void reconsider() { news_ = true; }
  // The entry at next(), if a strict majority of the trees agree on it. Asked again, it answers
  // null until a tree says something new about that index. If they have voted for `held`, whose
  // body has been checked, their shards are not needed.
  EntryPtr majority_entry(const ErasureCoder& coder, const EntryPtr& held = nullptr);
  // The last answer was null, although a majority agree: too few of them have brought true shards.
  bool is_starved() const { return starved_; }
  // While it is starved: at least this many of the agreeing trees have brought a false shard.
  size_t false_shards() const { return starved_ ? false_shards_ : 0; }

  // Whether the tree's last copy to be judged was false. Its shards are then tried last.
  void suspect(Tree tree, bool was_false) { suspects_[tree.value] = was_false; }

  // The places of the next entry's votes.
  void prefetch() const {
    toruscast::prefetch(votes_.data(), std::min(votes_.capacity(), kMaxLinks) * sizeof(Vote));
  }
  bool empty() const { return votes_.empty(); }
  size_t open_tallies() const;
  // What the votes count for in their lanes, which is at least the memory that they take.
  size_t bytes() const;

 private:
  struct Lane {
    size_t bytes = 0;
    Index newest;  // 0 while the lane is empty
  };

  const Vote* search(Tree tree, Index index) const;
  std::span<Vote> votes_for_next();
  void fit(Tree tree);
  void uncount(const Vote& vote);
  void release_places();

  ShardPool& pool_;
  // By index, and then by tree. So all that decides an entry is side by side, and at the front.
  std::vector<Vote> votes_;
  Index next_;
  size_t lane_bytes_;
  size_t majority_;
  size_t fixed_places_;
  TreeSet suspects_;
  bool narrowed_ = false;  // ever, so that a parent may not have heard yet
  bool news_ = false;      // about next_
  bool starved_ = false;
  bool keeps_room_ = true;
  uint8_t false_shards_ = 0;
  std::array<Lane, kMaxLinks> lanes_;  // by tree
};

}  // namespace toruscast
