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
    largest_ = std::max(largest_, record.size());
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

  // The smallest buffer that encode() can work with.
  size_t least_buffer_bytes() const { return round_up_to_block(largest_) + 2 * kBlockBytes; }

  // Encodes the group into `buffer`, and calls `write(offset, bytes)` with whole blocks each time
  // that is full. The first piece of an opening has both blocks of the headers.
  Result<> encode(const Framing& framing, std::span<uint8_t> buffer, auto write) const {
    uint32_t base = start_;  // the offset of the buffer's first byte
    uint32_t filled = 0;
    for (const auto& [offset, record] : records_) {
      std::ranges::fill(buffer.subspan(filled, offset - base - filled), 0);
      if (offset - base + record.size() > buffer.size()) {
        const uint32_t whole = (offset - base) / kBlockBytes * kBlockBytes;
        TRY(write(base, buffer.first(whole)));
        copy_bytes(buffer.subspan(whole, offset - base - whole), buffer.data());
        base += whole;
      }
      framing.encode(record, offset, start_, buffer.subspan(offset - base));
      filled = offset - base + record.size();
    }
    std::ranges::fill(buffer.subspan(filled, end() - base - filled), 0);
    return write(base, buffer.first(end() - base));
  }

 private:
  static constexpr size_t kUsualRecords = 12;

  struct Placed {
    uint32_t offset;
    Record record;
  };

  uint32_t start_ = 0;
  uint32_t next_ = 0;
  size_t largest_ = 0;
  std::vector<Placed> records_;
};

}  // namespace toruscast
