// Where the trees say that a stream begins and ends, and so whether this node has caught up.
#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"
#include "broadcast/settings.h"
#include "wire/frames.h"

namespace toruscast {

// Extents go down the trees as copies do, so a liar taints only its own. They steer status and
// skipping, and never a delivery.
//
// A node in touch with a majority of the trees patches the broken ones. Each patch adds to the
// extent's hearsay, so nodes that are cut off together cannot reassure each other for ever.
class HeadTracker {
 public:
  static constexpr uint8_t kUnknown = 4;  // this much hearsay is worth nothing

  explicit HeadTracker(const Settings& settings);

  void hear(Tree tree, const RangeAdvert& extent);
  void forget(Tree tree);
  bool has_heard(Tree tree) const { return heard_[tree.value].hearsay < kUnknown; }
  // The tree says that it can supply nothing before this for now.
  Index start(Tree tree) const {
    return std::max(heard_[tree.value].floor, heard_[tree.value].hole_end);
  }
  // What to tell a child in `tree` that waits for `child_next`, given what this node holds itself.
  RangeAdvert pass_on(Tree tree, RangeAdvert own, Index child_next) const;

  // Whether a majority of the trees are heard from.
  bool in_touch() const { return hearsay() < kUnknown; }
  // The source has sent at least this much.
  Index head() const;
  // The highest head that `count` trees other than `tree` claim at first hand.
  Index head_without(Tree tree, size_t count) const;

  // So many trees no longer keep each entry before this one that the rest are no majority.
  Index first_within_reach() const;
  // The same, if the holes in the trees' logs are never filled.
  Index first_on_offer() const;
  // The nearest index past `next` at which one more tree says that it can take part; else `next`.
  Index nearest_start_after(Index next) const;

  // Returns when to call it again, if nothing else happens.
  Time update(Index next, Time now);
  bool caught_up() const { return caught_up_; }
  // This node was asleep, so what it has heard is old.
  void doubt(Time now);

 private:
  uint8_t hearsay() const;
  // A majority of the trees say that the stream ends no later than this.
  Index ceiling() const;

  size_t trees_;
  size_t majority_;
  size_t fault_budget_;
  std::array<RangeAdvert, kMaxLinks> heard_;  // by tree

  bool caught_up_ = false;
  std::optional<Time> settled_at_;  // when the stragglers have had their time to speak
  std::optional<Time> behind_since_;
};

}  // namespace toruscast
