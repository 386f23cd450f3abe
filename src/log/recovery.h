// Works out what a log's directory holds. It changes nothing.
#pragma once

#include <set>

#include "log/log.h"
#include "log/retention.h"
#include "log/segment.h"
#include "log/stream.h"

namespace toruscast {

constexpr size_t kMaxFindings = 32;

struct Recovered {
  Listing listing;
  Segments segments;
  SegmentNumber last_number;  // the highest that a segment is known to have had
  RetentionClock clock;
  // These three are as the newest header has them.
  SegmentNumber scan_from;
  NodeId writer;
  uint64_t epoch = 0;
  // The header of the last segment, if more groups may be added to that.
  std::optional<SegmentHeader> resumable;
  Streams streams;
  FirstWritten first_written;
  std::vector<std::string> findings;
  bool damaged = false;
  bool is_foreign = false;  // it was written by another node, or in another epoch

  // Whether a pledge, a staged entry or the newest entry of this source may have been lost.
  bool in_doubt(Source source) const { return all_in_doubt || lost_newest.contains(source); }
  bool all_in_doubt = false;
  std::set<Source> lost_newest;
  std::set<Source> continued;  // The streams whose next entry was found after the last loss.
};

// It scans the end of the log, and takes the older segments from their summaries. Without options
// it scans all of it, and accepts the log of any cluster and node. It scans the `suspects` in any
// case.
Result<Recovered> recover(Disk& disk, const LogOptions* options, WallTime now,
                          std::set<SegmentNumber> suspects = {});

}  // namespace toruscast
