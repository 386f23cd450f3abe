#include "log/id_snapshots.h"

#include "base/limits.h"
#include "log/block_buffer.h"
#include "wire/codec.h"

namespace toruscast {
namespace {

constexpr size_t kMaxFileBytes = kRememberedPublishIds * sizeof(IdRecord) +
                                 kRememberedPublishIds / IdSnapshots::kPieceRecords * kBlockBytes;
constexpr SegmentNumber kNoSegment{UINT32_MAX};
// Set in a piece's first record number. Up to log format 14, records ended before the content hash.
constexpr uint64_t kHasContentHashes = uint64_t{1} << 63;

std::string name_of(Source source) { return fmt::format("publish-ids-{}", source); }

size_t piece_bytes(ByteSpan content) { return round_up_to_block(encoded_bytes(Digest{}, content)); }

Result<Bytes> read_file(Disk& disk, Source source) {
  const auto file = disk.open(name_of(source));
  TRY(file);
  const Result<uint64_t> size = (*file)->size();
  TRY(size);
  Bytes bytes(std::min<uint64_t>(*size, kMaxFileBytes));
  TRY((*file)->read(0, bytes));
  return bytes;
}

// Returns false if the bytes are damaged.
bool decode_into(IdHistory& history, ByteSpan bytes) {
  do {
    Digest checksum;
    ByteSpan content;
    Reader{bytes}(checksum, content);
    if (sha256(content) != checksum) return false;
    Reader in(content);
    uint64_t number;
    in(number);
    const bool has_content_hashes = (number & kHasContentHashes) != 0;
    for (number &= ~kHasContentHashes; !in.rest().empty(); ++number) {
      IdRecord record;
      in(record.seq, record.id, record.previous);
      if (has_content_hashes) in(record.content_hash);
      // planted: retention-takes-publish-ids
      history.offer(number, record);
    }
    bytes = bytes.subspan(std::min(bytes.size(), piece_bytes(content)));
  } while (!bytes.empty());
  return true;
}

}  // namespace

// A crash leaves the old file or the new one.
Result<> IdSnapshots::Piece::write(Disk& disk) const {
  Bytes bytes;
  bytes.reserve(piece_bytes(content));
  Writer{bytes}(sha256(content), ByteSpan(content));
  bytes.resize(piece_bytes(content));
  BlockBuffer buffer;
  const std::span<uint8_t> blocks = buffer.take(bytes.size());
  copy_bytes(bytes, blocks.data());

  const std::string temporary = name_of(source) + ".new";
  if (offset == 0) std::ignore = disk.remove(temporary);  // a crash may have left one
  const Result<> written =
      (offset == 0 ? disk.create(temporary) : disk.open(temporary)).and_then([&](const auto& file) {
        return file->write(offset, blocks).and_then([&] { return file->sync(); });
      });
  if (!written) std::ignore = disk.remove(temporary);  // the disk may be full
  TRY(written);
  if (!is_last) return {};
  TRY(disk.rename(temporary, name_of(source)));
  return disk.sync_directory();
}

void IdSnapshots::add(const Entry& entry, SegmentNumber segment) {
  if (!tracks(entry.source())) return;
  Tracked& tracked = tracked_.at(entry.source());
  tracked.history.add(entry);
  tracked.was_incomplete |= tracked.history.missing().has_value();
  if (!tracked.unsaved_from && entry.has_ids()) tracked.unsaved_from = segment;
}

void IdSnapshots::salvage(const Entry& entry) {
  if (!tracks(entry.source())) return;
  Tracked& tracked = tracked_.at(entry.source());
  tracked.history.offer(entry);
  tracked.only_in_memory |= entry.has_ids();
}

std::vector<std::string> IdSnapshots::load(Disk& disk) {
  std::vector<std::string> findings;
  const auto names = disk.list();
  for (auto& [source, tracked] : tracked_) {
    if (names && std::ranges::count(*names, name_of(source)) == 0) continue;
    const Result<Bytes> bytes = read_file(disk, source);
    if (bytes && decode_into(tracked.history, *bytes)) continue;
    findings.push_back(
        bytes ? fmt::format("The file {} is damaged.", name_of(source))
              : fmt::format("The file {} is unreadable: {}.", name_of(source), bytes.error()));
    tracked.only_in_memory = true;
  }
  for (auto& [source, tracked] : tracked_)
    tracked.was_incomplete = tracked.history.missing().has_value();
  return findings;
}

bool IdSnapshots::needs(SegmentNumber segment) const {
  return std::ranges::any_of(tracked_, [&](const auto& each) {
    const Tracked& tracked = each.second;
    return tracked.unsaved_from.value_or(kNoSegment) <= segment ||
           tracked.saving_from.value_or(kNoSegment) <= segment;
  });
}

// Fetched ids are saved once they are complete, or a liar could cause a write with each one.
void IdSnapshots::begin_saving(std::optional<SegmentNumber> through) {
  for (auto& [source, tracked] : tracked_) {
    const bool incomplete = tracked.history.missing().has_value();
    const bool completed = std::exchange(tracked.was_incomplete, incomplete) && !incomplete;
    const bool due = through && tracked.unsaved_from.value_or(kNoSegment) <= *through;
    if (!std::exchange(tracked.only_in_memory, false) && !completed && !due) continue;
    tracked.saving_from = std::exchange(tracked.unsaved_from, {}).value_or(kNoSegment);
    saving_.push_back({source, 1, tracked.history.chain().count});
  }
}

// The history may move on between pieces. What it drops meanwhile is no longer needed, and what it
// gains is in `unsaved_from`. The hash chain tells at the next start which records are right.
IdSnapshots::Piece IdSnapshots::take_piece() {
  auto& [source, next, last, offset] = saving_.front();
  const IdHistory& history = tracked_.at(source).history;
  next = std::max(next, history.first());
  last = std::min(last, history.chain().count);

  Piece piece{source, offset};
  piece.content.reserve(sizeof next + kPieceRecords * sizeof(IdRecord));
  Writer out(piece.content);
  out(next | kHasContentHashes);
  for (size_t count = 0; count < kPieceRecords && next <= last; ++count) {
    const IdRecord record = history.record(next++);
    id_record_fields(out, record);
  }
  offset += piece_bytes(piece.content);
  piece.is_last = next > last;
  if (piece.is_last) saving_.pop_front();
  return piece;
}

void IdSnapshots::finish_piece(const Piece& piece, bool succeeded) {
  if (succeeded && !piece.is_last) return;
  if (!piece.is_last) saving_.pop_front();
  Tracked& tracked = tracked_.at(piece.source);
  tracked.saving_from.reset();
  tracked.only_in_memory |= !succeeded;
}

}  // namespace toruscast
