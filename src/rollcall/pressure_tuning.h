// The constants of back-pressure, with their reasons. See docs/design/back-pressure.md.
#pragma once

#include <limits>

#include "base/bytes.h"
#include "base/time.h"

namespace toruscast::rollcall {

constexpr double kNoLimit = std::numeric_limits<double>::infinity();

// --- Windows ---

// Other streams' bytes count for only this much, so together they may use seven eighths of what the
// logs are sure to keep. The busiest controller is thus the first to wait.
constexpr double kWeightOfOthers = 4.0 / 7;
// A log that trims has about six eighths of its limit, and the window is half of five eighths.
constexpr double kWindowsInRetention = 2.4;
// A node that has not reported may have used its window already, and gets only this part of one.
constexpr double kPartBeforeReport = 1.0 / 8;
// A node may lack as much as it takes in this part of the time for which the logs keep an entry.
constexpr double kPartOfRetainAge = 1.0 / 4;
// However much the logs keep, no more than a minority of the nodes may lack more than this.
constexpr double kMostLeadBytes = 1024 * MiB;
// Besides the fault budget, one node in this many may be slow before the whole cluster counts as
// such. Otherwise one starved machine would give a liar a hold.
constexpr size_t kSlowMinority = 16;

// --- The guaranteed rate ---

// It may overdraw a node's window by this part.
constexpr double kOverdraft = 1.0 / 8;
// Past that, the controllers' guarantees add up to this part of the slow nodes' pace at most. Those
// of the large values may take as much again, and the nodes still gain.
constexpr double kGuaranteedPartOfPace = 1.0 / 3;

// --- Overload ---

// A node lags once it lacks more than it takes in this time, or than this part of the window.
constexpr float kLaggingS = 1;
constexpr float kLaggingPartOfWindow = 1.0f / 8;
// The cluster is full once more than one node in this many lags.
constexpr size_t kLaggingMinority = 3;
// It is also once more than a minority lack this part of the window. While the floor is in force,
// it is enough that they lag, so that a rise costs the slowest only seconds on logs of any length.
constexpr float kFullPartOfWindow = 1.0f / 4;
// Each rise of the floor costs the slowest nodes ground, so this part of their windows stays free.
constexpr double kSlackInOverload = 1.0 / 2;

// --- Giving a node up ---

// A node that was keeping up, and falls silent, is taken to be off after this long.
constexpr float kSilentPatienceS = 3;
// A node that answers may stand still for this long, as during a slow commit. So may one that was
// lagging be off.
constexpr float kPatienceS = 10;
// A lagging node whose links are up is alive, but its reports may take this long to get through.
constexpr float kConnectedPatienceS = 60;
// Below level 4, a node that has not reported this long after the first call is taken to be off.
constexpr float kFirstReportWaitS = 1;
// A longer round, or gap between two, shows that the controller itself was paused or quiet.
constexpr Duration kLongestCountedTime = 4s;
// No node fetches more of a source's large values at a time.
constexpr uint64_t kMostFetchedBytes = 2304 * MiB;
// A node says that it has used this much of the retention only if it was not waited for.
constexpr double kLeftBehindFrom = 0.8;

// --- Nodes that return ---

// No slow node is left lacking more than this part of what the controller's log still has of its
// stream. From the second part on it is at the very edge.
constexpr float kSafePartOfRetention = 0.625;
constexpr float kEdgeOfRetention = 0.875;
// A minority that returns past retention has its gaps already, and takes a while to get going. For
// this long it may show that it gains on the load.
constexpr float kGraceS = 45;

// --- Calling the roll ---

// A controller that exceeds its guaranteed rate calls this often. Each call costs every node twelve
// frames.
constexpr Duration kCallGap = 4s;
// Above the declared rate, and while a message waits, it calls at least this often.
constexpr Duration kShortCallGap = 400ms;
// Older reports are of no use.
constexpr size_t kRoundsKept = 128;
// Up to one node in this many may fall silent together without that being a sign of slow rounds.
constexpr size_t kSilentMinority = 3;
// The status goes on saying "held back" for this long, so that it does not flicker.
constexpr Duration kHeldBackLingers = 1s;

}  // namespace toruscast::rollcall
