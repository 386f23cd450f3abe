// The fingerprints of the publish ids that have left the DedupCache since the controller started.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <vector>

namespace toruscast {

// It shows that an id has been used, but not for which message. It takes 1 MiB for each table that
// it needs, and drops the oldest table whole.
class EvictedIds {
 public:
  static constexpr size_t kIdsPerTable = 100'000;
  static constexpr size_t kMaxTables = 8;

  // Publishers must be unable to predict the highest bits of a fingerprint.
  void add(uint64_t fingerprint) {
    if (added_++ % kIdsPerTable == 0) {
      if (tables_.size() == kMaxTables) tables_.pop_front();
      tables_.emplace_back(size_t{1} << kSlotBits);
    }
    tables_.back()[find_slot(tables_.back(), fingerprint)] = fingerprint | kInUse;
  }

  bool contains(uint64_t fingerprint) const {
    return std::ranges::any_of(
        tables_, [=](const Table& table) { return table[find_slot(table, fingerprint)] != 0; });
  }

 private:
  using Table = std::vector<uint64_t>;  // with linear probing
  static constexpr int kSlotBits = 17;
  static constexpr uint64_t kInUse = 1;
  static_assert(kIdsPerTable < size_t{1} << kSlotBits);

  // The slot that has the fingerprint, or else the empty one in which it belongs.
  static size_t find_slot(const Table& table, uint64_t fingerprint) {
    size_t slot = fingerprint >> (64 - kSlotBits);
    while (table[slot] != 0 && table[slot] != (fingerprint | kInUse))
      slot = (slot + 1) % (size_t{1} << kSlotBits);
    return slot;
  }

  std::deque<Table> tables_;  // oldest first
  uint64_t added_ = 0;
};

}  // namespace toruscast
