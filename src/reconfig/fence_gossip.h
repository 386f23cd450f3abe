#pragma once

#include "base/rate_limit.h"
#include "broadcast/settings.h"
#include "ports/links.h"
#include "reconfig/fence_ballot.h"

namespace toruscast::reconfig {

// Floods each sentinel's newest fence ballot. Every node has one of these for as long as its
// version of the manifest awaits a fence.
//
// A neighbour drops a ballot if it lacks that version yet, or has had too many. Nothing is
// acknowledged: all ballots are simply sent again once a second.
class FenceGossip {
 public:
  // Both must outlive it.
  FenceGossip(const Settings& settings, Links& links);

  // False if no healthy neighbour would have sent the frame.
  bool receive(Port port, const SignedFenceBallot& frame, Time now);
  // Signs this sentinel's own ballot, and spreads it.
  void publish(quorum::SentinelId self, const FenceBallot& ballot);
  // Returns when to call it again.
  Time step(PortSet links_up, Time now);

  // Its serial is 0 if that sentinel has not been heard. Only the outer signature has been checked.
  const FenceBallot& ballot_of(quorum::SentinelId sentinel) const {
    return slots_[sentinel].ballot;
  }

 private:
  struct Slot {
    FenceBallot ballot;
    Bytes frame;
    PortSet unsent;
    // These keep a sentinel that signs without end from costing more than its own share.
    std::array<RateLimit, kMaxLinks> checks;  // by the port that a ballot came in on
    RateLimit relays;
    bool is_relayed = true;
  };

  Bytes signed_text(quorum::SentinelId sentinel, ByteSpan ballot) const;
  void keep(const SignedFenceBallot& frame, FenceBallot ballot);

  const Settings& settings_;
  Links& links_;
  std::vector<Slot> slots_;  // by sentinel
  Time repeat_at_;
};

}  // namespace toruscast::reconfig
