#include "log/segment_reader.h"

#include <algorithm>

namespace toruscast {
namespace {

constexpr size_t kMaxOpenFiles = 8;
// Whoever reads one old entry wants the next ones too, and usually those of every source. No
// kernel cuts a hint of this size short.
constexpr uint32_t kChunkBytes = 128 * KiB;
constexpr uint32_t kPrefetchChunks = 16;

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
  const auto segment = std::ranges::lower_bound(segments, location.segment, {}, &Segment::number);
  INVARIANT(segment != segments.end() && segment->number == location.segment);
  OpenFile* file = open(location.segment);
  if (!file) return nullptr;
  prefetch(*file, location.offset, segment->bytes);

  if (buffer_.size() < location.max_bytes) buffer_.resize(location.max_bytes);
  const auto got = file->file->read(location.offset, std::span(buffer_).first(location.max_bytes));
  const ByteSpan bytes = ByteSpan(buffer_).first(got.value_or(0));
  const auto record = Framing(segment->salt).decode(bytes, location.offset);
  EntryPtr entry = record ? entry_in(*record) : nullptr;
  return entry && entry->source() == source && entry->index() == index ? entry : nullptr;
}

void SegmentReader::close_before(SegmentNumber number) {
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
  return &files_.emplace_back(OpenFile{number, std::move(*file)});
}

// Only whole chunks of what is durable: the writer would have to evict any other page.
void SegmentReader::prefetch(OpenFile& open, uint32_t offset, uint32_t segment_bytes) {
  const uint32_t first = offset / kChunkBytes;
  const uint32_t end = std::min(first + kPrefetchChunks, segment_bytes / kChunkBytes);
  if (open.prefetched.size() < end) open.prefetched.resize(end);
  for (uint32_t chunk = first; chunk < end; ++chunk) {
    if (!open.prefetched[chunk]) open.file->prefetch(chunk * kChunkBytes, kChunkBytes);
    open.prefetched[chunk] = true;
  }
}

}  // namespace toruscast
