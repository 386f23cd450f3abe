#include "log/scanner.h"

#include <cstring>

#include "log/segment.h"

namespace toruscast {
namespace {

constexpr size_t kChunkBytes = 256 * KiB;

// Finds intact records in a file, through a window that slides over it. A block that cannot be read
// is taken for zeros.
class RecordFinder {
 public:
  RecordFinder(File& file, uint64_t salt, uint32_t limit)
      : file_(file), framing_(salt), limit_(limit) {}

  // The view lasts until the next call.
  std::optional<RecordView> at(uint32_t offset) {
    const size_t size = framing_.claimed_size(load(offset, kRecordFrameBytes));
    if (size == 0 || offset + size > limit_) return {};
    return framing_.decode(load(offset, size), offset);
  }

  // The offset of the first intact record after this one.
  std::optional<uint32_t> after(uint32_t offset) {
    const ByteSpan marker = framing_.marker();
    for (++offset;;) {
      const ByteSpan bytes = load(offset, kRecordFrameBytes);
      if (bytes.size() < kRecordFrameBytes) return {};
      const void* found = memmem(bytes.data(), bytes.size(), marker.data(), marker.size());
      if (!found) {
        offset += bytes.size() - marker.size();
        continue;
      }
      offset += static_cast<const uint8_t*>(found) - bytes.data();
      met_marker_ = true;
      if (at(offset)) return offset;
      ++offset;
    }
  }

  bool begins_record(uint32_t offset) {
    return framing_.claimed_size(load(offset, kRecordFrameBytes)) > 0;
  }
  // Whether after() has come upon the start of a record, intact or not, since forget().
  bool met_marker() const { return met_marker_; }
  void forget() {
    loaded_ = 0;
    met_marker_ = false;
  }
  // The end of the last unreadable block so far, or 0.
  uint32_t unreadable_until() const { return unreadable_until_; }

 private:
  // All that the window holds from `offset` on: at least `size` bytes, unless the file ends.
  ByteSpan load(uint32_t offset, size_t size) {
    if (offset >= limit_) return {};
    if (offset < start_ || offset + size > start_ + loaded_) {
      const size_t wanted = std::min<size_t>(std::max(size, kChunkBytes), limit_ - offset);
      if (window_.size() < wanted) window_.resize(wanted);
      start_ = offset;
      const BlocksRead got = read_blocks(file_, offset, std::span(window_).first(wanted));
      loaded_ = got.bytes;
      unreadable_until_ = std::max(unreadable_until_, got.unreadable_until);
    }
    return ByteSpan(window_).first(loaded_).subspan(offset - start_);
  }

  File& file_;
  Framing framing_;
  uint32_t limit_;
  bool met_marker_ = false;
  Bytes window_;
  uint32_t start_ = 0;
  size_t loaded_ = 0;
  uint32_t unreadable_until_ = 0;
};

// Commits go one at a time, so a record of a later group proves that all before it were synced.
// Returns where the first such group after `offset` starts, or 0.
uint32_t find_later_group(RecordFinder& records, uint32_t offset) {
  for (auto next = records.after(offset); next; next = records.after(*next)) {
    const auto record = records.at(*next);
    if (record && record->group_start > offset) return record->group_start;
  }
  return 0;
}

// Shows the record or the damage at `offset`, and returns where the next thing begins. Past the
// synced bytes, a bad record may be a torn write: then it shows and returns nothing.
std::optional<uint32_t> visit(RecordFinder& records, uint32_t offset, uint32_t synced,
                              const ScanVisitor& visitor) {
  if (const auto record = records.at(offset)) {
    const uint32_t end = offset + record->size();
    if (!visitor.on_record(*record, offset)) visitor.on_damage(offset, end);
    return record->ends_block ? round_up_to_block(end) : end;
  }
  if (offset >= synced) return {};
  const uint32_t resume = records.after(offset).value_or(synced);
  visitor.on_damage(offset, resume);
  return resume;
}

}  // namespace

Result<bool> was_begun(File& file, const SegmentHeader& header) {
  const auto file_bytes = file.size();
  TRY(file_bytes);
  RecordFinder records(file, header.salt, std::min(*file_bytes, 2 * kMaxSegmentBytes));
  uint32_t offset = kFirstRecordOffset;
  while (offset < header.opening_bytes) {
    const auto record = records.at(offset);
    if (!record) break;
    offset += record->size();
    if (record->ends_block) offset = round_up_to_block(offset);
  }
  return offset == header.opening_bytes || find_later_group(records, offset) != 0 ||
         (header.opening_bytes > 0 && records.unreadable_until() > offset);
}

Result<ScanEnd> scan_segment(File& file, const SegmentHeader& header, uint32_t known_bytes,
                             const ScanVisitor& visitor) {
  const auto file_bytes = file.size();
  TRY(file_bytes);
  const uint32_t readable = std::min(*file_bytes, 2 * kMaxSegmentBytes);
  RecordFinder records(file, header.salt, known_bytes ? std::min(known_bytes, readable) : readable);

  uint32_t synced = std::max(known_bytes, header.opening_bytes);
  uint32_t offset = kFirstRecordOffset;
  while (true) {
    if (const auto next = visit(records, offset, synced, visitor)) {
      offset = *next;
    } else if (const uint32_t later = find_later_group(records, offset)) {
      synced = later;
      records.forget();  // a running writer may have finished this group since it was read
    } else if (records.unreadable_until() > offset) {
      synced = records.unreadable_until();  // it may have held a later group
    } else {
      break;
    }
  }
  const bool torn = !known_bytes && (offset % kBlockBytes != 0 || records.begins_record(offset));
  return ScanEnd{offset, torn, !torn && !records.met_marker()};
}

uint32_t scan_part(File& file, uint64_t salt, uint32_t synced_bytes, uint32_t from, uint32_t until,
                   const ScanVisitor& visitor) {
  RecordFinder records(file, salt, synced_bytes);
  while (from < until) from = visit(records, from, synced_bytes, visitor).value_or(until);
  return from;
}

}  // namespace toruscast
