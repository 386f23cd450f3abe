#pragma once

#include <map>
#include <set>

#include "results/cursor_frames.h"
#include "results/record_store.h"

namespace toruscast::results {

// The highest version of each cursor that other nodes have reported: those of the neighbours, and
// on a sentinel those of all nodes. Each node has a quota, so none can displace another's records.
class WitnessStore final : public RecordStore {
 public:
  void merge(NodeId node, const CursorRecords& records);
  const CursorRecords& records_of(NodeId node) const;
  // The version() as of that node's last change.
  uint64_t changed_at(NodeId node) const;

  uint64_t version() const override { return version_; }
  std::optional<Bytes> take_records() override;
  Bytes snapshot() const override;
  void replay(ByteSpan records) override;

 private:
  struct Row {
    CursorRecords records;  // the one that was reported longest ago comes first
    uint64_t changed_at = 0;
  };

  std::map<NodeId, Row> rows_;
  std::set<NodeId> unsaved_;
  uint64_t version_ = 0;
};

}  // namespace toruscast::results
