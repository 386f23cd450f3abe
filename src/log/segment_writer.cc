#include "log/segment_writer.h"

namespace toruscast {

void SegmentWriter::begin(SegmentFile next) { segment_ = std::move(next); }

Result<> SegmentWriter::for_each_piece(const WriteBatch& batch, auto write) {
  const size_t piece_bytes = std::max(kMaxWriteBytes, batch.least_buffer_bytes());
  return batch.encode(Framing(segment_.header.salt),
                      buffer_.take(std::min<size_t>(batch.size(), piece_bytes)),
                      [&](uint32_t offset, std::span<uint8_t> bytes) {
                        if (offset == 0) encode_headers(segment_.header, bytes);
                        return write(offset, bytes);
                      });
}

bool SegmentWriter::only_overwrites(const WriteBatch& batch) const {
  return batch.size() <= kMaxWriteBytes && batch.end() <= segment_.bytes &&
         segment_.file->synced_descriptor() >= 0;
}

SyncedWrite SegmentWriter::encode(const WriteBatch& batch) {
  SyncedWrite whole{segment_.file->synced_descriptor(), batch.start(), {}};
  std::ignore = for_each_piece(batch, [&](uint32_t /*offset*/, ByteSpan bytes) {
    whole.bytes = bytes;
    return Result<>();
  });
  INVARIANT(whole.bytes.size() == batch.size());
  return whole;
}

Result<> SegmentWriter::append(const WriteBatch& batch, uint64_t grow_to_bytes, bool is_cached) {
  TRY(for_each_piece(batch, [&](uint32_t offset, ByteSpan bytes) {
    File& file = *segment_.file;
    return is_cached ? file.write_cached(offset, bytes) : file.write(offset, bytes);
  }));
  if (batch.end() > segment_.bytes) {
    uint64_t bytes = batch.end();
    if (grow_to_bytes > bytes) {
      segment_.file->allocate(bytes, grow_to_bytes - bytes);
      bytes = segment_.file->size().value_or(bytes);
    }
    grown_bytes_ += bytes - std::exchange(segment_.bytes, bytes);
  }
  return segment_.file->sync();
}

}  // namespace toruscast
