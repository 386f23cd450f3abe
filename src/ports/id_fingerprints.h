// Shows that a publish id has been used, long after its record has left the IdHistory.
#pragma once

#include <array>
#include <map>
#include <vector>

#include "wire/id_chain.h"

namespace toruscast {

enum class IdLookup { kUnused, kUsed, kBeingRead, kDamaged };

// A set of 64 bits of each id. It does not tell for which message an id was used. The ids are
// grouped into tables by their numbers in the IdChain, so the same ids give the same tables in
// whichever order they come. A full table takes 1 MiB. The log moves the oldest to its disk.
class IdFingerprints {
 public:
  static constexpr uint64_t kIdsPerTable = 100'000;
  // The newest table may be nearly empty, so the latest 800,000 ids are always here.
  static constexpr uint64_t kMaxTables = 9;
  static constexpr size_t kBuckets = 256;

  struct Table {
    // Each bucket is sorted, so a publisher that aims its ids at one bucket slows no search down.
    std::array<std::vector<uint64_t>, kBuckets> buckets;
    // Rises with each new fingerprint.
    uint64_t size = 0;
    // No later entry has one of its ids.
    Index last;
    // The size that the table's file is known to have.
    uint64_t saved_size = 0;
  };

  static uint64_t table_of(uint64_t record_number) { return (record_number - 1) / kIdsPerTable; }
  static uint64_t fingerprint_of(const ShortDigest& id);

  // The id is in the entry `newest` or an earlier one.
  void add(uint64_t table_number, uint64_t fingerprint, Index newest);
  // Whether that table is too old to stay in memory. There must be one.
  bool is_surplus(uint64_t table_number) const {
    return table_number + kMaxTables <= tables_.rbegin()->first;
  }
  // Does nothing if the table has grown past that size.
  void drop(uint64_t table_number, uint64_t size);
  bool contains(const ShortDigest& id) const;
  // Does nothing if the table has been dropped.
  void note_saved(uint64_t table_number, uint64_t size);

  // By their numbers.
  const std::map<uint64_t, Table>& tables() const { return tables_; }

 private:
  std::map<uint64_t, Table> tables_;
};

}  // namespace toruscast
