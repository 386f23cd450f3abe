// How the memory for undecided copies is shared among the sources.
#pragma once

#include <cstddef>
#include <vector>

namespace toruscast {

// A source can send one lane's worth in each loop, so a busy source needs wider lanes than a quiet
// one. Each has a least share for good. The rest is divided by how much more than that each has
// lately decided. "Lately" is measured in decided bytes, so it fits quick hops and slow ones alike.
class WindowAllocator {
 public:
  // The shares never add up to more than `total_bytes`.
  WindowAllocator(size_t sources, size_t least_bytes, size_t total_bytes);

  // Makes room for more sources. A busy one keeps as much of its share as still fits.
  void grow(size_t sources, size_t least_bytes);

  size_t bytes(size_t source) const { return shares_[source].bytes; }
  // The source has decided this much more, as one lane counts it. True if any share has changed.
  bool note(size_t source, size_t decided_bytes);

 private:
  struct Share {
    size_t bytes;
    double recent_bytes = 0;  // fades by a factor of e while all sources decide `total_bytes_`
  };

  std::vector<Share> shares_;
  size_t least_bytes_;
  const size_t total_bytes_;
  size_t pool_bytes_;  // beyond the least shares
  size_t free_bytes_ = pool_bytes_;
  size_t decided_bytes_ = 0;   // since the last division
  bool one_is_short_ = false;  // a source got far less than its due at the last division
};

}  // namespace toruscast
