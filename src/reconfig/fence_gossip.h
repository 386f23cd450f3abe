#pragma once

#include "base/rate_limit.h"
#include "broadcast/settings.h"
#include "ports/links.h"
#include "reconfig/fence_ballot.h"

namespace toruscast::reconfig {

// Floods the newest ballot of each of a few authors: a FenceBallot of each sentinel, or a
// StopStatement of each neighbour of a revoked controller. Every node does that for as long as its
// version of the manifest awaits a fence.
//
// A neighbour drops a ballot if it lacks that version yet, or has had too many. Nothing is
// acknowledged: all ballots are simply sent again once a second.
template <class Ballot>
class BallotGossip {
 public:
  using SignedFrame = typename Ballot::SignedFrame;
  using Author = decltype(SignedFrame::author);
  using Keys = std::vector<std::shared_ptr<const Verifier>>;

  // The first two must outlive it. `keys` are by author.
  BallotGossip(const Settings& settings, Links& links, std::vector<Keys> keys);

  // False if no healthy neighbour would have sent the frame.
  bool receive(Port port, const SignedFrame& frame, Time now);
  // Signs this node's own ballot, and spreads it.
  void publish(Author self, const Ballot& ballot);
  // Returns when to call it again.
  Time step(PortSet links_up, Time now);

  // Its serial is 0 if that author has not been heard. Only the outer signature has been checked.
  const Ballot& ballot_of(Author author) const { return slots_[author].ballot; }

 private:
  struct Slot {
    Keys keys;
    Ballot ballot;
    Bytes frame;
    PortSet unsent;
    // These keep an author that signs without end from costing more than its own share.
    std::array<RateLimit, kMaxLinks> checks;  // by the port that a ballot came in on
    RateLimit relays;
    bool is_relayed = true;
  };

  Bytes signed_text(Author author, ByteSpan ballot) const;
  void keep(const SignedFrame& frame, Ballot ballot);

  const Settings& settings_;
  Links& links_;
  std::vector<Slot> slots_;  // by author
  Time repeat_at_;
};

class FenceGossip : public BallotGossip<FenceBallot> {
 public:
  FenceGossip(const Settings& settings, Links& links);
};

}  // namespace toruscast::reconfig
