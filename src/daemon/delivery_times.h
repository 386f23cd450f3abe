#pragma once

#include <deque>

#include "base/source_map.h"
#include "base/time.h"

namespace toruscast {

// When recent messages reached the disk: one mark for each source that a commit moved on.
class DeliveryTimes {
 public:
  static constexpr size_t kBytesPerMark = 18;

  // `source` is now delivered up to `seq`. The first call for a source only says where it began.
  void note(Source source, Seq seq, WallTime now);
  // 0 if that was before this process began, or too long ago.
  uint64_t unix_ns(Source source, Seq seq) const;
  void prefetch(Source source) const { sources_.prefetch(source); }

 private:
  struct Mark {
    Seq last_seq;
    uint64_t unix_ns;
  };
  static_assert(sizeof(Mark) + sizeof(uint16_t) == kBytesPerMark);
  struct History {
    Seq forgotten;  // up to and with this
    std::deque<Mark> marks;
    uint16_t number = 0;
  };

  SourceMap<History> sources_;
  std::vector<History*> numbered_;
  std::deque<uint16_t> oldest_first_;  // for each mark, the number of its history
};

}  // namespace toruscast
