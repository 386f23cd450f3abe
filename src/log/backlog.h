// How the records that wait for the disk are shared among the sources.
#pragma once

#include <utility>

#include "base/limits.h"
#include "base/source_map.h"

namespace toruscast {

// A source may have twice as many bytes waiting as the backlog has free. This is the dynamic
// threshold of shared-memory switches. A source that is alone gets two thirds of the backlog, and
// two that flood leave about a ninth to the others, in whatever order they write.
class BacklogShares {
 public:
  // Notes that the next commit has news of `source`, which adds this many bytes to it.
  void add(Source source, size_t bytes) {
    Waiting& waiting = waiting_[source];
    if (!std::exchange(waiting.is_pending, true)) pending_.push_back(source);
    waiting.pending += bytes;
  }

  // Returns the sources of which this commit has news.
  const std::vector<Source>& begin_commit() {
    pending_.swap(in_flight_);
    for (const Source source : in_flight_) {
      Waiting& waiting = waiting_[source];
      waiting = {.in_flight = waiting.pending};
    }
    return in_flight_;
  }
  void finish_commit() {
    for (const Source source : in_flight_) waiting_[source].in_flight = 0;
    in_flight_.clear();
  }

  // `total_bytes` is all that waits, including padding and the records that open a segment.
  bool is_used_up(Source source, size_t total_bytes) const {
    if (total_bytes + total_bytes / 2 < kLogBacklogBytes)
      return false;  // even if it is all its own
    const Waiting* waiting = waiting_.find(source);
    const size_t own = waiting ? waiting->pending + waiting->in_flight : 0;
    // planted: one-disk-backlog-for-all-sources
    return total_bytes + own / 2 >= kLogBacklogBytes;
  }

  void prefetch(Source source) const { waiting_.prefetch(source); }
  void add_to(WorkingSet& set) const { waiting_.add_to(set); }

 private:
  struct Waiting {
    size_t pending = 0;
    size_t in_flight = 0;
    bool is_pending = false;
  };
  SourceMap<Waiting> waiting_;
  std::vector<Source> pending_;
  std::vector<Source> in_flight_;
};

}  // namespace toruscast
