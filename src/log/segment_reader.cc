#include "log/segment_reader.h"

#include <algorithm>

namespace toruscast {
namespace {

constexpr size_t kMaxOpenFiles = 32;
// Whoever reads one old entry wants the next ones too, and usually those of every source. No
// kernel cuts a hint of this size short.
constexpr uint32_t kReadAheadBytes = 128 * KiB;
constexpr uint32_t kPrefetchChunks = 8;
constexpr uint32_t kFewestChunks = 2;  // enough for any one record
// A bad sector never reaches the cache, so now and then a read is let through to find out.
constexpr uint32_t kMissesBeforeWaiting = 16384;

const Segment& segment(const Segments& segments, SegmentNumber number) {
  const Segment* found = find_segment(segments, number);
  INVARIANT(found);
  return *found;
}

EntryPtr entry_in(const RecordView& record) {
  if (record.type == RecordType::kDecided) {
    if (const auto decided = parse_decided(record.payload)) return decided->decode();
  } else if (record.type == RecordType::kStaged) {
    if (const auto staged = parse_staged(record.payload)) return staged->entry;
  }
  return nullptr;
}

}  // namespace

EntryPtr SegmentReader::read(const Segments& segments, Location location, Source source,
                             Index index) {
  OpenFile* file = open(location.segment);
  if (!file) return nullptr;
  prefetch(*file, segments, location.offset);
  const auto record = read_record(segments, *file, location);
  EntryPtr entry = record ? entry_in(*record) : nullptr;
  return entry && entry->source() == source && entry->index() == index ? entry : nullptr;
}

bool SegmentReader::load_page(const Segments& segments, Location location, EntryIndex& into) {
  OpenFile* file = open(location.segment);
  const auto record = file ? read_record(segments, *file, location) : std::nullopt;
  if (!record || record->type != RecordType::kIndexPage) return false;
  const auto page = parse_index_page(record->payload);
  return page && into.load(*page, location);
}

std::optional<RecordView> SegmentReader::read_record(const Segments& segments, OpenFile& open,
                                                     Location location) {
  if (buffer_.size() < location.max_bytes) buffer_.resize(location.max_bytes);
  const auto got =
      read_blocks(*open.file, location.offset, std::span(buffer_).first(location.max_bytes));
  const ByteSpan bytes = ByteSpan(buffer_).first(got.bytes);
  return Framing(segment(segments, location.segment).salt).decode(bytes, location.offset);
}

bool SegmentReader::is_page_at_hand(Location location) {
  OpenFile* open_file = open(location.segment);
  if (!open_file) return true;
  File& file = *open_file->file;
  file.prefetch(location.offset, location.max_bytes);
  return (file.is_cached(location.offset) &&
          file.is_cached(location.offset + location.max_bytes - 1)) ||
         is_out_of_patience();
}

bool SegmentReader::is_at_hand(const Segments& segments, Location location) {
  OpenFile* open_file = open(location.segment);
  if (!open_file) return true;
  prefetch(*open_file, segments, location.offset);
  // Looking into a chunk that has not been asked for would start a small read of its own.
  const auto has_come = [&](uint32_t offset) {
    const auto& asked = open_file->prefetched;
    return offset / kReadAheadBytes < asked.size() && asked[offset / kReadAheadBytes] &&
           open_file->file->is_cached(offset);
  };
  const uint32_t end =
      std::min(location.offset + location.max_bytes, segment(segments, location.segment).bytes);
  if (has_come(location.offset) && has_come(end - 1)) return true;
  if (!awaits_hint()) {
    // The disk is idle, so these bytes came once and have left the cache, or they cannot be read.
    const uint32_t first = location.offset / kReadAheadBytes;
    const uint32_t bytes = segment(segments, location.segment).bytes;
    for (uint32_t chunk = first;
         chunk < first + chunks_at_once() && chunk * kReadAheadBytes < bytes; ++chunk) {
      hint(*open_file, chunk, bytes);
    }
  }
  return is_out_of_patience();
}

bool SegmentReader::is_out_of_patience() {
  if (++misses_ % kMissesBeforeWaiting != 0) return false;
  hinted_file_.reset();  // that may be the byte that never comes
  return true;
}

// The byte is asked for again, in case it has come and gone unseen. On some kernels, Debian 12's
// among them, looking for it starts no read.
bool SegmentReader::awaits_hint() {
  if (hinted_file_ && hinted_file_->is_cached(hinted_offset_)) hinted_file_.reset();
  if (hinted_file_) hinted_file_->prefetch(hinted_offset_, 1);
  return hinted_file_ != nullptr;
}

uint32_t SegmentReader::chunks_at_once() const {
  return giving_way_ ? kFewestChunks : kPrefetchChunks;
}

void SegmentReader::hint(OpenFile& open, uint32_t chunk, uint32_t segment_bytes) {
  const uint32_t size = std::min(kReadAheadBytes, segment_bytes - chunk * kReadAheadBytes);
  open.file->prefetch(chunk * kReadAheadBytes, size);
  open.prefetched[chunk] = true;
  hinted_file_ = open.file;
  hinted_offset_ = chunk * kReadAheadBytes + size - 1;
}

bool SegmentReader::is_damage(SegmentNumber number) {
  return std::ranges::count(files_, number, &OpenFile::number) > 0 || is_missing(disk_, number);
}

void SegmentReader::close_before(SegmentNumber number) {
  hinted_file_.reset();
  std::erase_if(files_, [&](const OpenFile& file) { return file.number < number; });
}

SegmentReader::OpenFile* SegmentReader::open(SegmentNumber number) {
  const auto found = std::ranges::find(files_, number, &OpenFile::number);
  if (found != files_.end()) {
    std::rotate(found, found + 1, files_.end());
    return &files_.back();
  }
  if (files_.size() == kMaxOpenFiles) files_.erase(files_.begin());
  auto file = open_segment(disk_, number);
  if (!file) return nullptr;
  (*file)->stop_reading_ahead();
  return &files_.emplace_back(OpenFile{number, std::move(*file)});
}

// One stretch at a time, or commits would queue behind a whole log's worth of reads.
void SegmentReader::prefetch(OpenFile& open, const Segments& segments, uint32_t offset) {
  const uint32_t first = offset / kReadAheadBytes;
  const uint32_t bytes = segment(segments, open.number).bytes;
  const uint32_t end = std::min(first + kPrefetchChunks, (bytes - 1) / kReadAheadBytes + 1);
  if (open.prefetched.size() < end) open.prefetched.resize(end);
  uint32_t chunk = first;
  while (chunk < end && open.prefetched[chunk]) ++chunk;
  if (chunk >= end || awaits_hint()) return;

  for (uint32_t left = chunks_at_once(); left > 0 && chunk < end; ++chunk) {
    if (open.prefetched[chunk]) continue;
    hint(open, chunk, bytes);
    misses_ = 0;  // the disk is delivering, so no number of questions may force a wait
    --left;
  }
}

}  // namespace toruscast
