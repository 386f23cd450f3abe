// Reads one segment from start to end, and tells damage from a torn last write. A block that
// cannot be read is damage, and so is a bad record before it, since it may have held a later group.
#pragma once

#include <functional>

#include "log/record.h"

namespace toruscast {

struct ScanVisitor {
  // Returns false if the record makes no sense, which counts as damage.
  std::function<bool(const RecordView& record, uint32_t offset)> on_record;
  // Bytes that were once synced and are now unreadable.
  std::function<void(uint32_t from, uint32_t to)> on_damage;
};

struct ScanEnd {
  uint32_t valid_bytes = 0;
  bool torn = false;   // part of a commit that never finished lies past them
  bool clean = false;  // nothing past them so much as begins a record
};

// Of a prepared segment: whether its opening is whole, or may once have been.
Result<bool> was_begun(File& file, const SegmentHeader& header);

// `known_bytes` is the valid length as the next segment recorded it, or 0.
Result<ScanEnd> scan_segment(File& file, const SegmentHeader& header, uint32_t known_bytes,
                             const ScanVisitor& visitor);

// Scans part of a segment of which `synced_bytes` are known to be on disk. It begins with the
// record at `from`, and returns the offset of the first one that does not begin before `until`.
uint32_t scan_part(File& file, uint64_t salt, uint32_t synced_bytes, uint32_t from, uint32_t until,
                   const ScanVisitor& visitor);

}  // namespace toruscast
