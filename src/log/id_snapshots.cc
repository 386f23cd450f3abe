#include "log/id_snapshots.h"

#include "base/limits.h"
#include "log/replace_file.h"
#include "wire/codec.h"

namespace toruscast {
namespace {

constexpr size_t kMaxFileBytes = kRememberedPublishIds * sizeof(IdRecord) +
                                 kRememberedPublishIds / IdSnapshots::kPieceRecords * kBlockBytes;
// A piece of fingerprints ends with the bucket that takes it past this size.
constexpr size_t kPieceBytes = 64 * KiB;
constexpr SegmentNumber kNoSegment{UINT32_MAX};
// Set in a piece's first record number. Up to log format 14, records ended before the content hash.
constexpr uint64_t kHasContentHashes = uint64_t{1} << 63;

std::string name_of(Source source) { return fmt::format("publish-ids-{}", source); }

// A table takes over the file of the one that it has displaced.
std::string name_of_table(Source source, uint64_t table_number) {
  return fmt::format("{}.older-{}", name_of(source), table_number % IdFingerprints::kMaxTables);
}

size_t piece_bytes(ByteSpan content) { return round_up_to_block(encoded_bytes(Digest{}, content)); }

Result<Bytes> read_id_file(Disk& disk, const std::string& name) {
  const auto file = disk.open(name);
  TRY(file);
  const Result<uint64_t> size = (*file)->size();
  TRY(size);
  Bytes bytes(std::min<uint64_t>(*size, kMaxFileBytes));
  TRY((*file)->read(0, bytes));
  return bytes;
}

// Calls `decode` with a Reader of each piece. Returns false if the bytes are damaged.
bool decode_pieces(ByteSpan bytes, const auto& decode) {
  do {
    Digest checksum;
    ByteSpan content;
    Reader{bytes}(checksum, content);
    if (sha256(content) != checksum) return false;
    Reader in(content);
    decode(in);
    bytes = bytes.subspan(std::min(bytes.size(), piece_bytes(content)));
  } while (!bytes.empty());
  return true;
}

// Returns the number of the last record, or 0.
uint64_t decode_records(Reader& in, IdHistory& history) {
  uint64_t number;
  in(number);
  const bool has_content_hashes = (number & kHasContentHashes) != 0;
  uint64_t last = 0;
  for (number &= ~kHasContentHashes; !in.rest().empty(); last = number++) {
    IdRecord record;
    in(record.seq, record.id, record.previous);
    if (has_content_hashes) in(record.content_hash);
    // planted: retention-takes-publish-ids
    history.offer(number, record);
  }
  return last;
}

// Adds each table's count of fingerprints to `sizes`. A table of an earlier chain is passed over.
void decode_fingerprints(Reader& in, IdHistory& history, std::map<uint64_t, uint64_t>& sizes) {
  Seq chain_begins_after;
  uint64_t table_number = 0;
  in(chain_begins_after, table_number);
  if (chain_begins_after != history.chain().begins_after) return;
  while (in.rest().size() >= sizeof(uint64_t)) {
    uint64_t fingerprint = 0;
    in(fingerprint);
    history.add_fingerprint(table_number, fingerprint);
    ++sizes[table_number];
  }
}

}  // namespace

// A crash leaves the old file or the new one.
Result<> IdSnapshots::Piece::write(Disk& disk) const {
  Bytes bytes;
  bytes.reserve(piece_bytes(content));
  Writer{bytes}(sha256(content), ByteSpan(content));
  const std::string temporary = file + ".new";
  TRY(write_draft(disk, temporary, offset, bytes));
  if (!ends_file) return {};
  TRY(disk.rename(temporary, file));
  return disk.sync_directory();
}

void IdSnapshots::track_own(Source source) {
  Tracked& tracked = tracked_[source];
  if (tracked.archive) return;
  tracked.archive = std::make_shared<IdArchive>(source);
  tracked.history.keep_fingerprints(std::bind_front(&IdArchive::find, tracked.archive));
}

void IdSnapshots::add(const Entry& entry, SegmentNumber segment) {
  if (!tracks(entry.source())) return;
  Tracked& tracked = tracked_.at(entry.source());
  tracked.history.add(entry);
  tracked.ids_before_entries = std::min(tracked.ids_before_entries, entry.header().ids.count);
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
  // Returns false, with a finding, if the file is there and cannot be read whole.
  const auto load_file = [&](const std::string& name, const auto& decode) {
    if (names && std::ranges::count(*names, name) == 0) return true;
    const Result<Bytes> bytes = read_id_file(disk, name);
    if (bytes && decode_pieces(*bytes, decode)) return true;
    findings.push_back(bytes ? fmt::format("The file {} is damaged.", name)
                             : fmt::format("The file {} is unreadable: {}.", name, bytes.error()));
    return false;
  };
  for (auto& each : tracked_) {
    const Source source = each.first;
    Tracked& tracked = each.second;
    IdHistory& history = tracked.history;
    tracked.only_in_memory |= !load_file(name_of(source), [&](Reader& in) {
      tracked.ids_in_file = std::max(tracked.ids_in_file, decode_records(in, history));
    });
    tracked.was_incomplete = history.missing().has_value();
    if (!history.keeps_fingerprints()) continue;
    for (uint64_t number = 0; number < IdFingerprints::kMaxTables; ++number) {
      const std::string name = name_of_table(source, number);
      if (!names && !disk.open(name)) continue;
      std::map<uint64_t, uint64_t> sizes;
      if (load_file(name, [&](Reader& in) { decode_fingerprints(in, history, sizes); })) {
        for (const auto& [table, size] : sizes) history.fingerprints().note_saved(table, size);
      } else {
        tracked.ids_in_file = 0;  // The log may still have what that file has lost.
        tracked.only_in_memory = true;
      }
    }
    // The records may be those that this disk has kept as the controller's neighbour.
    const auto is_saved = [](const auto& each) { return each.second.saved_size > 0; };
    if (history.first() > 1 && std::ranges::none_of(history.fingerprints().tables(), is_saved))
      tracked.ids_in_file = 0;
    for (const std::string& name :
         tracked.archive->load(disk, names.value_or(std::vector<std::string>()))) {
      findings.push_back(fmt::format("The file {} is damaged.", name));
      tracked.ids_in_file = 0;
    }
  }
  return findings;
}

bool IdSnapshots::lacks_ids(Source source) const {
  const Tracked& tracked = tracked_.at(source);
  return tracked.history.missing() ||
         tracked.ids_in_file < std::min(tracked.ids_before_entries, tracked.history.chain().count);
}

std::optional<IdSnapshots::ArchiveJob> IdSnapshots::take_archive_job(
    const std::function<Index(Source)>& floor) {
  for (auto& [source, tracked] : tracked_) {
    if (!tracked.archive) continue;
    if (auto job = tracked.archive->take_job(tracked.history, floor(source)))
      return ArchiveJob{source, std::move(*job)};
  }
  return std::nullopt;
}

void IdSnapshots::finish_archive_job(const ArchiveJob& job) {
  Tracked& tracked = tracked_.at(job.source);
  tracked.archive->finish_job(job.job, tracked.history);
}

void IdSnapshots::archive(Disk& disk) {
  std::optional<ArchiveJob> job = take_archive_job([](Source) { return Index(); });
  if (job && job->job.run(disk)) finish_archive_job(*job);
}

bool IdSnapshots::needs(SegmentNumber segment) const {
  return std::ranges::any_of(tracked_, [&](const auto& each) {
    const Tracked& tracked = each.second;
    return tracked.unsaved_from.value_or(kNoSegment) <= segment ||
           tracked.saving_from.value_or(kNoSegment) <= segment;
  });
}

void IdSnapshots::note_saved_before(SegmentNumber segment) {
  for (auto& [source, tracked] : tracked_) {
    if (tracked.unsaved_from) tracked.unsaved_from = std::max(*tracked.unsaved_from, segment);
  }
}

// Fetched ids are saved once they are complete, or a liar could cause a write with each one.
void IdSnapshots::begin_saving(std::optional<SegmentNumber> through) {
  for (auto& [source, tracked] : tracked_) {
    const bool incomplete = tracked.history.missing().has_value();
    const bool completed = std::exchange(tracked.was_incomplete, incomplete) && !incomplete;
    const bool due = through && tracked.unsaved_from.value_or(kNoSegment) <= *through;
    if (!std::exchange(tracked.only_in_memory, false) && !completed && !due) continue;
    tracked.saving_from = std::exchange(tracked.unsaved_from, {}).value_or(kNoSegment);
    const IdChain& chain = tracked.history.chain();
    Saving& saving = saving_.emplace_back(Saving{source, 1, chain.count, 0, chain.begins_after});
    const IdFingerprints& fingerprints = tracked.history.fingerprints();
    for (const auto& [number, table] : fingerprints.tables()) {
      if (table.size != table.saved_size && !fingerprints.is_surplus(number))
        saving.tables.emplace_back(number, table.size);
    }
  }
}

IdSnapshots::Piece IdSnapshots::take_piece() {
  Saving& saving = saving_.front();
  Piece piece =
      saving.next_table < saving.tables.size() ? take_fingerprints(saving) : take_records(saving);
  piece.source = saving.source;
  has_taken_last_piece_ = piece.is_last;
  piece.offset = saving.offset;
  saving.offset = piece.ends_file ? 0 : saving.offset + piece_bytes(piece.content);
  return piece;
}

// A bucket only grows, so the file gets all that the table had when the save began.
IdSnapshots::Piece IdSnapshots::take_fingerprints(Saving& saving) {
  const IdHistory& history = tracked_.at(saving.source).history;
  const uint64_t number = saving.tables[saving.next_table].first;
  const auto& tables = history.fingerprints().tables();
  const auto table = tables.find(number);
  const bool is_kept =
      table != tables.end() && history.chain().begins_after == saving.chain_begins_after;

  Piece piece{.file = name_of_table(saving.source, number)};
  Writer out(piece.content);
  out(saving.chain_begins_after, number);
  size_t& bucket = saving.next_bucket;
  while (is_kept && bucket < IdFingerprints::kBuckets && piece.content.size() < kPieceBytes) {
    for (const uint64_t fingerprint : table->second.buckets[bucket++]) out(fingerprint);
  }
  piece.ends_file = !is_kept || bucket == IdFingerprints::kBuckets;
  if (piece.ends_file) {
    bucket = 0;
    ++saving.next_table;
  }
  return piece;
}

// The history may move on between pieces. What it drops meanwhile is no longer needed, and what it
// gains is in `unsaved_from`. The hash chain tells at the next start which records are right.
IdSnapshots::Piece IdSnapshots::take_records(Saving& saving) {
  const Source source = saving.source;
  uint64_t& next = saving.next;
  uint64_t& last = saving.last;
  const IdHistory& history = tracked_.at(source).history;
  next = std::max(next, history.first());
  last = std::min(last, history.chain().count);

  Piece piece{.file = name_of(source)};
  piece.content.reserve(sizeof next + kPieceRecords * sizeof(IdRecord));
  Writer out(piece.content);
  out(next | kHasContentHashes);
  for (size_t count = 0; count < kPieceRecords && next <= last; ++count) {
    const IdRecord record = history.record(next++);
    id_record_fields(out, record);
  }
  piece.ends_file = piece.is_last = next > last;
  return piece;
}

void IdSnapshots::finish_piece(const Piece& piece, bool succeeded) {
  if (succeeded && !piece.is_last) return;
  Tracked& tracked = tracked_.at(piece.source);
  const Saving& saving = saving_.front();
  if (succeeded && tracked.history.chain().begins_after == saving.chain_begins_after) {
    for (const auto& [number, size] : saving.tables)
      tracked.history.fingerprints().note_saved(number, size);
  }
  saving_.pop_front();
  has_taken_last_piece_ = false;
  const SegmentNumber from = std::exchange(tracked.saving_from, {}).value_or(kNoSegment);
  if (succeeded) return;
  tracked.only_in_memory = true;
  if (from < tracked.unsaved_from.value_or(kNoSegment)) tracked.unsaved_from = from;
}

}  // namespace toruscast
