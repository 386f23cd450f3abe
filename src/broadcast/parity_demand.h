// From which of one source's trees a node takes shards.
#pragma once

#include <array>
#include <optional>

#include "base/time.h"
#include "wire/erasure_coder.h"
#include "wire/frames.h"

namespace toruscast {

// What had come of an entry when it was decided, by tree.
struct Turnout {
  TreeSet voted;
  TreeSet with_shard;
  TreeSet outvoted;  // its vote or its shard was false
};

// Under heavy traffic a node takes shards from just enough trees, and only votes from the others.
// Those are the data trees, with a parity tree in place of each that is false, silent or slow. If
// an entry has its majority and still cannot be rebuilt, the node takes every shard until it knows
// which trees are at fault. The votes, and so the majority rule, are the same either way.
//
//   trusted --(false, or a timeout late)--> broken --(timely votes)--> on probation
//      ^                                      ^                           |    |
//      |                                      +---------------------------+    |
//      +-------------------(true and timely copies for the hold)---------------+
//
// A broken tree's shards are declined. A tree on probation brings its shards beside those of its
// stand-in, so the node sees it recover without relying on it.
class ParityDemand {
 public:
  explicit ParityDemand(const ErasureCoder& coder) : coder_(coder) {}

  // The trees whose shards this node needs for itself.
  TreeSet wanted() const { return wanted_; }
  // The trees that have a fault at this node's parent or above it.
  TreeSet broken() const { return broken_here_ | broken_above_; }
  // Sets wanted(). `gets_entries_whole` is for a controller's neighbour.
  void choose(bool is_heavy, bool gets_entries_whole);

  // The next entry has a majority of votes, and too few true shards. `with_shard` are the trees
  // that have brought one for it, and `voted` is the newest entry for which a majority has voted.
  // Returns when to call it again.
  Time starve(TreeSet with_shard, Index voted, Duration timeout, Time now);
  void stop_starving() { starved_since_.reset(); }
  // Since when an entry that is still undecided has had its votes, while entries were starved.
  std::optional<Time> starved_since() const { return starved_since_; }

  // A copy has come, even if too late to count.
  void note_copy(Tree tree, const Copy& copy, Time now) {
    if (is_watching() || copy.tree_is_broken) judge_copy(tree, copy, now);
  }
  // The tree's parent has been told that the window begins at `next`.
  void note_window(Tree tree, Index next, Time now) {
    if (is_watching() && records_[tree.value].owed) forgive(*records_[tree.value].owed, next, now);
  }
  void decided(const Entry& entry, const Turnout& turnout, Duration timeout, Time now);

 private:
  // The oldest decided entry that a tree has yet to bring.
  struct Owed {
    Index index;
    Time due;
    uint64_t digest_prefix;  // it only guides the choice of trees, so a part is enough
    bool needs_shard;
    // The window passed it before it was due, so the parent may have left it out. The tree's copy
    // of the next entry then does instead, however long that is in coming.
    bool passed = false;
  };
  struct Record {
    Time since;  // of its last fault, or the start of its probation
    std::optional<Owed> owed;
  };

  // While every tree is trusted, no tree is timed and `records_` is not touched.
  bool is_watching() const { return takes_all_ || distrusted_.any(); }
  void judge_copy(Tree tree, const Copy& copy, Time now);
  static void forgive(Owed& owed, Index next, Time now) {
    owed.passed = owed.passed || (owed.index < next && now <= owed.due);
  }
  bool judge_turnout(Tree tree, const Entry& entry, const Turnout& turnout, Time now);
  void take_all(Duration at_least);
  void distrust(Tree tree, Time now);
  void blame(Tree tree, Time now);
  void credit(Tree tree, Time now);
  void lengthen_hold(TreeSet culprits, Time now);

  const ErasureCoder& coder_;
  TreeSet wanted_ = TreeSet().set();
  TreeSet distrusted_;    // broken, or on probation
  TreeSet broken_here_;   // by what this node has seen
  TreeSet broken_above_;  // by the word of the parent
  bool takes_all_ = false;
  std::optional<Time> starved_since_;
  // The clock runs until this entry is decided, or a trickle of shards would never trip it.
  Index watched_;
  Duration timeout_{};

  // It takes every shard for so long, from the first decision after it began to.
  Duration takes_all_for_{};
  std::optional<Time> takes_all_since_;
  Duration hold_{};   // how long a probation lasts
  TreeSet culprits_;  // of the timeouts that have made the hold so long
  Time last_blamed_;
  std::array<Record, kMaxLinks> records_;  // by tree
};

// Tells whether a node's traffic is heavy enough for its bytes to matter. It is a leaky bucket, so
// it reacts at once to a storm and does not flap. Where the links queue, bytes matter at a lower
// rate.
class TrafficMeter {
 public:
  explicit TrafficMeter(uint64_t light_bytes_per_s) : leak_per_s_(light_bytes_per_s) {}

  void add(size_t entry_bytes, Duration queueing, Time now);
  bool is_heavy() const { return heavy_; }

 private:
  double leak_per_s_;
  double level_ = 0;
  Time measured_at_;
  bool heavy_ = false;
};

}  // namespace toruscast
