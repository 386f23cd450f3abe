// The bytes of a segment file: its header, and the frame around each record. See
// docs/reference/log-format.md.
#pragma once

#include <optional>

#include "base/time.h"
#include "log/disk.h"
#include "wire/entry.h"

namespace toruscast {

using SegmentNumber = Number<struct SegmentNumberTag, uint32_t>;

constexpr uint32_t kLogFormatVersion = 15;
// In format 14 no message has attributes, and a release that wrote it would take one for damage.
// In format 13 no checkpoint takes a skip back, and a release that wrote it would not see that.
// Format 12 has no message that ends an epoch, and a release that wrote it would lead past one.
// Format 11 also has zeros in place of the epoch, and no records of certified entries. Their
// segments are read, and never added to.
constexpr bool is_readable_format(uint32_t version) {
  return version >= 11 && version <= kLogFormatVersion;
}

constexpr uint64_t round_up_to_block(uint64_t bytes) {
  return (bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

struct SegmentHeader {
  uint32_t version = kLogFormatVersion;
  ClusterId cluster{};
  NodeId node;
  SegmentNumber number;
  SegmentNumber first;  // the segments before this one are trimmed
  uint64_t salt = 0;
  uint32_t opening_bytes = 0;   // 0 while the segment is only prepared
  uint32_t previous_bytes = 0;  // the valid length of segment number - 1; 0 if it is lost
  WallTime previous_written;    // when that segment was last written to
  bool prepared = false;        // the file had its name before its opening, which may thus be torn
  WallTime began;               // this and `previous_written` are by the RetentionClock
  WallTime began_by_caller;     // the same moment by the system's clock, as the daemon knew it
  // The record of the opening that summarizes segment number - 1. Its size is 0 if there is none.
  uint32_t summary_offset = 0;
  uint32_t summary_bytes = 0;
  SegmentNumber scan_from;    // a start may take the segments before this one from their summaries
  uint64_t epoch = 0;         // of the numbering, or 0 if that is not known
  uint32_t node_key_tag = 0;  // of the node key with which it was written
};

// A copy of the header starts each of the first two blocks. Records follow the second copy.
constexpr size_t kSegmentHeaderBytes = 128;
constexpr uint32_t kFirstRecordOffset = kBlockBytes + kSegmentHeaderBytes;

// Both copies.
void encode_headers(const SegmentHeader& header, std::span<uint8_t> out);
std::optional<SegmentHeader> decode_header(ByteSpan bytes);

enum class RecordType : uint8_t {
  kDecided = 1,
  kStaged,
  kAcceptorState,
  kSkip,
  kCheckpoint,
  kSeal,
  kReference,
  kIndexPage,
  kSummary,
  kCertified
};

constexpr size_t kRecordFrameBytes = 16;

// A record to be written. Its payload is the fields and then the entry, if it has one.
struct Record {
  RecordType type;
  Bytes fields;
  EntryPtr entry;
  bool ends_block = false;  // the next record starts on a new block

  size_t size() const {
    return kRecordFrameBytes + fields.size() + (entry ? entry->bytes().size() : 0);
  }
};

// A record that was read and found intact.
struct RecordView {
  RecordType type;
  ByteSpan payload;
  uint32_t group_start = 0;
  bool ends_block = false;

  size_t size() const { return kRecordFrameBytes + payload.size(); }
};

// Frames the records of one segment. The checksum covers the salt and the record's offset, so what
// a recycled file held before, or a payload that imitates a record, is never taken for one.
class Framing {
 public:
  explicit Framing(uint64_t salt);

  // Every record of the segment begins with it, which makes the next one quick to find.
  ByteSpan marker() const { return marker_; }
  void encode(const Record& record, uint32_t offset, uint32_t group_start,
              std::span<uint8_t> out) const;
  // The size that the frame at the start of `bytes` claims for its record, or 0 if none is there.
  size_t claimed_size(ByteSpan bytes) const;
  std::optional<RecordView> decode(ByteSpan bytes, uint32_t offset) const;

 private:
  std::array<uint8_t, 4> marker_;
  uint32_t seed_;
};

}  // namespace toruscast
