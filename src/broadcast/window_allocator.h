// How the memory for undecided copies is shared among the sources.
#pragma once

#include <optional>
#include <vector>

#include "base/time.h"

namespace toruscast {

// A source can send one lane's worth in each loop, so a busy source needs wider lanes than a quiet
// one. Each has a least share for good, and the rest goes to those that get through theirs fastest.
//
// A source that its lanes hold back looks slow, and so does one that a fault has stalled. Both have
// lanes that are crowded with undecided copies, so the time for which that is so counts for little.
class WindowAllocator {
 public:
  // The shares never add up to more than `total_bytes`.
  WindowAllocator(size_t sources, size_t least_bytes, size_t total_bytes, Time now);

  size_t bytes(size_t source) const { return shares_[source].bytes; }

  struct Usage {
    uint64_t decided_bytes = 0;  // of shards, in all
    bool is_crowded = false;
  };
  // The source's share may grow. A loop may take as long as a round trip `across` the torus.
  // Returns the sources whose shares shrank to make room.
  std::vector<size_t> note(size_t source, Usage usage, Duration across, Time now);

 private:
  // A lap is the time that a source takes to get through one lane.
  struct Share {
    size_t bytes;
    uint64_t lap_began_bytes = 0;
    Time noted_at;
    Duration lap_when_noted{};
    bool is_crowded = false;
    Duration last_lap = Duration::max();

    Duration present_lap(Time now) const;
  };

  std::optional<size_t> find_giver(Duration taker_lap, size_t taker_bytes, Time now) const;

  std::vector<Share> shares_;
  size_t least_bytes_;
  size_t spare_bytes_;
};

}  // namespace toruscast
