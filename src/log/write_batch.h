// The records of one commit, laid out in their segment. Once written, they are called a group.
#pragma once

#include "log/record.h"

namespace toruscast {

class WriteBatch {
 public:
  WriteBatch() = default;
  // At offset 0 it is a segment's opening, and leaves room for the headers.
  explicit WriteBatch(uint32_t start) : start_(start), next_(std::max(start, kFirstRecordOffset)) {}

  // Returns the record's offset in the segment.
  uint32_t add(Record record) {
    const uint32_t offset = next_;
    next_ += record.size();
    if (empty()) records_.reserve(kUsualRecords);
    records_.push_back({offset, std::move(record)});
    return offset;
  }
  // Pads, so that nothing added later shares a block with what is here.
  void end_block() {
    if (!empty()) records_.back().record.ends_block = true;
    next_ = end();
  }

  bool empty() const { return records_.empty(); }
  uint32_t start() const { return start_; }
  uint32_t end() const { return round_up_to_block(next_); }
  uint32_t size() const { return end() - start_; }

  // Fills `out`, which is size() bytes.
  void encode(const Framing& framing, std::span<uint8_t> out) const {
    uint32_t filled = 0;
    for (const auto& [offset, record] : records_) {
      std::fill(&out[filled], &out[offset - start_], 0);
      framing.encode(record, offset, start_, out.subspan(offset - start_));
      filled = offset - start_ + record.size();
    }
    std::ranges::fill(out.subspan(filled), 0);
  }

 private:
  static constexpr size_t kUsualRecords = 12;

  struct Placed {
    uint32_t offset;
    Record record;
  };

  uint32_t start_ = 0;
  uint32_t next_ = 0;
  std::vector<Placed> records_;
};

}  // namespace toruscast
