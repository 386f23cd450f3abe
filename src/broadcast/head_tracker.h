// Where the trees say that a stream begins and ends.
#pragma once

#include <algorithm>
#include <array>

#include "broadcast/settings.h"
#include "wire/frames.h"

namespace toruscast {

// Extents go down the trees as copies do, so a liar taints only its own. They show how far a node
// lags, and steer it past gaps. They decide no delivery, and make no node ready.
class HeadTracker {
 public:
  explicit HeadTracker(const Settings& settings);

  void hear(Tree tree, const RangeAdvert& extent);
  void forget(Tree tree);
  bool is_heard(Tree tree) const { return claims_[tree.value].is_heard; }
  Index head(Tree tree) const { return claims_[tree.value].head; }
  // The tree says that it no longer keeps anything before this.
  Index floor(Tree tree) const { return claims_[tree.value].floor; }
  // The tree says that it can supply nothing before this for now.
  Index start(Tree tree) const { return std::max(floor(tree), claims_[tree.value].hole_end); }
  // What to tell a child in `tree` that waits for `child_next`, given what this node holds itself.
  RangeAdvert pass_on(Tree tree, RangeAdvert own, Index child_next) const;

  // The source has sent at least this much.
  Index head() const { return head_; }
  // The highest head that `count` trees other than `tree` claim at first hand.
  Index head_without(Tree tree, size_t count) const;

  // How much of their retention has passed since the trees' logs took the entry that this node
  // needs next. An honest tree says at least this much.
  double retention_used() const;

  // The stream is known to reach this far, whatever the trees say. The three answers below lie no
  // further than this or head().
  void set_known_end(Index end) { known_end_ = end; }
  bool has_start_after(Index next) const { return highest_start_ > next; }
  // So many trees no longer keep each entry before this one that the rest are no majority.
  Index first_within_reach() const;
  // The same, if the holes in the trees' logs are never filled.
  Index first_on_offer() const;
  // The nearest index past `next` at which one more tree says that it can take part; else `next`.
  Index nearest_start_after(Index next) const;

 private:
  struct Claim {
    Index floor;
    Index head;
    Index hole_end;
    bool is_heard = false;
    bool is_second_hand = false;
    uint32_t retention_used = 0;
  };

  Index end() const { return std::max(head_, known_end_); }
  void replace(Tree tree, Claim claim);

  // These two are asked for at every step, so replace() keeps them up to date.
  Index head_;
  Index highest_start_;
  Index known_end_;

  size_t trees_;
  size_t majority_;
  size_t fault_budget_;
  std::array<Claim, kMaxLinks> claims_;  // by tree
};

}  // namespace toruscast
