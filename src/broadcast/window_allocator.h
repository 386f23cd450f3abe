// How the memory for undecided copies is shared among the sources.
#pragma once

#include <optional>
#include <vector>

#include "base/time.h"

namespace toruscast {

// A source can send one lane's worth in each round trip, so a busy source needs wider lanes than a
// quiet one. Each has a least share for good, and the rest goes to those that get through theirs
// fastest. Only decided entries count, so a liar has no say.
class WindowAllocator {
 public:
  // The shares never add up to more than `total_bytes`.
  WindowAllocator(size_t sources, size_t least_bytes, size_t total_bytes, Time now);

  size_t bytes(size_t source) const { return shares_[source].bytes; }

  // `source` has now decided this many bytes of shards in all. Its share may grow. Returns the
  // source whose share shrank to make room, if one did.
  std::optional<size_t> note(size_t source, uint64_t decided_bytes, Time now);

 private:
  struct Share {
    size_t bytes;
    uint64_t lap_began_bytes = 0;
    Time lap_began;
    Duration last_lap = Duration::max();  // the time that it took to get through one lane
  };

  std::optional<size_t> slowest(Duration slower_than, Time now) const;

  std::vector<Share> shares_;
  size_t least_bytes_;
  size_t spare_bytes_;
};

}  // namespace toruscast
