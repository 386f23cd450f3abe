// The rates and waits of the quorum. journal/quorum.md has the measurements behind them.
#pragma once

#include "broadcast/quorum.h"

namespace toruscast::quorum {

// A statement carries the anchor of a hash chain with this many heartbeats. An idle sentinel
// therefore costs every node one signature check a minute.
constexpr uint8_t kHeartbeatsPerStatement = 60;

// Changes of state that come no faster than this are stated to all nodes at once, which costs each
// a signature check for each sentinel. A denser stream is stated promptly only to the nodes that
// ask for interim statements. See journal/statements-on-demand.md.
constexpr int kLoneChangesPerS = 3;
constexpr int kLoneChangeBurst = 6;
// A node goes on asking for this long after a reader has last waited, since more are likely to.
constexpr Duration kInterimLease = 500ms;
// How often a sentinel speaks for entries that a node waits for, whether to all nodes or to some.
constexpr int kStatementsPerS = 50;
constexpr int kStatementBurst = 24;
// A statement that covers so many such entries counts as several. A steady load of them then costs
// a third as much.
constexpr size_t kPipelinedEntries = 2;
constexpr int kPipelinedCost = 3;
constexpr Duration kPipelinedInterval = Duration(1s) * kPipelinedCost / kStatementsPerS;
// Where a round trip across the torus takes longer than that, it sets the pace of interim
// statements instead, up to this much. So a cluster that is late makes fewer.
constexpr Duration kLongestInterimSpacing = 250ms;
// A statement may name this many streams more than this node's config has. The bound is on memory.
constexpr size_t kMaxUnknownSources = 256;
// What a node passes on of one sentinel on one link. It is a little more than an honest sentinel
// sends, so that only a lying one is held back.
constexpr int kForwardedPerS = 60;
constexpr int kForwardedBurst = 32;
// What it passes on to a neighbour that takes that sentinel's statements sparingly. The first may
// be one that the neighbour has had from elsewhere.
constexpr int kSparingPerS = 1;
constexpr int kSparingBurst = 2;
// It does so too while the neighbour has not read what was sent this long ago. Statements take no
// heed of a link's credit, and would otherwise leave none for entries.
constexpr Duration kCloggedAfter = 200ms;
// A node lags if it lacks an entry that a quorum held this long ago. Prompt statements would only
// take the room and the time that it needs for entries.
constexpr Duration kLaggingAfter = 500ms;
// A node that lacks the cores to keep up cannot be fresh, and statements may take a third of its
// time. From this lag on it takes none for kRestFor, and then listens for kListenFor.
constexpr Duration kRestFromLag = 1500ms;
constexpr Duration kRestFor = 8s;
constexpr Duration kListenFor = 1s;
// Bad signatures that are checked for each link and sentinel. An honest neighbour sends them only
// while its config has a key that this node's lacks.
constexpr int kBadSignaturesPerS = 1;
constexpr int kBadSignatureBurst = 4;

// A node takes a sentinel's news from one neighbour, until the newest is this old. It then asks
// them all, and keeps the first that answers.
constexpr Duration kOverdueAfter = kHeartbeatInterval + 400ms;
// It also asks them all while an entry that somebody waits for has been unsettled for this long,
// besides the time that the statements need.
constexpr Duration kSettleTimeout = 60ms;
// A controller takes acks for no more than this many of its newest entries, which bounds its
// memory.
constexpr size_t kMaxAckedEntries = 1024;
// No challenge is sent towards a sentinel that has been silent for this long.
constexpr Duration kSilentAfter = 3 * kHeartbeatInterval;

// Two monotonic clocks are assumed to differ in rate by less than one part in this many.
constexpr int kDriftDivisor = 2000;
// A statement helps to settle entries for no longer than kFreshFor after it last stood. A sentinel
// that has lost its disk therefore answers for all that settles within this time after the loss.
constexpr Duration kWordOutlastsDisk = kFreshFor + kFreshFor / kDriftDivisor;
// A node reads each sentinel's clock at least this often. The allowance for drift has then made its
// dates 120 ms too early.
constexpr Duration kRedateInterval = 4min;
// A clock that has stood still or jumped makes news seem late, just as a queue does, and only a
// challenge tells them apart. This is the ration of such challenges that find nothing to correct.
constexpr Duration kFruitlessChallengeInterval = 30s;
constexpr int kFruitlessChallengeBurst = 3;

// Challenges that a node sends towards one sentinel. Those that come faster are hashed together.
// When all nodes start together, a challenge waits at each hop, and that makes its date loose. So
// the burst is long enough for such a start, and is spread out so that it lasts.
constexpr int kChallengesPerS = 20;
constexpr int kChallengeBurst = 40;
constexpr int kChallengesPerSInBurst = 125;
constexpr size_t kMaxOpenChallenges = 12;
// A challenge that stays unanswered for this long goes to all neighbours, and the wait doubles.
constexpr Duration kChallengeTimeout = 100ms;
constexpr Duration kChallengeTimeoutPerHop = Duration(1s) / kChallengesPerS + 10ms;
constexpr int kMaxTimeoutDoublings = 5;
// It halves again only if it then still allows for this many of the last round trip.
constexpr int kRoundTripsPerTimeout = 3;

// A sentinel counts as behind if it lacks what many others had between one and two of these ago.
constexpr Duration kBehindAfter = 5s;
// A stream has stopped settling once it has made no progress in so many of those.
constexpr int kReviewsUntilStopped = 2;

}  // namespace toruscast::quorum
