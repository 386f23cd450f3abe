// Fills the holes in one source's history, beside the live stream and without holding it up.
#pragma once

#include "base/prefetch.h"
#include "broadcast/context.h"
#include "fetch/chain_walk.h"
#include "fetch/fetcher.h"
#include "torus/trees.h"

namespace toruscast {

// The entry after a hole was decided by a majority, and it names the hash of the entry before it.
// So a hole is filled from its end backwards, and any one neighbour can supply it and none can
// forge it. All neighbours are asked at once, so a slow or lying one costs no time.
//
// The same class answers the neighbours' requests. A node that has not come that far, or has the
// same hole, passes a request up the asker's tree and the reply back, since it may be waiting for
// the asker itself.
class Backfill {
 public:
  Backfill(Context& context, Source source, const Routes& routes, bool at_source);

  void link_down(Port port);
  void receive(Port port, const BackfillRequest& request);
  void receive(Port port, const BackfillReply& reply);

  // Returns when to call it again. While it is busy, also call it at every step of the node.
  Time step(Time now);
  bool is_busy() const;
  // For an operator. False unless most neighbours lack the same entry, and have long done so.
  bool give_up_shared_hole();

  void prefetch() const { prefetch_elements(neighbours_); }

 private:
  struct Neighbour {
    std::optional<BackfillRequest> wants;  // its latest request, until that is answered
    std::optional<Index> forwarded;        // the last entry of its request that went up the tree
    Time may_forward_at;

    bool lacks_wanted = false;  // it has said that it no longer keeps wanted()
    // When it first asked for an entry of an open hole, since the anchor last moved.
    std::optional<Time> shares_hole_since;
    BackfillRequest own_request;  // the latest that it did not just pass on
  };

  // The entry that is needed next. Call it only while there is a walk.
  Index wanted() const { return walk_->wanted().index; }
  void choose_hole();
  void restore_own_entries();
  void move_anchor(const EntryPtr& anchor);
  Time ask(Port port, Time now);
  Time consider_giving_up(Time now);
  bool give_up();
  uint32_t lacking_radius(const Neighbour& neighbour) const;
  uint32_t own_lacking_radius() const;
  bool has_waited_in_vain(const Neighbour& neighbour, Duration patience) const;
  Time answer(Port port, Time now);
  bool is_in_open_hole(Index index) const;
  Time forward(Port port, Time now);
  EntryPtr find(Index index);
  EntryPtr find_undecided(Index index) const;

  Context& context_;
  const Source source_;
  const Routes& routes_;
  const bool at_source_;
  std::vector<Neighbour> neighbours_;  // by port

  // Goes down from the anchor, which is the lowest entry known above the hole that is being filled.
  std::optional<ChainWalk> walk_;
  Fetcher fetcher_;
  Index hole_from_;
  Lsn restored_at_;  // when fetched entries were last given to the store
  // Since when so many neighbours have lacked wanted() that the others are no majority.
  std::optional<Time> out_of_reach_since_;
};

}  // namespace toruscast
