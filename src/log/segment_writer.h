// Writes groups of records to the last segment. Only the commit under way may use it.
#pragma once

#include "log/block_buffer.h"
#include "log/segment.h"
#include "log/write_batch.h"

namespace toruscast {

class SegmentWriter {
 public:
  // A larger group is written in pieces. Only a checkpoint of 100,000 skips could be larger itself.
  static constexpr size_t kMaxWriteBytes = BlockBuffer::kHugePageBytes;

  // Turns to a new segment. Its header goes out with the next group, which begins with its opening.
  void begin(SegmentFile next);
  // One write for each piece, and then one sync.
  Result<> append(const WriteBatch& batch);

  const SegmentFile& segment() const { return segment_; }
  // By how much its writes have made files longer.
  uint64_t grown_bytes() const { return grown_bytes_; }

 private:
  SegmentFile segment_;
  uint64_t grown_bytes_ = 0;
  BlockBuffer buffer_;
};

}  // namespace toruscast
