#include "ports/id_fingerprints.h"

#include <algorithm>

#include "wire/codec.h"

namespace toruscast {

uint64_t IdFingerprints::fingerprint_of(const ShortDigest& id) {
  uint64_t fingerprint = 0;
  Reader{id}(fingerprint);
  return fingerprint;
}

void IdFingerprints::add(uint64_t table_number, uint64_t fingerprint, Index newest) {
  Table& table = tables_[table_number];
  std::vector<uint64_t>& bucket = table.buckets[fingerprint % kBuckets];
  const auto place = std::ranges::lower_bound(bucket, fingerprint);
  if (place != bucket.end() && *place == fingerprint) return;
  bucket.insert(place, fingerprint);
  ++table.size;
  table.last = std::max(table.last, newest);
}

void IdFingerprints::drop(uint64_t table_number, uint64_t size) {
  const auto table = tables_.find(table_number);
  if (table != tables_.end() && table->second.size == size) tables_.erase(table);
}

bool IdFingerprints::contains(const ShortDigest& id) const {
  const uint64_t fingerprint = fingerprint_of(id);
  return std::ranges::any_of(tables_, [&](const auto& each) {
    return std::ranges::binary_search(each.second.buckets[fingerprint % kBuckets], fingerprint);
  });
}

void IdFingerprints::note_saved(uint64_t table_number, uint64_t size) {
  if (const auto table = tables_.find(table_number); table != tables_.end())
    table->second.saved_size = size;
}

}  // namespace toruscast
