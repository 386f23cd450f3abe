// Supplies one source's entries to the neighbours that are on the bulk path. See
// docs/design/flow-control.md.
#pragma once

#include "broadcast/relay.h"

namespace toruscast {

// It keeps a cursor into the log for each neighbour that has asked, and sends the decided entries
// as they are stored, in order, for as long as that neighbour's credit lasts.
class BulkSender {
 public:
  BulkSender(Context& context, Source source) : context_(context), source_(source) {}

  void receive(Port port, const BulkRequest& request);
  void link_down(Port port) { followers_[port.value] = {}; }

  // As in Flow. `next` is this node's first undecided entry, and `child_next` is the neighbour's.
  bool has_next(Port port, Index next) const {
    const Follower& follower = followers_[port.value];
    return follower.cursor < next && (follower.offset > 0 || follower.needed < follower.credit);
  }
  Sending send_next(Port port, Index next, Index child_next);

 private:
  struct Follower {
    uint32_t session = 0;
    uint32_t offset = 0;  // So much of the entry at the cursor has been sent.
    Index cursor;
    // These three count from the start of the session, by bulk_cost().
    uint64_t credit = 0;
    uint64_t spent = 0;
    uint64_t needed = 0;  // The entry at the cursor is known not to fit into this much credit.
  };

  Context& context_;
  const Source source_;
  std::array<Follower, kMaxLinks> followers_;  // by port
};

}  // namespace toruscast
