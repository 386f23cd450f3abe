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
  void set_buffer(BlockBuffer buffer) { buffer_ = std::move(buffer); }
  // One write for each piece, and then one sync. If that lengthens the file, it is made as long as
  // `grow_to_bytes` where possible. See CommitCaching for `is_cached`.
  Result<> append(const WriteBatch& batch, uint64_t grow_to_bytes = 0, bool is_cached = false);
  // Whether append() would do no more than one write, which does not lengthen the file.
  bool only_overwrites(const WriteBatch& batch) const;
  // That write. Its bytes are valid until the next call.
  SyncedWrite encode(const WriteBatch& batch);

  const SegmentFile& segment() const { return segment_; }
  // By how much its writes have made files longer.
  uint64_t grown_bytes() const { return grown_bytes_; }

 private:
  Result<> for_each_piece(const WriteBatch& batch, auto write);

  SegmentFile segment_;
  uint64_t grown_bytes_ = 0;
  BlockBuffer buffer_;
};

}  // namespace toruscast
