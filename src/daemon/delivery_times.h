#pragma once

#include <deque>

#include "base/source_map.h"
#include "base/time.h"

namespace toruscast {

// When recent messages reached the disk: one mark for each source that a commit moved on.
class DeliveryTimes {
 public:
  // `source` is now delivered up to `seq`. The first call for a source only says where it began.
  void note(Source source, Seq seq, WallTime now);
  // 0 if that was before this process began, or too long ago.
  uint64_t unix_ns(Source source, Seq seq) const;

 private:
  struct Mark {
    Seq last_seq;
    uint64_t unix_ns;
  };
  struct History {
    Seq forgotten;  // up to and with this
    std::deque<Mark> marks;
  };

  SourceMap<History> sources_;
  std::deque<History*> oldest_first_;  // one for each mark
};

}  // namespace toruscast
