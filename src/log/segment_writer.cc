#include "log/segment_writer.h"

namespace toruscast {

void SegmentWriter::begin(SegmentFile next) { segment_ = std::move(next); }

Result<> SegmentWriter::append(const Group& group) {
  const std::span<uint8_t> bytes = buffer_.take(group.size());
  group.encode(Framing(segment_.header.salt), bytes);
  if (group.start() == 0) encode_headers(segment_.header, bytes);
  TRY(segment_.file->write(group.start(), bytes));
  if (group.end() > segment_.bytes) {
    grown_bytes_ += group.end() - segment_.bytes;
    segment_.bytes = group.end();
  }
  return segment_.file->sync();
}

}  // namespace toruscast
