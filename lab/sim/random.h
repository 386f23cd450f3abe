#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/time.h"

namespace toruscast::lab {

// SplitMix64. The standard's distributions differ between libraries, and a seed must not.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t next() {
    uint64_t z = state_ += 0x9e3779b97f4a7c15;
    z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
    z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
    return z ^ (z >> 31);
  }
  uint64_t below(uint64_t limit) { return next() % limit; }
  uint64_t between(uint64_t low, uint64_t high) { return low + below(high - low + 1); }
  bool one_in(uint64_t n) { return below(n) == 0; }

  // Every order of magnitude is about as likely as the next. `low` is positive.
  uint64_t spread(uint64_t low, uint64_t high) {
    uint64_t doublings = 0;
    while ((low << (doublings + 1)) < high) ++doublings;
    const uint64_t from = low << below(doublings + 1);
    return between(from, std::min(2 * from, high));
  }
  Duration spread(Duration low, Duration high) {
    return Duration(spread(low.count(), high.count()));
  }

  template <class List>
  auto pick(const List& list) {
    return list[below(std::size(list))];
  }
  template <class T>
  std::vector<T> sample(std::vector<T> list, size_t count) {
    count = std::min(count, list.size());
    for (size_t i = 0; i < count; ++i) std::swap(list[i], list[between(i, list.size() - 1)]);
    list.resize(count);
    return list;
  }

 private:
  uint64_t state_;
};

}  // namespace toruscast::lab
