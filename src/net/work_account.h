// How much of this node's time one neighbour may take by what it sends. See
// docs/design/work-budgets.md.
#pragma once

#include "base/bytes.h"
#include "base/rate_limit.h"

namespace toruscast {

// Work is priced from the bytes, and not measured. So the wait for a core is never blamed on a
// neighbour, and a slower machine gives up more of its time but throttles nobody sooner. A price is
// roughly what the dearest form of the thing takes on a recent server.
Duration price_of_read(size_t bytes, size_t records);
// Any bytes at all are safe.
Duration price_of_frame(ByteSpan frame);

// A token bucket of work, which outlasts the neighbour's connections. A link whose account is
// overdrawn is not read, so TCP holds the neighbour back and nothing is lost.
class WorkAccount {
 public:
  // The most that one link's frames may cost in a turn. It covers all that an honest neighbour can
  // queue in one turn of its own.
  static constexpr Duration kTurnShare = 600us;
  // Beyond what decided entries earn, a neighbour gets one part in this many of the time.
  static constexpr int kPartsOfTime = 10;
  // It covers a recovering controller's tail, and the bursts that a liar can have an honest
  // neighbour pass on.
  static constexpr Duration kBurst = 50ms;

  // May run into debt.
  void spend(Duration work, Time now);
  // Pays for all that an honest neighbour may have sent on behalf of one decided entry. So the
  // account grows with the real traffic, in a storm and while this node catches up.
  void earn_for_entry(size_t entry_bytes);
  // The account is overdrawn until then.
  Time paid_at() const { return limit_.available_at(); }
  // How often it has run into debt.
  uint64_t overdrafts() const { return overdrafts_; }

 private:
  RateLimit limit_{kPartsOfTime * 1ns, kBurst / 1ns};
  uint64_t overdrafts_ = 0;
};

}  // namespace toruscast
