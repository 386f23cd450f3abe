#pragma once

#include <bit>
#include <map>
#include <vector>

#include "base/ids.h"
#include "base/working_set.h"

namespace toruscast {

// A value for each source, for tables that are asked far more often than they grow. Values never
// move and are never removed. A lookup usually reads one slot of a hash table, and touches no
// value.
template <class T>
class SourceMap {
 public:
  SourceMap() = default;
  SourceMap(SourceMap&&) noexcept = default;
  SourceMap& operator=(SourceMap&&) noexcept = default;

  // Null if the source has no value.
  T* find(Source source) { return slots_.empty() ? nullptr : slots_[place_of(source)].value; }
  const T* find(Source source) const {
    return slots_.empty() ? nullptr : slots_[place_of(source)].value;
  }
  T& operator[](Source source) {
    T* value = find(source);
    return value ? *value : add(source);
  }

  void prefetch(Source source) const {
    if (const T* value = find(source)) toruscast::prefetch(*value);
  }
  // Adds the hash table, and none of the values.
  void add_to(WorkingSet& set) const { set.add(slots_); }

  // Pairs of a source and its value, in the order of the sources.
  auto begin() { return values_.begin(); }
  auto end() { return values_.end(); }
  auto begin() const { return values_.begin(); }
  auto end() const { return values_.end(); }

 private:
  struct Slot {
    Source source;
    T* value = nullptr;
  };

  // The source's slot, or the free one where it belongs. Fibonacci hashing spreads the ids of
  // controllers that stand at regular intervals.
  size_t place_of(Source source) const {
    const uint32_t hash = source.value * 0x9e3779b9;
    size_t place = hash * slots_.size() >> 32;
    while (slots_[place].value && slots_[place].source != source) {
      place = (place + 1) & (slots_.size() - 1);
    }
    return place;
  }

  [[gnu::noinline]] T& add(Source source) {
    T& added = values_[source];
    slots_.assign(std::bit_ceil(values_.size() * 3 / 2 + 1), {});
    for (auto& [each, value] : values_) slots_[place_of(each)] = {each, &value};
    return added;
  }

  std::vector<Slot> slots_;  // open addressing, with a power of two of them
  std::map<Source, T> values_;
};

}  // namespace toruscast
