// Whether a node needs one source's parity shards.
#pragma once

#include <array>
#include <optional>

#include "base/time.h"
#include "wire/erasure_coder.h"

namespace toruscast {

// Under heavy traffic a node takes only votes from the parity trees, since the data trees bring the
// whole entry. If an entry has its majority and still cannot be rebuilt, the node asks for parity.
// It then keeps it for as long as a data tree is false, silent or slow, so that a fault costs one
// delay. The votes, and so the majority rule, are the same either way.
class ParityDemand {
 public:
  bool is_needed() const { return needed_; }

  // At each step. `is_starved` says that the next entry has a majority of votes, and too few true
  // shards. `voted` is the newest entry for which a majority has voted. Returns when to call it
  // again.
  Time update(bool is_starved, Index voted, Duration timeout, Time now);
  // Since when an entry that is still undecided has had its votes, while entries were starved.
  std::optional<Time> starved_since() const { return starved_since_; }

  // A data tree's copy has come, even if too late to count.
  void note_copy(Tree tree, Index index, Time now) {
    if (needed_ && index >= owed_[tree.value].index) settle(tree, index, now);
  }
  // The tree's parent has been told that the window begins at `next`.
  void note_window(Tree tree, Index next, Time now);
  // The entry has been decided. These data trees had sent nothing for it yet, and `any_false` says
  // that one had sent something else.
  void decided(Index index, TreeSet silent, bool any_false, Time now);

 private:
  // The oldest decided entry that a data tree has yet to bring.
  struct Owed {
    Index index;
    Time since = Time::max();
    // The window passed it before it was late, so the parent may have left it out. The tree's copy
    // of the next entry then does instead, however long that is in coming.
    bool passed = false;
  };

  void settle(Tree tree, Index index, Time now);

  bool needed_ = false;
  std::optional<Time> starved_since_;
  // The clock runs until this entry is decided, or a trickle of shards would never trip it.
  Index watched_;
  Duration timeout_{};
  Time last_needed_;
  Duration hold_{};                   // how long parity stays after it was last needed
  std::array<Owed, kMaxLinks> owed_;  // by tree
};

// How long an entry that has its majority waits for the data trees. On an overloaded cluster
// everything is late, and parity would only add to the load, so this follows the node's wait for
// votes. It takes many long waits to raise it, and it soon falls again, so that an outage does not
// slow the answer to the next fault.
class ParityTimeout {
 public:
  Duration at(Time now) const;
  void note_wait_for_votes(Duration wait, Time now);

 private:
  Duration mean_at(Time now) const;

  Duration mean_{};
  Time noted_at_;
};

// Tells whether a node's traffic is heavy enough for its bytes to matter. It is a leaky bucket, so
// it reacts at once to a storm and does not flap.
class TrafficMeter {
 public:
  explicit TrafficMeter(uint64_t light_bytes_per_s) : leak_per_s_(light_bytes_per_s) {}

  void add(size_t entry_bytes, Time now);
  bool is_heavy() const { return heavy_; }

 private:
  double leak_per_s_;
  double level_ = 0;
  Time measured_at_;
  bool heavy_ = false;
};

}  // namespace toruscast
