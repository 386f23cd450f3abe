#include "broadcast/head_tracker.h"

#include "broadcast/claims.h"

namespace toruscast {
namespace {

// The first trees to speak may be the liars, so the rest get a moment.
constexpr Duration kSettle = 300ms;
// Every node is a little behind now and then. This long without drawing level is catching up.
constexpr Duration kMostLag = 1s;

}  // namespace

HeadTracker::HeadTracker(const Settings& settings)
    : trees_(settings.shape.links()),
      majority_(settings.shape.majority()),
      fault_budget_(settings.fault_budget) {
  heard_.fill({.hearsay = kUnknown});
}

void HeadTracker::hear(Tree tree, const RangeAdvert& extent) {
  if (extent.hearsay >= kUnknown) return forget(tree);
  heard_[tree.value] = extent;
}

// The head stays. A stream does not shrink because a tree has gone quiet.
void HeadTracker::forget(Tree tree) {
  heard_[tree.value] = {.head = heard_[tree.value].head, .hearsay = kUnknown};
}

RangeAdvert HeadTracker::pass_on(Tree tree, RangeAdvert own, Index child_next) const {
  const RangeAdvert& parent = heard_[tree.value];
  // The parent's floor matters only to a child that has had all that this node holds.
  if (child_next > own.head) {
    if (parent.floor > own.head + 1) own.floor = parent.floor;
    own.hole_end = parent.hole_end;
  }
  own.head = std::max(own.head, has_heard(tree) ? parent.head : head());
  own.hearsay = std::min<uint8_t>(parent.hearsay, hearsay() + 1);
  return own;
}

uint8_t HeadTracker::hearsay() const {
  Claims<uint8_t> freshness;
  for (size_t tree = 0; tree < trees_; ++tree) freshness.add(kUnknown - heard_[tree].hearsay);
  return kUnknown - freshness.reached_by(majority_);
}

Index HeadTracker::head() const {
  Claims<Index> heads;
  for (size_t tree = 0; tree < trees_; ++tree) heads.add(heard_[tree].head);
  return heads.reached_by(fault_budget_ + 1);
}

Index HeadTracker::head_without(Tree tree, size_t count) const {
  if (count == 0) return Index(UINT64_MAX);
  Claims<Index> heads;
  for (Tree other; other.value < trees_; ++other) {
    if (other != tree && heard_[other.value].hearsay == 0) heads.add(heard_[other.value].head);
  }
  return heads.reached_by(count);
}

// A tree that is silent may know of more, and must not side with those that claim little.
Index HeadTracker::ceiling() const {
  Claims<Index> heads;
  for (Tree tree; tree.value < trees_; ++tree) {
    heads.add(has_heard(tree) ? heard_[tree.value].head : Index{UINT64_MAX});
  }
  return heads.reached_by(trees_ - majority_ + 1);
}

// Silence is no evidence: a tree that is quiet may be an honest one that restarts, beside liars
// that claim to keep nothing. So only trees that say so count as lacking an entry.
Index HeadTracker::first_within_reach() const {
  Claims<Index> floors;
  for (size_t tree = 0; tree < trees_; ++tree) floors.add(heard_[tree].floor);
  // A liar's floor may be past the end.
  return std::min(floors.reached_by(trees_ - majority_ + 1), head());
}

Index HeadTracker::first_on_offer() const {
  Claims<Index> starts;
  for (Tree tree; tree.value < trees_; ++tree) starts.add(start(tree));
  return std::min(starts.reached_by(trees_ - majority_ + 1), head());
}

Index HeadTracker::nearest_start_after(Index next) const {
  Claims<Index> starts;
  for (Tree tree; tree.value < trees_; ++tree) {
    if (start(tree) > next) starts.add(start(tree));
  }
  if (starts.size() == 0) return next;
  return std::max(next, std::min(starts.reached_by(starts.size()), head()));
}

Time HeadTracker::update(Index next, Time now) {
  if (!in_touch()) {
    caught_up_ = false;
    settled_at_.reset();
    return Time::max();
  }
  if (!settled_at_) settled_at_ = now + kSettle;
  if (now < *settled_at_) return *settled_at_;

  const Index end = std::max(head(), ceiling());
  if (next > end) {
    caught_up_ = true;
    behind_since_.reset();
    return Time::max();
  }
  if (!behind_since_) behind_since_ = now;
  if (now >= *behind_since_ + kMostLag || end - next >= kWindowEntries) caught_up_ = false;
  return caught_up_ ? *behind_since_ + kMostLag : Time::max();
}

void HeadTracker::doubt(Time now) {
  caught_up_ = false;
  settled_at_ = now + kSettle;
}

}  // namespace toruscast
