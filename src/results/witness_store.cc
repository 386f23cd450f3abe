#include "results/witness_store.h"

#include <utility>

#include "results/cursor_owner.h"

namespace toruscast::results {

void WitnessStore::merge(NodeId node, const CursorRecords& records) {
  for (CursorRecord record : records) {
    // A question adds no record, but counts as a use of one that is there.
    if (record.version == 0 &&
        std::ranges::count(records_of(node), record.name, &CursorRecord::name) == 0)
      continue;
    Row& row = rows_[node];
    const auto kept = std::ranges::find(row.records, record.name, &CursorRecord::name);
    if (kept == row.records.end() || kept->version < record.version ||
        (kept->version == record.version && owner_of(*kept) != owner_of(record))) {
      row.changed_at = ++version_;
      unsaved_.insert(node);
    } else {
      record = *kept;
    }
    if (kept != row.records.end()) row.records.erase(kept);
    row.records.push_back(record);
    if (row.records.size() <= kMaxCursorRecords) continue;
    std::vector<CursorOwner> owners;
    std::ranges::transform(row.records, std::back_inserter(owners), owner_of);
    row.records.erase(row.records.begin() + record_to_evict(owners));
  }
}

const CursorRecords& WitnessStore::records_of(NodeId node) const {
  static const CursorRecords none;
  const auto found = rows_.find(node);
  return found == rows_.end() ? none : found->second.records;
}

uint64_t WitnessStore::changed_at(NodeId node) const {
  const auto found = rows_.find(node);
  return found == rows_.end() ? 0 : found->second.changed_at;
}

std::optional<Bytes> WitnessStore::take_records() {
  Bytes bytes;
  for (const NodeId node : std::exchange(unsaved_, {})) Writer{bytes}(node, records_of(node));
  return bytes;
}

Bytes WitnessStore::snapshot() const {
  Bytes bytes;
  for (const auto& [node, row] : rows_) Writer{bytes}(node, row.records);
  return bytes;
}

void WitnessStore::replay(ByteSpan records) {
  for (Reader in(records); !in.rest().empty();) {
    NodeId node;
    Row row;
    in(node, row.records);
    if (!in.ok() || row.records.size() > kMaxCursorRecords) return;
    rows_[node] = std::move(row);
  }
}

}  // namespace toruscast::results
