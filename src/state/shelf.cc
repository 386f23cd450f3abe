#include "state/shelf.h"

#include <charconv>
#include <utility>

#include "base/limits.h"
#include "base/parse_number.h"
#include "log/level_mark.h"
#include "log/replace_file.h"
#include "wire/codec.h"

namespace toruscast::state {
namespace {

constexpr std::string_view kPrefix = "state-";
// The name of a value's file begins so until it is synced.
constexpr char kDraftName[] = "draft-of-state";
// An empty file, whose name ends in the number.
constexpr std::string_view kLimitPrefix = "max-state-keys-";
// At most one chore begins in a turn. So the files of a large table take a small part of many
// turns, and the log's own chores do not wait behind hundreds of syncs.
constexpr size_t kFilesPerChore = 16;
// Fewer values get their own files, which never have to be compacted.
constexpr size_t kLeastPackValues = 8;
// What a value for a pack counts for beside its bytes. It bounds how many of them one step saves.
constexpr size_t kPackedOverheadBytes = 512;

std::string name_of(const Shelf::Label& label) {
  return fmt::format("{}{}-{}", kPrefix, label.first, to_hex(label.second));
}

// Nothing if no value's file has such a name.
std::optional<Shelf::Label> label_of(const std::string& name) {
  Shelf::Label label;
  constexpr size_t kDigits = 2 * sizeof(Digest);
  if (!name.starts_with(kPrefix) || name.size() < kPrefix.size() + kDigits) return std::nullopt;
  const char* digits = name.data() + name.size() - kDigits;
  std::from_chars(name.data() + kPrefix.size(), digits, label.first.value);
  for (uint8_t& byte : label.second) {
    std::from_chars(digits, digits + 2, byte, 16);
    digits += 2;
  }
  return name == name_of(label) ? std::optional(label) : std::nullopt;
}

// Those that the folder's files record. There is more than one only after a crash.
std::set<size_t> recorded_limits(Disk& disk) {
  std::set<size_t> limits;
  for (const std::string& name : disk.list().value_or(std::vector<std::string>())) {
    if (!name.starts_with(kLimitPrefix)) continue;
    size_t limit = 0;
    if (parse_number(name.substr(kLimitPrefix.size()), limit)) limits.insert(limit);
  }
  return limits;
}

Result<> write_limit(Disk& disk, size_t limit) {
  const auto name = [](size_t keys) { return fmt::format("{}{}", kLimitPrefix, keys); };
  std::set<size_t> others = recorded_limits(disk);
  if (others.erase(limit) == 0) (void)disk.create(name(limit));  // the state is safe without it
  TRY(disk.sync_directory());
  for (const size_t other : others) (void)disk.remove(name(other));
  return {};
}

// A file is the value's length as a u32, the value, and zeros to the end of the block.
NamedBytes file_of(const Shelf::Label& label, ByteSpan value) {
  NamedBytes file{name_of(label)};
  Writer{file.bytes}(value);
  return file;
}

// Empty if it is damaged.
Result<Bytes> read_file(Disk& disk, const std::string& name) {
  Bytes content(kMaxEntryBytes);
  const auto size = disk.open(name).and_then([&](auto file) { return file->read(0, content); });
  TRY(size);
  ByteSpan value;
  Reader{ByteSpan(content).first(*size)}(value);
  return Bytes(value.begin(), value.end());
}

}  // namespace

struct Shelf::Chore final : Commit {
  explicit Chore(Disk& disk) : disk(disk) {}

  Result<> run() override {
    const Result<> tidied = tidy();
    must_run_again = lacks_room = is_lack_of_room(tidied);
    if (must_run_again) return {};
    TRY(with_advice(tidied));
    if (may_defer) defer_if_room_is_short();
    const Result<> written = write_values();
    lacks_room = is_lack_of_room(written);
    if (!lacks_room) TRY(with_advice(written));
    if (lacks_room || bytes() > 0) free_bytes = disk.free_bytes();
    return with_advice(disk.sync_directory());
  }

  // Even a rename may need room, for the directory.
  Result<> tidy() {
    if (limit) TRY(write_limit(disk, *limit));
    TRY(write_checkpoints(disk, checkpoints));
    for (const Label& label : to_remove) (void)disk.remove(name_of(label));  // it may be lost
    return packs.remove(disk);
  }

  // After a failure it has only those values that it has written. The others go on waiting.
  Result<> write_values() {
    std::vector<NamedBytes> files;
    for (const auto& [label, value] : to_write) files.push_back(file_of(label, *value));
    const Result<size_t> count =
        replace_files(disk, kDraftName, files, [this] { return is_time_up->load(); });
    planned_files = files.size();
    to_write.erase(std::next(to_write.begin(), static_cast<ptrdiff_t>(count.value_or(0))),
                   to_write.end());
    Result<> written = count.map([](size_t) {});
    if (written && marks_level && packs.bytes() > 0) written = write_level_mark(disk, kFourthLevel);
    if (written) written = packs.write(disk, kDraftName);
    if (!written) packs.drop_writes();
    return written;
  }

  bool has_lacked_room() const override { return lacks_room; }

  uint64_t bytes() const {
    uint64_t sum = packs.bytes();
    for (const auto& [label, value] : to_write) sum += kBlockBytes + value->size();
    return sum;
  }

  // Another writer may have filled the disk since it was last measured. The log and the large
  // values then hear what these files would leave free, and make room for them first if they can.
  void defer_if_room_is_short() {
    const uint64_t needed = bytes();
    const std::optional<uint64_t> free = needed == 0 ? std::nullopt : disk.free_bytes();
    if (!free || *free >= needed + kLogBacklogBytes) return;
    free_bytes = *free - std::min(*free, needed);
    to_write.clear();
    packs.drop_writes();
  }

  Disk& disk;
  bool may_defer = false;
  bool marks_level = false;
  bool lacks_room = false;
  bool must_run_again = false;
  std::shared_ptr<const std::atomic<bool>> is_time_up;
  size_t planned_files = 0;
  std::map<Label, std::shared_ptr<const Bytes>> to_write;  // each to its own file
  std::vector<std::shared_ptr<const Bytes>> packed;        // which `packs` points into
  PackSet::Job packs;
  std::vector<Label> to_remove;
  size_t removals = 0;
  std::optional<size_t> limit;
  CheckpointChanges checkpoints;
  std::optional<uint64_t> free_bytes;
};

Result<> Shelf::open(const OnFile& on_file) {
  const auto names = disk_.list();
  TRY(names);
  // The last run may have been killed before it synced their names.
  if (std::ranges::any_of(*names, [](const auto& name) { return name.starts_with(kPrefix); })) {
    TRY(disk_.sync_directory());
  }
  was_read_whole_ = true;
  for (const std::string& name : *names) {
    if (name.starts_with(kDraftName)) (void)disk_.remove(name);
    Result<> read;
    if (const std::optional<Label> label = label_of(name)) {
      Result<Bytes> content = read_file(disk_, name);
      if (!content) read = tl::unexpected(content.error());
      take_found(*label, {}, std::move(content).value_or(Bytes()), on_file);
    } else if (const std::optional<PackName> pack = PackName::parse(name)) {
      read = packs_.open(*pack, [&](const Label& each, PackSet::Place place, const Bytes& bytes) {
        take_found(each, place, bytes, on_file);
      });
    }
    if (!read && first_read_error_.empty()) first_read_error_ = read.error();
  }
  was_read_whole_ &= !packs_.has_damaged();
  return {};
}

// A crash in a compaction leaves two copies.
void Shelf::take_found(const Label& label, PackSet::Place place, const Bytes& bytes,
                       const OnFile& on_file) {
  if (saved_.contains(label)) return discard(label, place);
  const auto value = sha256(bytes) == label.second ? decode_value(bytes) : std::nullopt;
  was_read_whole_ &= value.has_value();
  if (value) {
    note_saved(label, place);
    if (observer_) observer_(label.first, *value);
  } else {
    damaged_.emplace(label, place);
  }
  on_file(label, value ? &*value : nullptr);
}

// A value's own file has taken the place of a damaged one by that name.
void Shelf::note_saved(const Label& label, PackSet::Place place) {
  saved_.set(label, place);
  while (const auto copy = damaged_.extract(label)) {
    if (copy.mapped() != place) discard(label, copy.mapped());
  }
}

void Shelf::discard(const Label& label, PackSet::Place place) {
  if (place.pack != 0) return packs_.remove(place);
  unwanted_.emplace_back(label);
  ++removals_asked_;
}

size_t Shelf::recorded_limit() const {
  const std::set<size_t> limits = recorded_limits(disk_);
  return limits.empty() ? 0 : *limits.rbegin();
}

std::optional<Seq> Shelf::checkpoint(Source source) const {
  const auto found = checkpoints_.find(source);
  return found == checkpoints_.end() ? std::nullopt : std::optional(found->second);
}

void Shelf::set_checkpoint(Source source, std::optional<Seq> seq) {
  checkpoints_.erase(source);
  if (seq) checkpoints_[source] = *seq;
  checkpoint_changes_[source] = seq;
}

std::optional<Bytes> Shelf::read(const Label& label) {
  if (const auto waiting = unsaved_.find(label); waiting != unsaved_.end())
    return *waiting->second.bytes;
  const std::optional<PackSet::Place> saved = saved_.find(label);
  if (!saved) return std::nullopt;
  const PackSet::Place place = *saved;
  Bytes value =
      (place.pack == 0 ? read_file(disk_, name_of(label)) : packs_.read(place)).value_or(Bytes());
  if (sha256(value) == label.second) return value;
  saved_.erase(label);
  damaged_.emplace(label, place);
  return std::nullopt;
}

bool Shelf::is_at_hand(const Label& label) {
  const std::optional<PackSet::Place> saved = saved_.find(label);
  if (!saved) return true;
  const auto& [pack, item] = *saved;
  const auto file =
      pack == 0 ? disk_.open(name_of(label)).value_or(nullptr) : packs_.file_of(*saved);
  if (!file) return true;  // read() will fail at once
  const uint64_t bytes =
      std::clamp<uint64_t>(pack == 0 ? file->size().value_or(0) : item.size, 1, kMaxEntryBytes);
  file->prefetch(item.offset, bytes);
  return file->is_cached(item.offset) && file->is_cached(item.offset + bytes - 1);
}

size_t Shelf::cost_of(ByteSpan value) const {
  return (allows_packs_ ? kPackedOverheadBytes : kBlockBytes) + value.size();
}

bool Shelf::has_room(size_t after_bytes) const {
  return unsaved_bytes_ + after_bytes < kMaxUnsavedStateBytes;
}

void Shelf::add(const Label& label, Bytes value) {
  if (has(label)) return;
  const std::optional<Value> decoded = decode_value(value);
  if (decoded && observer_) observer_(label.first, *decoded);
  // A start keeps the large value of each message that it finds, so those must go at once.
  const bool is_packable =
      value.size() <= kMaxPackedValueBytes && decoded && decoded->message.blob.empty();
  const size_t cost = cost_of(value);
  unsaved_bytes_ += cost;
  unsaved_.emplace(label,
                   Waiting{std::make_shared<const Bytes>(std::move(value)), cost, is_packable});
}

Result<> Shelf::save_now(const Label& label, ByteSpan value) {
  TRY(replace_files(disk_, kDraftName, std::array{file_of(label, value)}));
  TRY(disk_.sync_directory());
  note_saved(label, {});
  return {};
}

void Shelf::remove(const Label& label) {
  if (const auto waiting = unsaved_.extract(label)) {
    unsaved_bytes_ -= waiting.mapped().cost;
    if (waiting.mapped().has_file) discard(label, {});
  }
  if (const std::optional<PackSet::Place> place = saved_.erase(label)) discard(label, *place);
  while (const auto copy = damaged_.extract(label)) discard(label, copy.mapped());
}

// A chore under way may be writing a value that has been removed since it began.
void Shelf::record_removals() {
  if (!busy_ && !failed_chore_ && !packs_.has_unrecorded_removals()) return;
  if (!unwanted_.empty() && !unwanted_.back()) return;
  unwanted_.emplace_back();
  ++removals_asked_;
}

bool Shelf::has_work(bool may_compact) const {
  return !unsaved_.empty() || !unwanted_.empty() || limit_to_record_ ||
         !checkpoint_changes_.empty() || packs_.has_work(may_compact);
}

Result<> Shelf::run_chores_now() {
  while (auto chore = plan_chore(/*may_compact=*/false)) {
    if (Result<> ran = chore->run(); !ran) {
      postpone(std::move(chore));
      return ran;
    }
    const bool lacks_room = chore->has_lacked_room();
    finish_chore(std::move(chore));
    if (lacks_room) return fail("the disk has no room for the state's files");
  }
  return {};
}

void Shelf::postpone(std::unique_ptr<Commit> chore) {
  busy_ = false;
  failed_chore_ = std::move(chore);
}

std::unique_ptr<Commit> Shelf::begin_chore() { return plan_chore(/*may_compact=*/true); }

std::unique_ptr<Commit> Shelf::plan_chore(bool may_compact) {
  if (busy_ || (!failed_chore_ && !has_work(may_compact))) return nullptr;
  busy_ = true;
  *is_time_up_ = false;
  if (failed_chore_) return std::move(failed_chore_);
  auto chore = std::make_unique<Chore>(disk_);
  chore->limit = std::exchange(limit_to_record_, {});
  chore->checkpoints = checkpoint_changes_;
  chore->is_time_up = is_time_up_;
  chore->may_defer = !has_deferred_;
  chore->marks_level = !has_level_mark_;
  // All removals go first, since a file that was found rotten may be waiting to be written again.
  for (; !unwanted_.empty() && chore->to_remove.size() < kFilesPerChore; unwanted_.pop_front()) {
    if (unwanted_.front()) chore->to_remove.push_back(*unwanted_.front());
    ++chore->removals;
  }
  chore->packs = packs_.begin_job(chore->removals > chore->to_remove.size(), may_compact);
  if (unwanted_.empty())
    choose_values(*chore, std::min(most_files_, kFilesPerChore - chore->to_remove.size()));
  return chore;
}

void Shelf::choose_values(Chore& chore, size_t most_files) {
  const auto packable = std::ranges::count_if(unsaved_ | std::views::values, &Waiting::is_packable);
  const bool has_pack = allows_packs_ && std::cmp_greater_equal(packable, kLeastPackValues);
  for (auto& [label, waiting] : unsaved_) {
    if (has_pack && waiting.is_packable) {
      if (chore.packed.size() == kMaxPackValues) continue;
      chore.packed.push_back(waiting.bytes);
      chore.packs.values().add(label, *waiting.bytes);
    } else if (chore.to_write.size() < most_files) {
      chore.to_write.emplace(label, waiting.bytes);
      waiting.has_file = true;
    }
  }
}

// The value may have been removed meanwhile.
void Shelf::note_written(const Label& label, PackSet::Place from, PackSet::Place to) {
  if (from.pack != 0) return note_moved(label, from, to);
  const auto waiting = unsaved_.extract(label);
  if (!waiting) return packs_.remove(to);
  unsaved_bytes_ -= waiting.mapped().cost;
  note_saved(label, to);
}

// It may also have been found damaged.
void Shelf::note_moved(const Label& label, PackSet::Place from, PackSet::Place to) {
  if (saved_.find(label) == from) {
    saved_.set(label, to);
    return packs_.remove(from);
  }
  for (auto [copy, end] = damaged_.equal_range(label); copy != end; ++copy) {
    if (copy->second == from) return packs_.remove(std::exchange(copy->second, to));
  }
  packs_.remove(to);
}

std::optional<uint64_t> Shelf::finish_chore(std::unique_ptr<Commit> chore) {
  const auto& finished = static_cast<const Chore&>(*chore);
  if (finished.must_run_again) {
    postpone(std::move(chore));
    return std::nullopt;
  }
  for (const auto& [label, value] : finished.to_write) {
    const auto waiting = unsaved_.find(label);
    // Otherwise it has been removed, and so will its file be.
    if (waiting != unsaved_.end() && waiting->second.bytes == value) note_written(label, {}, {});
  }
  packs_.finish_job(finished.packs, std::bind_front(&Shelf::note_written, this));
  if (finished.free_bytes) packs_.note_free_bytes(*finished.free_bytes, disk_bytes_);
  has_level_mark_ |= finished.packs.bytes() > 0;
  for (const auto& [source, seq] : finished.checkpoints) {
    if (checkpoint_changes_.at(source) == seq) checkpoint_changes_.erase(source);
  }
  // The files that a chore has no time to sync are written in vain, so the next one takes fewer.
  if (const size_t files = finished.planned_files; files > 0)
    most_files_ = *is_time_up_ ? (files + 1) / 2 : std::max(most_files_, files + 1);
  removals_done_ += finished.removals;
  has_deferred_ = finished.bytes() == 0 && finished.free_bytes;
  busy_ = false;
  return finished.free_bytes;
}

}  // namespace toruscast::state
