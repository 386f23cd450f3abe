#include "log/segment_writer.h"

namespace toruscast {

void SegmentWriter::begin(SegmentFile next) { segment_ = std::move(next); }

Result<> SegmentWriter::append(const WriteBatch& batch) {
  const std::span<uint8_t> bytes = buffer_.take(batch.size());
  batch.encode(Framing(segment_.header.salt), bytes);
  if (batch.start() == 0) encode_headers(segment_.header, bytes);
  TRY(segment_.file->write(batch.start(), bytes));
  if (batch.end() > segment_.bytes) {
    grown_bytes_ += batch.end() - segment_.bytes;
    segment_.bytes = batch.end();
  }
  return segment_.file->sync();
}

}  // namespace toruscast
