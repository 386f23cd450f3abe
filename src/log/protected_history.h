// Which entries no other source's flood may push out of the log. See docs/guide/rate-limits.md.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace toruscast {

// It knows only of what has been logged since the start, and reads no index.
class ProtectedHistory {
 public:
  // It outlasts a reboot. A log that lasts longer than this rewrites nothing for it.
  static constexpr std::chrono::minutes kTime{10};

  void note_entry(Source source, Index index, size_t bytes);
  // Call whenever a segment begins.
  void mark(WallTime now);
  // The source's first entry of the last kTime, or a later one, that no more than `share_bytes`
  // have followed. It may be up to an eighth older.
  std::optional<Index> first(Source source, uint64_t share_bytes) const;

 private:
  struct Point {
    Index next;
    uint64_t bytes = 0;  // before that entry
  };
  struct Track {
    Point end;
    std::deque<std::pair<WallTime, Point>> marks;  // each is older than the entries after it
  };

  std::map<Source, Track> tracks_;
  WallTime now_;
};

}  // namespace toruscast
