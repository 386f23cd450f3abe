// The times of a rollout.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace toruscast::rollout {

// The daemon lists keys only while it has all that had settled this long ago.
constexpr Duration kMaxListingAge = 1250ms;

constexpr Duration kSlowestRenewal = 2s;
constexpr Duration renewal_interval(Duration timeout) {
  return std::clamp<Duration>(timeout / 5, 1s, kSlowestRenewal);
}

// A lease runs from the record before, and a node dates that up to 2.25 s too early. The margin
// makes up for both, so a node holds on for about the timeout after it has last heard.
constexpr Duration lease_for(Duration timeout) { return timeout + 5s; }
constexpr Duration kLongestLease = 365 * 24h;

// A rollout that has missed two renewals is taken for dead. If it is only slow, it is refused when
// it goes on.
constexpr Duration kDeadAfter = 2 * kSlowestRenewal + 1s;

// A node that is silent or without an `apply` for this long is left out of the trial. One that is
// only busy or behind gets the second time, if the timeout allows.
constexpr Duration kAbsentAfter = 3s;
constexpr Duration kUnfitAfter = 10s;
// One question about results. It is long enough for every route past two liars, and short enough
// for a Ctrl-C.
constexpr Duration kQuestionTime = 2s;
constexpr Duration kAskAgainAfter = 100ms;
constexpr Duration kCheckEvery = 5s;  // while a stage soaks
// For a node that was cut off to restore the old value, and for its links to come up again.
constexpr Duration kReturnTime = 10s;

// A new `apply` that finds a trial in force gives its node this long to name the key's value, which
// may be newer than the saved one.
constexpr Duration kRestartGrace = 3s;
// Going back waits this long for another run to end. That one may hang because the node is cut off.
constexpr Duration kRevertPatience = 3s;
// A node goes back this long before the earlier value expires, since it may not be handed over
// later.
constexpr Duration kExpiryMargin = kRevertPatience + 2s;
constexpr Duration kFirstRevertRetry = 1s;
constexpr Duration kSlowestRevertRetry = 60s;

}  // namespace toruscast::rollout
