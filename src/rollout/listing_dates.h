// Dates a controller's messages on a node, by that node's own monotonic clock alone.
#pragma once

#include <deque>

#include "base/ids.h"
#include "rollout/tuning.h"

namespace toruscast::rollout {

// When a message arrives says nothing of its age, since the node may have been away. But if a fresh
// listing of its topic lacked it, it had not settled by then.
class ListingDates {
 public:
  // A listing that was asked for at that time had no seq above `newest`.
  void note(Seq newest, Time asked_at) {
    if (!listings_.empty() && listings_.back().newest == newest) {
      listings_.back().asked_at = asked_at;
    } else if (listings_.empty() || asked_at >= listings_.back().asked_at + kSpacing) {
      listings_.push_back({newest, asked_at});
      if (listings_.size() > kMaxListings) listings_.pop_front();
    }
  }

  // The earliest time at which the message may have settled. Time::min() if it may be of any age.
  Time settled_after(Seq seq) const {
    const auto last = std::find_if(listings_.rbegin(), listings_.rend(),
                                   [seq](const Listing& each) { return each.newest < seq; });
    return last == listings_.rend() ? Time::min() : last->asked_at - kMaxListingAge;
  }

 private:
  // However busy the topic, they reach back for over three minutes.
  static constexpr Duration kSpacing = 200ms;
  static constexpr size_t kMaxListings = 1024;

  struct Listing {
    Seq newest;
    Time asked_at;
  };
  std::deque<Listing> listings_;
};

}  // namespace toruscast::rollout
