// Keeps the limit on age from trimming what a slow reader is still working towards. No wait of the
// publishers could do that, since none stops the clock. See docs/design/back-pressure.md.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "replica/large_values.h"

namespace toruscast {

// A reader is a neighbour that takes entries or large values, or this node as it fetches values.
// What a reader lacks expires only once that reader has stood still, or been away, for the whole
// limit on age. The limits on bytes and entries are not affected.
class RetentionHolds {
 public:
  // The first thing of one source that a reader lacks.
  struct Need {
    Source source;
    Index index;
    uint64_t progress = 0;  // It changes whenever the reader advances.
    double age = 0;         // in any unit; 0 if the reader lacks nothing
  };

  // `large_values` may be null.
  struct Parts {
    const Settings& settings;
    const Node& node;
    const Log& log;
    LargeValues* large_values;
  };

  RetentionHolds(size_t links, Duration retain_age) : retain_age_(retain_age), holds_(links + 2) {}

  // Call in every step. It asks for none of its own.
  void step(const Parts& parts, Time now);
  // A source that is left out keeps its last hold, until that lapses.
  void update(size_t reader, std::span<const Need> needs, Time now);
  // As of the last update. It is past every entry if nothing of the source is held.
  Index first_held(Source source) const;

 private:
  struct Hold {
    Need need;
    Time renewed_at;
  };

  void follow_large_values(const Parts& parts, Time now);

  Duration retain_age_;
  // By reader: each port's entries, then the values of all neighbours, then this node's own.
  std::vector<std::map<Source, Hold>> holds_;
  std::optional<Time> started_at_;
  Time updated_at_ = Time::min();
};

}  // namespace toruscast
