// Remembers where rows lie in a table's trees, since to walk those takes a cache miss at each
// level.
#pragma once

#include <bit>
#include <cstring>
#include <vector>

#include "state/value.h"

namespace toruscast::state {

// A direct-mapped cache from a slot to `Iterators`. It may forget any of them, and a copy of it is
// empty, because they would point into the original table.
template <class Iterators>
class IteratorCache {
 public:
  IteratorCache() = default;
  IteratorCache(const IteratorCache& /*other*/) {}
  IteratorCache& operator=(const IteratorCache& /*other*/) {
    lines_.clear();
    return *this;
  }
  ~IteratorCache() = default;

  // Those of this slot, or by a rare chance of another. The caller must compare.
  const Iterators* find(const Slot& slot) const {
    if (lines_.empty()) return nullptr;
    const Line& line = lines_[place_of(slot)];
    return line.tag == tag_of(slot) ? &line.iterators : nullptr;
  }
  // It grows with the table's `rows`, and forgets all when it does.
  void set(const Slot& slot, Iterators iterators, size_t rows) {
    const size_t wanted = std::min(kMostLines, std::bit_ceil(2 * rows));
    if (lines_.size() < wanted) lines_.assign(wanted, {});
    lines_[place_of(slot)] = {tag_of(slot), iterators};
  }
  // Call it before the slot's iterators become invalid.
  void forget(const Slot& slot) {
    if (find(slot)) lines_[place_of(slot)] = {};
  }

 private:
  struct Line {
    uint64_t tag = 0;
    Iterators iterators{};
  };

  static constexpr size_t kMostLines = 4096;

  // It is never 0.
  static uint64_t tag_of(const Slot& slot) {
    uint64_t bits = 0;
    std::memcpy(&bits, slot.data(), sizeof bits);
    return bits | uint64_t{1} << 63;
  }
  size_t place_of(const Slot& slot) const { return tag_of(slot) & (lines_.size() - 1); }

  std::vector<Line> lines_;
};

}  // namespace toruscast::state
