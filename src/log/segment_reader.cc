#include "log/segment_reader.h"

#include <algorithm>

namespace toruscast {
namespace {

constexpr size_t kMaxOpenFiles = 32;
// No kernel cuts a hint of this size short.
constexpr uint32_t kRequestBlocks = 128 * KiB / kBlockBytes;
// What may be under way for reading ahead, and the same while commits are slow. As much again as
// the latter is left for records that a reader is waiting for.
constexpr uint32_t kReadAheadBlocks = 8 * kRequestBlocks;
constexpr uint32_t kFewestBlocks = 2 * kRequestBlocks;
// With more requests than a device's queue takes, the next hint would block.
constexpr size_t kMostRequests = 96;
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
  ++reads_;
  // A reader that has not asked first waits for the disk, and is best served by long reads.
  const uint32_t block = location.offset / kBlockBytes;
  if (block >= file->asked.size() || !file->asked[block]) read_ahead_in_file(segments, location);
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

SegmentReader::Blocks SegmentReader::blocks_of(const Segments& segments, Location location) {
  const uint32_t end =
      std::min(location.offset + location.max_bytes, segment(segments, location.segment).bytes);
  return {static_cast<uint32_t>(location.offset / kBlockBytes),
          static_cast<uint32_t>(round_up_to_block(end) / kBlockBytes)};
}

bool SegmentReader::is_at_hand(const Segments& segments, Location location) {
  OpenFile* open_file = open(location.segment);
  if (!open_file) return true;
  const Blocks blocks = blocks_of(segments, location);
  // Looking for a block that has not been asked for would start a small read of its own.
  if (!ask_once(*open_file, blocks, /*is_needed=*/true)) return is_out_of_patience();
  const auto has_come = [&](uint32_t block) {
    return open_file->file->is_cached(block * kBlockBytes);
  };
  // Its first and last blocks may have come with the records beside it.
  bool is_under_way = false;
  for (const auto& [file, asked] : under_way_) {
    if (file == open_file->file && asked.first < blocks.end && blocks.first < asked.end)
      is_under_way |= !has_come(std::min(asked.end, blocks.end) - 1);
  }
  const uint32_t last = blocks.end - 1;
  if (!is_under_way && has_come(blocks.first) && (last == blocks.first || has_come(last)))
    return true;
  // These bytes came once and have left the cache, or they cannot be read.
  if (has_room(/*is_needed=*/true) && !is_under_way) {
    const size_t end = std::min<size_t>(blocks.first + kReadAheadBlocks, open_file->asked.size());
    for (size_t block = blocks.end; block < end; ++block) open_file->asked[block] = false;
    ask(*open_file, blocks);
  }
  return is_out_of_patience();
}

bool SegmentReader::read_ahead(const Segments& segments, Location location) {
  OpenFile* open_file = open(location.segment);
  return open_file && ask_once(*open_file, blocks_of(segments, location), /*is_needed=*/false);
}

// The stretch is of whole requests, so that they stay large wherever the readers are.
bool SegmentReader::read_ahead_in_file(const Segments& segments, Location location) {
  OpenFile* open_file = open(location.segment);
  if (!open_file) return true;
  const Blocks record = blocks_of(segments, location);
  const bool is_last = durable_end_ && durable_end_->segment == location.segment;
  const uint32_t bytes = is_last ? durable_end_->offset : segment(segments, location.segment).bytes;
  const auto last = static_cast<uint32_t>(round_up_to_block(bytes) / kBlockBytes);
  const uint32_t first = record.first / kRequestBlocks * kRequestBlocks;
  const uint32_t needed = (record.end + kRequestBlocks - 1) / kRequestBlocks * kRequestBlocks;
  if (!ask_once(*open_file, {first, std::min(needed, last)}, /*is_needed=*/true)) return false;
  ask_once(*open_file, {needed, std::min(first + kReadAheadBlocks, last)}, /*is_needed=*/false);
  return true;
}

bool SegmentReader::is_at_hand_in_file(const Segments& segments, Location location) {
  return read_ahead_in_file(segments, location) ? is_at_hand(segments, location)
                                                : is_out_of_patience();
}

void SegmentReader::note_turn(WallTime now, uint64_t written_bytes) {
  note_arrivals();
  order_.note_turn(now, !under_way_.empty(), arrived_blocks_ * kBlockBytes, written_bytes);
}

bool SegmentReader::ask_once(OpenFile& open, Blocks blocks, bool is_needed) {
  std::vector<bool>& asked = open.asked;
  if (asked.size() < blocks.end) asked.resize(blocks.end);
  for (uint32_t first = blocks.first; first < blocks.end; ++first) {
    if (asked[first]) continue;
    if (!has_room(is_needed)) return false;
    uint32_t end = first;
    while (end < std::min(blocks.end, first + kRequestBlocks) && !asked[end]) asked[end++] = true;
    ask(open, {first, end});
    misses_ = 0;  // the disk is delivering, so no number of questions may force a wait
  }
  return true;
}

// Bytes that the kernel still had take no room, so that their readers wait behind nobody.
void SegmentReader::ask(OpenFile& open, Blocks blocks) {
  open.file->prefetch(blocks.first * kBlockBytes, (blocks.end - blocks.first) * kBlockBytes);
  if (open.file->is_cached((blocks.end - 1) * kBlockBytes)) return;
  under_way_.push_back({open.file, blocks});
  blocks_under_way_ += blocks.end - blocks.first;
}

// The oldest request's last byte is asked for again, in case it has come and gone unseen. On some
// kernels, Debian 12's among them, looking for it starts no read.
void SegmentReader::note_arrivals() {
  for (; !under_way_.empty(); under_way_.pop_front()) {
    const auto& [file, blocks] = under_way_.front();
    if (const uint64_t last = (blocks.end - 1) * kBlockBytes; !file->is_cached(last)) {
      file->prefetch(last, 1);
      break;
    }
    blocks_under_way_ -= blocks.end - blocks.first;
    arrived_blocks_ += blocks.end - blocks.first;
  }
}

bool SegmentReader::has_room(bool is_needed) {
  note_arrivals();
  const size_t blocks = giving_way_ ? kFewestBlocks : kReadAheadBlocks;
  if (is_needed)
    return blocks_under_way_ < blocks + kFewestBlocks && under_way_.size() < kMostRequests;
  return blocks_under_way_ < blocks && under_way_.size() < kMostRequests * 3 / 4;
}

bool SegmentReader::is_out_of_patience() {
  if (++misses_ % kMissesBeforeWaiting != 0) return false;
  under_way_.clear();  // one of them may be for the bytes that never come
  blocks_under_way_ = 0;
  return true;
}

bool SegmentReader::is_damage(SegmentNumber number) {
  return std::ranges::count(files_, number, &OpenFile::number) > 0 || is_missing(disk_, number);
}

void SegmentReader::close_before(SegmentNumber number) {
  std::erase_if(files_, [&](const OpenFile& file) { return file.number < number; });
  forget_requests_of_closed_files();
}

void SegmentReader::forget_requests_of_closed_files() {
  std::erase_if(under_way_, [this](const Request& request) {
    const bool is_closed = std::ranges::count(files_, request.file, &OpenFile::file) == 0;
    if (is_closed) blocks_under_way_ -= request.blocks.end - request.blocks.first;
    return is_closed;
  });
}

SegmentReader::OpenFile* SegmentReader::open(SegmentNumber number) {
  const auto found = std::ranges::find(files_, number, &OpenFile::number);
  if (found != files_.end()) {
    std::rotate(found, found + 1, files_.end());
    return &files_.back();
  }
  if (files_.size() == kMaxOpenFiles) {
    files_.erase(files_.begin());
    forget_requests_of_closed_files();
  }
  auto file = open_segment(disk_, number);
  if (!file) return nullptr;
  (*file)->stop_reading_ahead();
  return &files_.emplace_back(OpenFile{number, std::move(*file)});
}

}  // namespace toruscast
