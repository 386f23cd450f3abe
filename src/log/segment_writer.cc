#include "log/segment_writer.h"

namespace toruscast {
namespace {

// The buffer is kept from one commit to the next, unless a burst has made it larger than this.
constexpr size_t kKeptBufferBytes = 2 * MiB;

}  // namespace

std::span<uint8_t> BlockBuffer::take(size_t size) {
  if (bytes_.size() < size + kBlockBytes) bytes_ = Bytes(size + size / 4 + kBlockBytes);
  const auto address = reinterpret_cast<uintptr_t>(bytes_.data());
  return std::span(bytes_).subspan(round_up_to_block(address) - address, size);
}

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
  if (buffer_.capacity() > kKeptBufferBytes) buffer_ = BlockBuffer();
  return segment_.file->sync();
}

}  // namespace toruscast
