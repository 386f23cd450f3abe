// Supplies one source's entries to the neighbours that are on the bulk path. See
// docs/design/flow-control.md.
#pragma once

#include "broadcast/entry_run.h"
#include "broadcast/tree_family.h"

namespace toruscast {

// It keeps a cursor for each neighbour that has asked, and sends the entries as they are stored, in
// order, for as long as that neighbour's credit lasts. Past the log it passes on what this node has
// itself been supplied with, so the bytes do not wait for a majority at each hop.
class BulkSender {
 public:
  BulkSender(Context& context, Source source, const TreeFamily& own, const EntryRun& run)
      : context_(context), source_(source), own_(own), run_(run) {}

  void receive(Port port, const BulkRequest& request);
  void link_down(Port port) { followers_[port.value] = {}; }
  bool supplies(Port port) const { return followers_[port.value].credit > 0; }

  // Tells the store which decided entries it has yet to send.
  void reserve_cache();

  // As in Flow.
  bool has_next(Port port) const {
    const Follower& follower = followers_[port.value];
    return (follower.offset > 0 || follower.needed < follower.credit) &&
           follower.cursor < end_for(follower);
  }
  Sending send_next(Port port);

 private:
  struct Follower {
    uint32_t session = 0;
    uint32_t offset = 0;  // So much of the entry at the cursor has been sent.
    Index cursor;
    bool decided_only = false;
    // These three count from the start of the session, by bulk_cost().
    uint64_t credit = 0;
    uint64_t spent = 0;
    uint64_t needed = 0;  // The entry at the cursor is known not to fit into this much credit.
  };

  Index end_for(const Follower& follower) const;
  EntryPtr undecided(Index index) const;

  Context& context_;
  const Source source_;
  const TreeFamily& own_;
  const EntryRun& run_;
  std::array<Follower, kMaxLinks> followers_;  // by port
  std::optional<Index> reserved_from_;
};

}  // namespace toruscast
