// Where the trees say that a stream begins and ends, and so whether this node has caught up.
#pragma once

#include <algorithm>
#include <array>

#include "base/prefetch.h"
#include "base/time.h"
#include "broadcast/settings.h"
#include "wire/frames.h"

namespace toruscast {

// Extents go down the trees as copies do, so a liar taints only its own. They steer status and
// skipping, and never a delivery.
//
// A node in touch with a majority of the trees patches the broken ones. Each patch adds to the
// extent's hearsay, so nodes that are cut off together cannot reassure each other for ever.
//
// Spare trees carry heads too, which begin at nodes that have caught up. A node goes by the family
// with the least hearsay, which without an outage is the source's own.
//
// A spare's head is always that of some node's log, so it is passed on whatever its hearsay. No
// node has caught up while it lacks what more trees of one spare name than may lie. The source's
// own trees cannot tell that to a block around the source that has come back from a backup.
//
// A claim waits in the same queues as the entries, so a node behind slow links would hear nothing
// of what it lacks. Each claim therefore adds up the delays of the links that it has crossed. One
// whose delay comes to kMostLag is late: it still tells of heads and floors, but for catching up
// its tree counts as silent.
//
// So does a tree that has for kMostLag named an entry which this node lacks, unless the node admits
// that it may be that far behind. Otherwise two trees that name an acknowledged entry and two that
// know nothing of it would keep patches alive, and the patches would outvote the first two.
//
// A neighbour that has lost touch with the source cannot tell whether that goes on with the other
// neighbours. Its claim is not firm until a node that has caught up has borne it out. A majority
// that is not firm counts only if so many trees agree with it, or have lost the source too, that
// the source has no majority left.
class HeadTracker {
 public:
  // With this much hearsay a claim no longer shows that a node has caught up. The worst box that
  // the model finds needs 12 patches, and with a fifth of the nodes dead at random, 17 have been
  // seen. A claim that is late gets this much at once.
  static constexpr uint8_t kLate = 32;
  // With this much it says nothing at all.
  static constexpr uint8_t kUnknown = kLate + 1;
  // A node that may be this far behind the source has not caught up.
  static constexpr Duration kMostLag = 1s;
  // Delays are counted in whole units, so that a healthy link has none and causes no news.
  static constexpr Duration kDelayUnit = 32ms;
  static uint8_t to_delay(Duration time) { return std::min(time, kMostLag) / kDelayUnit; }

  explicit HeadTracker(const Settings& settings);
  void prefetch() const { toruscast::prefetch(this, &ceilings_); }

  void hear(Tree tree, const RangeAdvert& extent);
  void forget(Tree tree);
  // The tree says that it no longer keeps anything before this.
  Index floor(Tree tree) const { return starts_[tree.value].floor; }
  // The tree says that it can supply nothing before this for now.
  Index start(Tree tree) const {
    return std::max(starts_[tree.value].floor, starts_[tree.value].hole_end);
  }
  // What to tell a child in `tree` that waits for `child_next`, given what this node holds itself.
  RangeAdvert pass_on(Tree tree, RangeAdvert own, Index child_next) const;

  void hear(Family family, Tree tree, HeadClaim claim);
  // Sets the delay of the link on which this tree comes in.
  void set_link_delay(Family family, Tree tree, uint8_t delay);
  HeadClaim pass_on(Family spare, Tree tree, Index own_head) const;

  // Whether enough of some family's trees are heard from.
  bool in_touch() const { return hearsay_ < kLate; }
  // Enough are heard from, but too late.
  bool is_late() const { return hearsay_ == kLate; }
  bool is_on_spares() const { return best_ != kOwnFamily; }
  // It moves whenever the hearsay that this node passes on may have.
  uint64_t hearsay_version() const { return 2 * hearsay_changes_ + caught_up_; }
  // The source has sent at least this much.
  Index head() const { return head_; }
  // Some honest node has logged this entry, as the trees of a spare show.
  Index logged_elsewhere() const { return logged_elsewhere_; }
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
  struct Heard {
    Index head;
    uint8_t told_hearsay = kUnknown;
    uint8_t told_firm_hearsay = 0;
    uint8_t told_delay = 0;
    uint8_t link_delay = 0;
    // These three include the link's delay.
    uint8_t hearsay = kUnknown;
    uint8_t firm_hearsay = kUnknown;  // never less
    uint8_t delay = 0;

    bool has_lost_source() const;
    bool operator==(const Heard&) const = default;
  };
  using FamilyClaims = std::array<Heard, kMaxLinks>;  // by tree
  struct Start {
    Index floor;
    Index hole_end;
  };

  // The oldest head that a tree has named, and that neither this node nor head() has reached.
  struct Awaited {
    Index head;
    Time overdue_at;
  };

  void hear(Family family, Tree tree, HeadClaim claim, uint8_t firm_hearsay);
  void note_logged(Family spare, Tree tree, Index head);
  void revise(Family family, Tree tree, Heard claim);
  void choose_family();
  void find_end();
  Time set_dissent_aside(Index next, Time now);
  Time judge(Index next, Time now);
  // The hearsay with which the tree bears out where this node says that the stream ends.
  uint8_t witness(Family family, size_t tree, uint8_t Heard::*kind = &Heard::hearsay) const;
  uint8_t hearsay(Family family) const;
  uint8_t delay(Family family) const;
  Index head(Family family) const;
  // Enough trees say that the stream ends no later than this.
  Index ceiling(Family family) const;

  // What is asked at every step comes first, and is kept up to date by hear().
  Index head_;
  Index end_{UINT64_MAX};  // a node that has logged this entry has caught up
  Index logged_elsewhere_;
  Index highest_start_;
  Index highest_head_;  // that any tree has ever named
  std::array<TreeSet, kMaxFamilies> dissent_;
  Family best_ = kOwnFamily;
  uint8_t hearsay_ = kUnknown;  // of the best family
  uint8_t delay_ = 0;           // likewise
  bool caught_up_ = false;
  uint64_t hearsay_changes_ = 1;
  std::optional<Time> settled_at_;  // when the stragglers have had their time to speak
  std::optional<Time> behind_since_;

  size_t trees_;
  size_t majority_;
  size_t quorum_;  // of trees that leave the source no majority
  size_t fault_budget_;
  std::array<Index, kMaxFamilies> ceilings_;
  std::array<FamilyClaims, kMaxFamilies> heard_;
  std::array<std::array<Awaited, kMaxLinks>, kMaxFamilies> awaited_;
  std::array<std::array<Index, kMaxLinks>, kMaxFamilies> logged_;  // a spare tree's last word
  std::array<Start, kMaxLinks> starts_;                            // of the source's own trees
};

}  // namespace toruscast
