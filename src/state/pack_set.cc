#include "state/pack_set.h"

#include <utility>

#include "base/limits.h"

namespace toruscast::state {
namespace {

// One compaction takes packs until it has this much to write or to read, or this many files.
constexpr uint64_t kCompactedLiveBytes = 512 * KiB;
constexpr uint64_t kCompactedBytes = 4 * MiB;
constexpr size_t kCompactedPacks = 16;
// Removed values may always take as much room as the others. They may take more within all of these
// limits, since the longer a pack stays, the less of it has to be read and written again.
constexpr int64_t kMostDeadPerLiveByte = 3;
constexpr int64_t kMostBytesPerValue = 64 * KiB;
constexpr uint64_t kMostSpareDeadBytes = 128 * MiB;
constexpr uint64_t kFreeBytesPerDeadByte = 4;
// One part in this many of the disk does not count as free, or many nodes that share it would fill
// it.
constexpr uint64_t kSparedPartOfDisk = 5;
// A name is brought up to date once its unlisted removals outnumber both this and the values left.
constexpr uint32_t kFewRemovals = 16;
// Values that lie closer together are read from the disk in one piece.
constexpr uint64_t kReadGapBytes = 32 * KiB;
// With one more value, a piece stays within the 128 KiB that Linux may read ahead at a time.
constexpr uint64_t kReadPieceBytes = 64 * KiB;

// Returns the index, and asks the disk for the values that have not been removed.
Result<PackIndex> prepare_to_read(File& file, const PackName& name) {
  file.stop_reading_ahead();
  file.prefetch(0, sizeof(uint32_t) + kMaxPackValues * kPackItemBytes);
  Result<PackIndex> index = read_pack_index(file, name);
  TRY(index);
  uint64_t begin = 0;
  uint64_t end = 0;
  for (const auto& [label, item] : *index) {
    if (name.removed[item.number]) continue;
    if (end == 0 || item.offset > end + kReadGapBytes || end - begin >= kReadPieceBytes) {
      if (end > 0) file.prefetch(begin, end - begin);
      begin = item.offset;
    }
    end = uint64_t{item.offset} + item.size;
  }
  if (end > 0) file.prefetch(begin, end - begin);
  return index;
}

}  // namespace

uint64_t PackSet::Job::bytes() const {
  uint64_t bytes = 0;
  for (const auto& [label, item] : values_.index()) bytes += kPackItemBytes + item.size;
  for (const Victim& victim : victims_) bytes += victim.live_bytes;
  return bytes;
}

void PackSet::Job::drop_writes() {
  values_ = {};
  victims_.clear();
}

// A pack that is lost has no values to bring back. Any other failure must not pass for a removal.
Result<> PackSet::Job::remove(Disk& disk) const {
  for (const std::string& name : unwanted_) std::ignore = disk.remove(name);
  for (const auto& [from, to] : renames_) {
    const Result<> renamed = disk.rename(from, to);
    if (renamed) continue;
    const Result<std::vector<std::string>> names = disk.list();
    if (!names || std::ranges::count(*names, from) > 0) return renamed;
  }
  return {};
}

Result<> PackSet::Job::write(Disk& disk, const std::string& draft) {
  if (!values_.index().empty()) {
    const Result<PackName> name = values_.write(disk, draft, serial_);
    TRY(name);
    written_ = *name;
  }
  compact(disk, draft);
  return {};
}

// It does not check the values. Whoever reads one later finds its damage.
Result<> PackSet::Job::read_victim(Disk& disk, const Victim& victim) {
  const Result<std::shared_ptr<File>> file = disk.open(victim.file);
  TRY(file);
  const Result<PackIndex> index = prepare_to_read(**file, victim.name);
  TRY(index);
  if (index->empty()) return fail("its index is damaged");
  for (const auto& [label, item] : *index) {
    if (victim.name.removed[item.number]) continue;
    Result<Bytes> value = read_pack_item(**file, item);
    TRY(value);
    survivors_.emplace_back(label, Place{victim.pack, item}, std::move(*value));
  }
  return {};
}

// Nothing rests on it, so no failure stops the node.
void PackSet::Job::compact(Disk& disk, const std::string& draft) {
  for (Victim& victim : victims_) victim.is_unreadable = !read_victim(disk, victim);
  if (survivors_.empty()) return;
  PackWriter writer;
  for (const auto& [label, place, value] : survivors_) writer.add(label, value);
  const Result<PackName> name = writer.write(disk, draft, serial_ + 1);
  has_compaction_failed_ = !name;
  if (!name) return;
  compacted_ = *name;
  compacted_index_ = writer.index();
}

Result<> PackSet::open(const PackName& name, const OnValue& on_value) {
  next_serial_ = std::max(next_serial_, name.serial + 1);
  const Result<std::shared_ptr<File>> file = disk_.open(name.to_string());
  const Result<PackIndex> index =
      file.and_then([&](const auto& opened) { return prepare_to_read(*opened, name); });
  if (!index || index->empty()) {
    damaged_.push_back(name.to_string());
    TRY(index);
    return {};
  }
  const PackId id = add(name, *index);
  Result<> first_error;
  for (const auto& [label, item] : *index) {
    if (name.removed[item.number]) continue;
    Result<Bytes> value = read_pack_item(**file, item);
    if (!value && first_error) first_error = tl::unexpected(value.error());
    on_value(label, {id, item}, std::move(value).value_or(Bytes()));
  }
  return first_error;
}

void PackSet::remove_damaged() {
  std::ranges::move(std::exchange(damaged_, {}), std::back_inserter(unwanted_));
}

PackSet::PackId PackSet::add(const PackName& name, const PackIndex& index) {
  Pack& pack = packs_[++last_id_] = {name, name.to_string()};
  for (const auto& [label, item] : index) {
    const bool is_live = !name.removed[item.number];
    (is_live ? pack.live_bytes : pack.dead_bytes) += kPackItemBytes + item.size;
    if (is_live) ++pack.live_values;
  }
  count(pack, 1);
  if (pack.live_values == 0) empty_.insert(last_id_);
  return last_id_;
}

void PackSet::count(const Pack& pack, int64_t sign) {
  if (pack.is_unreadable || pack.live_values == 0) return;
  live_values_ += sign * pack.live_values;
  live_bytes_ += sign * static_cast<int64_t>(pack.live_bytes);
  dead_bytes_ += sign * static_cast<int64_t>(pack.dead_bytes);
}

// A job may rename the file at any moment, so the old name is tried first.
std::shared_ptr<File> PackSet::file_of(Place place) const {
  const Pack& pack = packs_.at(place.pack);
  Result<std::shared_ptr<File>> file = disk_.open(pack.file);
  if (!file && !pack.next_file.empty()) file = disk_.open(pack.next_file);
  return std::move(file).value_or(nullptr);
}

Result<Bytes> PackSet::read(Place place) const {
  const std::shared_ptr<File> file = file_of(place);
  return file ? read_pack_item(*file, place.item) : fail("cannot open its pack");
}

void PackSet::remove(Place place) {
  Pack& pack = packs_.at(place.pack);
  INVARIANT(!pack.name.removed[place.item.number]);
  count(pack, -1);
  pack.name.removed.set(place.item.number);
  pack.live_bytes -= kPackItemBytes + place.item.size;
  pack.dead_bytes += kPackItemBytes + place.item.size;
  --pack.live_values;
  count(pack, 1);
  (pack.live_values == 0 ? empty_ : unrecorded_).insert(place.pack);
  if (++pack.unrecorded_values > std::max(pack.live_values, kFewRemovals))
    outdated_.insert(place.pack);
}

void PackSet::note_free_bytes(uint64_t bytes, uint64_t disk_bytes) {
  free_bytes_ = bytes - std::min(bytes, disk_bytes / kSparedPartOfDisk);
}

bool PackSet::needs_compaction() const {
  const auto to_spare =
      static_cast<int64_t>(std::min(kMostSpareDeadBytes, free_bytes_ / kFreeBytesPerDeadByte));
  const int64_t allowed = std::min({kMostDeadPerLiveByte * live_bytes_,
                                    kMostBytesPerValue * live_values_ - live_bytes_, to_spare});
  return !has_compaction_failed_ &&
         dead_bytes_ > std::max(live_bytes_, allowed) + int64_t{kBlockBytes};
}

bool PackSet::has_work(bool may_compact) const {
  return !empty_.empty() || !unwanted_.empty() || (may_compact && needs_compaction());
}

// Only packs that are over half empty, so that compactions never write more than they free.
std::vector<PackSet::Job::Victim> PackSet::choose_victims() const {
  std::multimap<double, PackId> by_use;
  for (const auto& [id, pack] : packs_) {
    if (!pack.is_unreadable && pack.dead_bytes > pack.live_bytes)
      by_use.emplace(static_cast<double>(pack.live_bytes) / static_cast<double>(pack.dead_bytes),
                     id);
  }
  std::vector<Job::Victim> victims;
  Pack sum;
  for (const auto& [use, id] : by_use) {
    const Pack& pack = packs_.at(id);
    if (sum.live_values + pack.live_values > kMaxPackValues) break;
    victims.push_back(
        {id, pack.next_file.empty() ? pack.file : pack.next_file, pack.name, pack.live_bytes});
    sum.live_values += pack.live_values;
    sum.live_bytes += pack.live_bytes;
    sum.dead_bytes += pack.dead_bytes;
    if (sum.live_bytes >= kCompactedLiveBytes || victims.size() == kCompactedPacks ||
        sum.live_bytes + sum.dead_bytes >= kCompactedBytes)
      break;
  }
  return victims;
}

PackSet::Job PackSet::begin_job(bool records_removals, bool may_compact) {
  Job job;
  job.serial_ = std::exchange(next_serial_, next_serial_ + 2);
  job.unwanted_ = std::exchange(unwanted_, {});
  for (const PackId id : std::exchange(empty_, {})) {
    job.unwanted_.push_back(std::move(packs_.extract(id).mapped().file));
    unrecorded_.erase(id);
    outdated_.erase(id);
  }
  for (const PackId id : std::set(records_removals ? unrecorded_ : outdated_)) {
    Pack& pack = packs_.at(id);
    pack.next_file = pack.name.to_string();
    pack.unrecorded_values = 0;
    job.renames_.emplace_back(pack.file, pack.next_file);
    renaming_.push_back(id);
    unrecorded_.erase(id);
  }
  outdated_.clear();
  if (may_compact && needs_compaction()) job.victims_ = choose_victims();
  return job;
}

void PackSet::finish_job(const Job& job, const OnWritten& on_written) {
  for (const PackId id : std::exchange(renaming_, {})) {
    Pack& pack = packs_.at(id);
    pack.file = std::exchange(pack.next_file, {});
  }
  for (const Job::Victim& victim : job.victims_) {
    if (!victim.is_unreadable) continue;
    Pack& pack = packs_.at(victim.pack);
    count(pack, -1);
    pack.is_unreadable = true;
  }
  has_compaction_failed_ = job.has_compaction_failed_ || (has_compaction_failed_ && !job.written_);
  if (job.written_) {
    const PackId id = add(*job.written_, job.values_.index());
    for (const auto& [label, item] : job.values_.index()) on_written(label, {}, {id, item});
  }
  if (job.compacted_) {
    const PackId id = add(*job.compacted_, job.compacted_index_);
    for (const auto& [label, item] : job.compacted_index_)
      on_written(label, std::get<Place>(job.survivors_[item.number]), {id, item});
  }
}

}  // namespace toruscast::state
