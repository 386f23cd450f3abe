// How the records that wait for the disk are shared among the sources.
#pragma once

#include <map>

#include "base/ids.h"
#include "base/limits.h"

namespace toruscast {

// A source may have twice as many bytes waiting as the backlog has free. This is the dynamic
// threshold of shared-memory switches. A source that is alone gets two thirds of the backlog, and
// two that flood leave about a ninth to the others, in whatever order they write.
class BacklogShares {
 public:
  void add(Source source, size_t bytes) { waiting_[source].pending += bytes; }

  void begin_commit() {
    for (auto& [source, bytes] : waiting_) bytes = {.in_flight = bytes.pending};
  }
  void finish_commit() {
    for (auto& [source, bytes] : waiting_) bytes.in_flight = 0;
  }

  // `total_bytes` is all that waits, including padding and the records that open a segment.
  bool is_used_up(Source source, size_t total_bytes) const {
    const auto found = waiting_.find(source);
    const size_t own =
        found == waiting_.end() ? 0 : found->second.pending + found->second.in_flight;
    return total_bytes + own / 2 >= kLogBacklogBytes;
  }

 private:
  struct Waiting {
    size_t pending = 0;
    size_t in_flight = 0;
  };
  std::map<Source, Waiting> waiting_;
};

}  // namespace toruscast
