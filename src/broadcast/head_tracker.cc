#include "broadcast/head_tracker.h"

#include "broadcast/claims.h"

namespace toruscast {

HeadTracker::HeadTracker(const Settings& settings)
    : trees_(settings.shape.links()),
      majority_(settings.shape.majority()),
      fault_budget_(settings.fault_budget) {}

void HeadTracker::hear(Tree tree, const RangeAdvert& extent) {
  replace(tree, {extent.floor, extent.head, extent.hole_end, true, extent.is_second_hand,
                 extent.retention_used.value});
}

void HeadTracker::forget(Tree tree) { replace(tree, {}); }

void HeadTracker::replace(Tree tree, Claim claim) {
  claims_[tree.value] = claim;
  Claims<Index> heads;
  highest_start_ = {};
  for (Tree each; each.value < trees_; ++each) {
    heads.add(claims_[each.value].head);
    highest_start_ = std::max(highest_start_, start(each));
  }
  head_ = heads.reached_by(fault_budget_ + 1);
}

RangeAdvert HeadTracker::pass_on(Tree tree, RangeAdvert own, Index child_next) const {
  const Claim& parent = claims_[tree.value];
  // The parent's floor matters only to a child that has had all that this node holds.
  // planted: false-floor-passed-on-by-a-holder
  if (child_next > own.head) {
    if (parent.floor > own.head + 1) own.floor = parent.floor;
    own.hole_end = parent.hole_end;
    own.retention_used = {parent.retention_used};
  }
  if (parent.head > own.head) {
    own.head = parent.head;
    own.is_second_hand = parent.is_second_hand;
  }
  return own;
}

Index HeadTracker::head_without(Tree tree, size_t count) const {
  if (count == 0) return Index(UINT64_MAX);
  Claims<Index> heads;
  for (Tree other; other.value < trees_; ++other) {
    const Claim& claim = claims_[other.value];
    if (other != tree && !claim.is_second_hand) heads.add(claim.head);
  }
  return heads.reached_by(count);
}

double HeadTracker::retention_used() const {
  Claims<uint32_t> used;
  for (size_t tree = 0; tree < trees_; ++tree) used.add(claims_[tree].retention_used);
  return 1.0 * used.reached_by(fault_budget_ + 1) / RangeAdvert::kWholeRetention;
}

// Silence is no evidence: a tree that is quiet may be an honest one that restarts, beside liars
// that claim to keep nothing. So only trees that say so count as lacking an entry.
Index HeadTracker::first_within_reach() const {
  Claims<Index> floors;
  for (size_t tree = 0; tree < trees_; ++tree) floors.add(claims_[tree].floor);
  // A liar's floor may be past the end.
  // planted: a-liar-widens-a-gap
  return std::min(floors.reached_by(trees_ - majority_ + 1), end());
}

Index HeadTracker::first_on_offer() const {
  Claims<Index> starts;
  for (Tree tree; tree.value < trees_; ++tree) starts.add(start(tree));
  return std::min(starts.reached_by(trees_ - majority_ + 1), end());
}

Index HeadTracker::nearest_start_after(Index next) const {
  if (highest_start_ <= next) return next;
  Claims<Index> starts;
  for (Tree tree; tree.value < trees_; ++tree) {
    if (start(tree) > next) starts.add(start(tree));
  }
  return std::max(next, std::min(starts.reached_by(starts.size()), end()));
}

}  // namespace toruscast
