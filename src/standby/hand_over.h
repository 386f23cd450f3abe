// Lets a deposed controller's last writes arrive before the new owner copies the keys.
//
// On a topic that needs approvals, a write that is decided after the copy would outrank the new
// owner's value, and so take it out of force. So a controller that sees a higher claim marks the
// end of its writes, and the takeover waits for that mark. The mark is the deletion of a reserved
// key, which takes no row and which no reader is shown. See journal/handing-over.md.
#pragma once

#include "standby/owners.h"

namespace toruscast::standby {

// The key whose deletion says that its controller writes no more under that claim.
std::string hand_over_key(const Term& claim);

// One controller's view of one topic. Its methods are for a topic that has no owner just now.
class HandOver {
 public:
  // All of these must outlive it.
  HandOver(const Settings& settings, const state::Keeper& keeper, const Owners& owners,
           std::string topic)
      : settings_(settings), keeper_(keeper), owners_(owners), topic_(std::move(topic)) {}

  // The claim under which that member may still have writes under way, if it has not marked their
  // end.
  std::optional<Term> unfinished_claim(const Ownership& ownership, Source member) const;
  // Fails while the member with the highest claim should wait for another's mark. That member may
  // be dead or compromised, so the wait is limited.
  Result<> await_others(const Ownership& ownership, Time now);

 private:
  struct Wait {
    Term claim;
    Time began_at;
    Index reached;  // in that member's stream
    Time reached_at;
  };

  const Settings& settings_;
  const state::Keeper& keeper_;
  const Owners& owners_;
  const std::string topic_;
  Term waiting_claim_;
  std::map<Source, Wait> waits_;
};

}  // namespace toruscast::standby
