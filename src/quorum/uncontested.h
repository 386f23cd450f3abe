// Orders the entries of one stream against those of a few others. See docs/guide/standby.md.
#pragma once

#include "quorum/stream_tracker.h"

namespace toruscast::quorum {

// An entry is uncontested at a node once a quorum of statements each hold it, and name nothing in
// the rival streams that the node's log lacks.
//
// Two quorums share an honest sentinel, which has logged one of two entries first. So if one node
// finds an entry uncontested, and another node finds an entry of a rival uncontested, then at least
// one of them has both. It would not do to know only that both entries are settled.
//
// QuorumService::advance() moves it on. Only those who ask pay for it.
struct Uncontested {
  Source source;
  std::vector<Source> rivals;
  StreamTracker::Mark last;  // It never falls.
  // The same by a true quorum. The sentinels that a forced one leaves out can go on without it.
  StreamTracker::Mark unforced{};

  // The rest is for the QuorumService alone.
  struct Vote {
    StreamTracker::Mark held;
    Time as_of = Time::min();  // until when the statement is known to have stood
  };
  struct Sentinel {
    Vote counted;
    // On a node that lags, the newest statement is always ahead of the log. So an earlier one
    // waits here, with its positions in the rival streams.
    Vote waiting;
    std::vector<Position> positions;
  };
  std::array<Sentinel, kMaxSentinels> sentinels{};
  Time forced_at = Time::min();  // The votes from then may be of sentinels that are in doubt.
};

}  // namespace toruscast::quorum
