#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/ids.h"

namespace toruscast {

// A value for each source, for tables that are asked far more often than they grow. Values never
// move and are never removed. A lookup searches one short array, and so touches no other value.
template <class T>
class SourceMap {
 public:
  SourceMap() = default;
  SourceMap(SourceMap&&) noexcept = default;
  SourceMap& operator=(SourceMap&&) noexcept = default;

  // Null if the source has no value.
  const T* find(Source source) const {
    const size_t place = place_of(source);
    return place < sources_.size() && sources_[place] == source ? addresses_[place] : nullptr;
  }
  T& operator[](Source source) {
    const size_t place = place_of(source);
    if (place == sources_.size() || sources_[place] != source) {
      sources_.insert(sources_.begin() + place, source);
      addresses_.insert(addresses_.begin() + place, &values_[source]);
    }
    return *addresses_[place];
  }

  // Pairs of a source and its value, in the order of the sources.
  auto begin() { return values_.begin(); }
  auto end() { return values_.end(); }
  auto begin() const { return values_.begin(); }
  auto end() const { return values_.end(); }

 private:
  size_t place_of(Source source) const {
    return std::lower_bound(sources_.begin(), sources_.end(), source) - sources_.begin();
  }

  std::map<Source, T> values_;
  std::vector<Source> sources_;  // sorted
  std::vector<T*> addresses_;    // of their values
};

}  // namespace toruscast
