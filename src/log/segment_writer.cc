#include "log/segment_writer.h"

namespace toruscast {

void SegmentWriter::begin(SegmentFile next) { segment_ = std::move(next); }

Result<> SegmentWriter::append(const WriteBatch& batch) {
  const size_t piece_bytes = std::max(kMaxWriteBytes, batch.least_buffer_bytes());
  TRY(batch.encode(Framing(segment_.header.salt),
                   buffer_.take(std::min<size_t>(batch.size(), piece_bytes)),
                   [this](uint32_t offset, std::span<uint8_t> bytes) {
                     if (offset == 0) encode_headers(segment_.header, bytes);
                     return segment_.file->write(offset, bytes);
                   }));
  if (batch.end() > segment_.bytes) {
    grown_bytes_ += batch.end() - segment_.bytes;
    segment_.bytes = batch.end();
  }
  return segment_.file->sync();
}

}  // namespace toruscast
