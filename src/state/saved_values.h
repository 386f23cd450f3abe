// Where each saved value lies.
#pragma once

#include <map>
#include <vector>

#include "state/pack_set.h"

namespace toruscast::state {

// Each change of a key looks here several times, with cold caches, so this is a hash table. Its
// buckets are fixed and are trees: it never pauses to grow, and chosen hashes cannot slow it down.
class SavedValues {
 public:
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  bool contains(const ValueLabel& label) const { return find(label).has_value(); }
  // A value without a pack has its own file.
  std::optional<PackSet::Place> find(const ValueLabel& label) const {
    if (buckets_.empty()) return std::nullopt;
    const Bucket& bucket = buckets_[bucket_of(label)];
    const auto found = bucket.find(label);
    return found == bucket.end() ? std::nullopt : std::optional(found->second);
  }

  void set(const ValueLabel& label, PackSet::Place place) {
    buckets_.resize(kBuckets);
    if (buckets_[bucket_of(label)].insert_or_assign(label, place).second) ++size_;
  }
  // Returns where it was.
  std::optional<PackSet::Place> erase(const ValueLabel& label) {
    if (buckets_.empty()) return std::nullopt;
    const auto erased = buckets_[bucket_of(label)].extract(label);
    if (!erased) return std::nullopt;
    --size_;
    return erased.mapped();
  }

 private:
  using Bucket = std::map<ValueLabel, PackSet::Place>;

  static constexpr size_t kBuckets = 4096;
  static size_t bucket_of(const ValueLabel& label) {
    return (size_t{label.second[0]} << 8 | label.second[1]) % kBuckets;
  }

  std::vector<Bucket> buckets_;  // none until the first value
  size_t size_ = 0;
};

}  // namespace toruscast::state
