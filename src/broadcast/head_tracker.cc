#include "broadcast/head_tracker.h"

#include <utility>

#include "broadcast/claims.h"

namespace toruscast {
namespace {

// The first trees to speak may be the liars, so the rest get a moment.
constexpr Duration kSettle = 300ms;
constexpr uint8_t kLateDelay = HeadTracker::kMostLag / HeadTracker::kDelayUnit;

}  // namespace

HeadTracker::HeadTracker(const Settings& settings)
    : trees_(settings.shape.links()),
      majority_(settings.shape.majority()),
      quorum_(settings.shape.quorum_without_source(settings.fault_budget)),
      fault_budget_(settings.fault_budget) {
  ceilings_.fill(end_);
}

bool HeadTracker::Heard::has_lost_source() const {
  return told_firm_hearsay != 0 && delay < kLateDelay;
}

void HeadTracker::hear(Tree tree, const RangeAdvert& extent) {
  starts_[tree.value] = extent.hearsay < kUnknown ? Start{extent.floor, extent.hole_end} : Start{};
  highest_start_ = {};
  for (Tree each; each.value < trees_; ++each)
    highest_start_ = std::max(highest_start_, start(each));
  hear(kOwnFamily, tree, {extent.head, extent.hearsay, extent.delay},
       std::min(extent.firm_hearsay.value, kUnknown));
}

void HeadTracker::forget(Tree tree) { hear(tree, {.hearsay = kUnknown}); }

void HeadTracker::hear(Family family, Tree tree, HeadClaim claim) {
  if (family != kOwnFamily) note_logged(family, tree, claim.head);
  hear(family, tree, claim, 0);
}

void HeadTracker::note_logged(Family spare, Tree tree, Index head) {
  if (std::exchange(logged_[spare.value][tree.value], head) == head) return;
  logged_elsewhere_ = {};
  for (const auto& family : logged_) {
    Claims<Index> heads;
    for (size_t each = 0; each < trees_; ++each) heads.add(family[each]);
    logged_elsewhere_ = std::max(logged_elsewhere_, heads.reached_by(fault_budget_ + 1));
  }
}

// The head of a tree that has gone quiet stays, since a stream does not shrink.
void HeadTracker::hear(Family family, Tree tree, HeadClaim claim, uint8_t firm_hearsay) {
  const Heard& heard = heard_[family.value][tree.value];
  if (claim.hearsay >= kUnknown) claim = {heard.head, kUnknown};
  revise(family, tree, {claim.head, claim.hearsay, firm_hearsay, claim.delay, heard.link_delay});
}

void HeadTracker::set_link_delay(Family family, Tree tree, uint8_t delay) {
  Heard claim = heard_[family.value][tree.value];
  claim.link_delay = delay;
  revise(family, tree, claim);
}

void HeadTracker::revise(Family family, Tree tree, Heard claim) {
  claim.delay = std::min<int>(claim.told_delay + claim.link_delay, kLateDelay);
  claim.hearsay = std::max<uint8_t>(claim.told_hearsay, claim.delay == kLateDelay ? kLate : 0);
  claim.firm_hearsay = std::max(claim.hearsay, claim.told_firm_hearsay);
  const Heard before = std::exchange(heard_[family.value][tree.value], claim);
  if (before == claim) return;

  if (before.hearsay != claim.hearsay || before.firm_hearsay != claim.firm_hearsay ||
      before.has_lost_source() != claim.has_lost_source()) {
    choose_family();
  }
  if (before.delay != claim.delay) delay_ = delay(best_);
  highest_head_ = std::max(highest_head_, claim.head);
  ceilings_[family.value] = ceiling(family);
  find_end();
}

void HeadTracker::choose_family() {
  ++hearsay_changes_;
  best_ = kOwnFamily;
  for (Family other; other.value < kMaxFamilies; ++other) {
    if (hearsay(other) < hearsay(best_)) best_ = other;
  }
  hearsay_ = hearsay(best_);
  delay_ = delay(best_);
}

void HeadTracker::find_end() {
  head_ = is_on_spares() ? std::max(head(kOwnFamily), head(best_)) : head(kOwnFamily);
  end_ = std::max(head_, std::ranges::min(ceilings_));
}

RangeAdvert HeadTracker::pass_on(Tree tree, RangeAdvert own, Index child_next) const {
  // The parent's floor matters only to a child that has had all that this node holds.
  // planted: false-floor-passed-on-by-a-holder
  if (child_next > own.head) {
    const Start& start = starts_[tree.value];
    if (start.floor > own.head + 1) own.floor = start.floor;
    own.hole_end = start.hole_end;
  }
  const Heard& parent = heard_[kOwnFamily.value][tree.value];
  if (parent.hearsay < kUnknown) own.head = std::max(own.head, parent.head);
  if (parent.hearsay >= kLate) own.head = std::max(own.head, head());
  // A patch tells the child that the stream ends there. A node that is behind may say so only if a
  // majority do, since head() alone may be the word of liars that claim too little.
  const bool can_patch = caught_up_ || own.head >= end_;
  const uint8_t patched = can_patch ? hearsay_ + 1 : kUnknown;
  own.hearsay = std::min(parent.hearsay, patched);
  if (parent.has_lost_source()) own.firm_hearsay = {std::min(parent.firm_hearsay, patched)};
  if (own.hearsay < kLate) own.delay = own.hearsay < parent.hearsay ? delay_ : parent.delay;
  return own;
}

// No spare leads to the source. So a node patches one only with what it has logged itself: a head
// that it had merely heard of could go round from family to family for ever.
HeadClaim HeadTracker::pass_on(Family spare, Tree tree, Index own_head) const {
  const Heard& parent = heard_[spare.value][tree.value];
  const uint8_t patched = caught_up_ ? hearsay_ + 1 : kUnknown;
  const uint8_t hearsay = std::min(parent.hearsay, patched);
  const Index head = std::max(own_head, logged_[spare.value][tree.value]);
  if (hearsay >= kLate) return {head};
  return {head, hearsay, hearsay < parent.hearsay ? delay_ : parent.delay};
}

uint8_t HeadTracker::witness(Family family, size_t tree, uint8_t Heard::*kind) const {
  const uint8_t hearsay = heard_[family.value][tree].*kind;
  return dissent_[family.value][tree] ? std::max(hearsay, kLate) : hearsay;
}

uint8_t HeadTracker::hearsay(Family family) const {
  Claims<uint8_t> freshness;
  Claims<uint8_t> firmness;
  Claims<uint8_t> without_source;
  for (size_t tree = 0; tree < trees_; ++tree) {
    freshness.add(kUnknown - witness(family, tree));
    firmness.add(kUnknown - witness(family, tree, &Heard::firm_hearsay));
    const bool is_lost = heard_[family.value][tree].has_lost_source();
    without_source.add(kUnknown - (is_lost ? 0 : witness(family, tree)));
  }
  return kUnknown -
         std::max(firmness.reached_by(majority_),
                  std::min(freshness.reached_by(majority_), without_source.reached_by(quorum_)));
}

// A majority of the trees are at least this quick, so the fault budget's liars can neither raise it
// above every honest tree's delay, nor lower it below all of them.
uint8_t HeadTracker::delay(Family family) const {
  Claims<uint8_t> speed;
  for (size_t tree = 0; tree < trees_; ++tree) {
    if (witness(family, tree) < kLate) speed.add(kLateDelay - heard_[family.value][tree].delay);
  }
  return kLateDelay - speed.reached_by(majority_);
}

Index HeadTracker::head(Family family) const {
  Claims<Index> heads;
  for (size_t tree = 0; tree < trees_; ++tree) heads.add(heard_[family.value][tree].head);
  return heads.reached_by(fault_budget_ + 1);
}

Index HeadTracker::head_without(Tree tree, size_t count) const {
  if (count == 0) return Index(UINT64_MAX);
  Claims<Index> heads;
  for (Tree other; other.value < trees_; ++other) {
    const Heard& claim = heard_[kOwnFamily.value][other.value];
    if (other != tree && claim.hearsay == 0) heads.add(claim.head);
  }
  return heads.reached_by(count);
}

// A tree that is silent may know of more, and must not side with those that claim little.
Index HeadTracker::ceiling(Family family) const {
  Claims<Index> heads;
  Claims<Index> firm_heads;
  Claims<Index> without_source;
  for (size_t tree = 0; tree < trees_; ++tree) {
    const Heard& claim = heard_[family.value][tree];
    // planted: silent-trees-claim-nothing
    const Index head = claim.hearsay < kLate ? claim.head : Index{UINT64_MAX};
    heads.add(head);
    without_source.add(claim.has_lost_source() ? Index() : head);
    // planted: silent-trees-claim-nothing
    firm_heads.add(claim.firm_hearsay < kLate ? claim.head : Index{UINT64_MAX});
  }
  const size_t rank = trees_ - majority_ + 1;
  return std::min(
      firm_heads.reached_by(rank),
      std::max(heads.reached_by(rank), without_source.reached_by(trees_ - quorum_ + 1)));
}

// Silence is no evidence: a tree that is quiet may be an honest one that restarts, beside liars
// that claim to keep nothing. So only trees that say so count as lacking an entry.
Index HeadTracker::first_within_reach() const {
  Claims<Index> floors;
  for (size_t tree = 0; tree < trees_; ++tree) floors.add(starts_[tree].floor);
  // A liar's floor may be past the end.
  // planted: a-liar-widens-a-gap
  return std::min(floors.reached_by(trees_ - majority_ + 1), head());
}

Index HeadTracker::first_on_offer() const {
  Claims<Index> starts;
  for (Tree tree; tree.value < trees_; ++tree) starts.add(start(tree));
  return std::min(starts.reached_by(trees_ - majority_ + 1), head());
}

Index HeadTracker::nearest_start_after(Index next) const {
  if (highest_start_ <= next) return next;
  Claims<Index> starts;
  for (Tree tree; tree.value < trees_; ++tree) {
    if (start(tree) > next) starts.add(start(tree));
  }
  return std::max(next, std::min(starts.reached_by(starts.size()), head()));
}

// A node that has caught up patches with the end of its log, and any other with end_. A liar that
// names too much only silences its own tree. Returns when the next head is overdue.
Time HeadTracker::set_dissent_aside(Index next, Time now) {
  // What enough trees name is no dissent, however far behind this node is.
  const Index unknown = head_ < next ? next : head_ + 1;
  std::array<TreeSet, kMaxFamilies> dissent;
  Time wake_at = Time::max();
  for (size_t family = 0; family < kMaxFamilies && highest_head_ >= unknown; ++family) {
    for (size_t tree = 0; tree < trees_; ++tree) {
      const Index named = heard_[family][tree].head;
      Awaited& awaited = awaited_[family][tree];
      if (awaited.head < unknown) awaited = {named, now + kMostLag};
      awaited.head = std::min(awaited.head, named);
      if (awaited.head < unknown) continue;
      if (now < awaited.overdue_at) wake_at = std::min(wake_at, awaited.overdue_at);
      dissent[family][tree] = now >= awaited.overdue_at && (caught_up_ || named > end_);
    }
  }
  if (std::exchange(dissent_, dissent) != dissent) {
    choose_family();
    find_end();
  }
  return wake_at;
}

Time HeadTracker::update(Index next, Time now) {
  const Time overdue_at = set_dissent_aside(next, now);
  if (caught_up_ && !in_touch()) {
    caught_up_ = false;
    set_dissent_aside(next, now);  // it may be merely behind
  }
  return std::min(overdue_at, judge(next, now));
}

Time HeadTracker::judge(Index next, Time now) {
  if (!in_touch()) {
    settled_at_.reset();
    return Time::max();
  }
  if (!settled_at_) settled_at_ = now + kSettle;
  if (now < *settled_at_) return *settled_at_;

  const Index end = std::max(end_, logged_elsewhere_);
  if (next > end) {
    caught_up_ = true;
    behind_since_.reset();
    return Time::max();
  }
  if (!behind_since_) behind_since_ = now;
  // Every node is a little behind now and then. The news was already old when it came.
  const Time deadline = *behind_since_ + kMostLag - delay_ * kDelayUnit;
  if (now >= deadline || end - next >= kWindowEntries) caught_up_ = false;
  return caught_up_ ? deadline : Time::max();
}

void HeadTracker::doubt(Time now) {
  caught_up_ = false;
  settled_at_ = now + kSettle;
}

}  // namespace toruscast
