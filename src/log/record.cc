#include "log/record.h"

#include <isa-l/crc.h>

#include "wire/codec.h"

namespace toruscast {
namespace {

using Magic = std::array<uint8_t, 8>;
constexpr Magic kMagic{'t', 'o', 'r', 'u', 's', 'l', 'o', 'g'};

// Headers and frames alike begin with a constant and a checksum of all that follows it.
constexpr size_t kHeaderCheckedFrom = sizeof(Magic) + 4;
constexpr size_t kFrameCheckedFrom = 8;

struct Frame {
  std::array<uint8_t, 4> marker;
  uint32_t checksum;
  uint32_t group_start;
  uint32_t payload_bytes : 24;
  uint32_t type : 7;
  uint32_t ends_block : 1;
};
static_assert(sizeof(Frame) == kRecordFrameBytes);

uint32_t crc32c(ByteSpan bytes, uint32_t seed) {
  return crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), seed);
}

Frame frame_at(ByteSpan bytes) {
  Frame frame;
  std::memcpy(&frame, bytes.data(), sizeof frame);
  return frame;
}

int64_t to_ms(WallTime time) { return time.time_since_epoch() / 1ms; }

WallTime from_ms(int64_t ms) {
  return WallTime(1ms * std::clamp<int64_t>(ms, 0, to_ms(WallTime::max()) / 2));
}

}  // namespace

void encode_headers(const SegmentHeader& header, std::span<uint8_t> out) {
  Bytes bytes;
  Writer{bytes}(kMagic, uint32_t{0}, header.version, header.cluster, header.node, header.number,
                header.first, header.salt, header.opening_bytes, header.previous_bytes,
                to_ms(header.previous_written), header.prepared, to_ms(header.began),
                to_ms(header.began_by_caller), header.summary_offset, header.summary_bytes,
                header.scan_from, header.epoch, header.node_key_tag);
  bytes.resize(kSegmentHeaderBytes);
  const uint32_t checksum = crc32c(ByteSpan(bytes).subspan(kHeaderCheckedFrom), ~0u);
  std::memcpy(&bytes[sizeof(Magic)], &checksum, sizeof checksum);
  std::ranges::copy(bytes, out.begin());
  std::ranges::copy(bytes, out.begin() + kBlockBytes);
}

std::optional<SegmentHeader> decode_header(ByteSpan bytes) {
  if (bytes.size() < kSegmentHeaderBytes) return {};
  bytes = bytes.first(kSegmentHeaderBytes);
  SegmentHeader header;
  Magic magic;
  uint32_t checksum;
  int64_t written_ms, began_ms, began_by_caller_ms;
  Reader{bytes}(magic, checksum, header.version, header.cluster, header.node, header.number,
                header.first, header.salt, header.opening_bytes, header.previous_bytes, written_ms,
                header.prepared, began_ms, began_by_caller_ms, header.summary_offset,
                header.summary_bytes, header.scan_from, header.epoch, header.node_key_tag);
  if (magic != kMagic || checksum != crc32c(bytes.subspan(kHeaderCheckedFrom), ~0u)) return {};
  header.previous_written = from_ms(written_ms);
  header.began = from_ms(began_ms);
  header.began_by_caller = from_ms(began_by_caller_ms);
  return header;
}

// The marker's low bit is set so that it is never found in padding.
Framing::Framing(uint64_t salt)
    : marker_(std::bit_cast<decltype(marker_)>(static_cast<uint32_t>(salt) | 1)),
      seed_(static_cast<uint32_t>(salt >> 32)) {}

void Framing::encode(const Record& record, uint32_t offset, uint32_t group_start,
                     std::span<uint8_t> out) const {
  out = out.first(record.size());
  Frame frame{marker_, 0, group_start};
  frame.payload_bytes = out.size() - sizeof frame;
  frame.type = static_cast<uint8_t>(record.type);
  frame.ends_block = record.ends_block;
  INVARIANT(frame.payload_bytes + sizeof frame == out.size());
  std::memcpy(out.data(), &frame, sizeof frame);
  uint8_t* const rest = copy_bytes(record.fields, out.data() + sizeof frame);
  if (record.entry) copy_bytes(record.entry->bytes(), rest);
  frame.checksum = crc32c(out.subspan(kFrameCheckedFrom), seed_ ^ offset);
  std::memcpy(out.data(), &frame, sizeof frame);
}

size_t Framing::claimed_size(ByteSpan bytes) const {
  if (bytes.size() < sizeof(Frame)) return 0;
  const Frame frame = frame_at(bytes);
  return frame.marker == marker_ ? sizeof frame + frame.payload_bytes : 0;
}

std::optional<RecordView> Framing::decode(ByteSpan bytes, uint32_t offset) const {
  const size_t size = claimed_size(bytes);
  if (size == 0 || size > bytes.size()) return {};
  bytes = bytes.first(size);
  const Frame frame = frame_at(bytes);
  if (frame.checksum != crc32c(bytes.subspan(kFrameCheckedFrom), seed_ ^ offset)) return {};
  return RecordView{static_cast<RecordType>(frame.type), bytes.subspan(sizeof frame),
                    frame.group_start, frame.ends_block == 1};
}

}  // namespace toruscast
