#include "state/shelf.h"

#include <charconv>
#include <utility>

#include "base/limits.h"
#include "base/parse_number.h"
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
    if (limit) TRY(with_advice(write_limit(disk, *limit)));
    TRY(with_advice(write_checkpoints(disk, checkpoints)));
    for (const Label& label : to_remove) (void)disk.remove(name_of(label));  // it may be lost
    if (may_defer) defer_if_room_is_short();
    std::vector<NamedBytes> files;
    for (const auto& [label, value] : to_write) files.push_back(file_of(label, *value));
    TRY(with_advice(replace_files(disk, kDraftName, files)));
    if (!to_write.empty()) free_bytes = disk.free_bytes();
    return with_advice(disk.sync_directory());
  }

  // Another writer may have filled the disk since it was last measured. The log and the large
  // values then hear what these files would leave free, and make room for them first if they can.
  void defer_if_room_is_short() {
    uint64_t bytes = 0;
    for (const auto& [label, value] : to_write) bytes += kBlockBytes + value->size();
    const std::optional<uint64_t> free = to_write.empty() ? std::nullopt : disk.free_bytes();
    if (!free || *free >= bytes + kLogBacklogBytes) return;
    free_bytes = *free - std::min(*free, bytes);
    to_write.clear();
  }

  Disk& disk;
  bool may_defer = false;
  decltype(unsaved_) to_write;
  std::vector<Label> to_remove;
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
    const std::optional<Label> label = label_of(name);
    if (!label) continue;
    Result<Bytes> content = read_file(disk_, name);
    if (!content && first_read_error_.empty()) first_read_error_ = content.error();
    const Bytes bytes = std::move(content).value_or(Bytes());
    const auto value = sha256(bytes) == label->second ? decode_value(bytes) : std::nullopt;
    was_read_whole_ &= value.has_value();
    if (value) saved_.insert(*label);
    if (value && observer_) observer_(label->first, *value);
    on_file(*label, value ? &*value : nullptr);
  }
  return {};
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
  if (const auto waiting = unsaved_.find(label); waiting != unsaved_.end()) return *waiting->second;
  if (!saved_.contains(label)) return std::nullopt;
  Bytes value = read_file(disk_, name_of(label)).value_or(Bytes());
  if (sha256(value) == label.second) return value;
  saved_.erase(label);
  return std::nullopt;
}

bool Shelf::is_at_hand(const Label& label) {
  if (!saved_.contains(label)) return true;
  const auto file = disk_.open(name_of(label));
  if (!file) return true;  // read() will fail at once
  const uint64_t bytes = std::clamp<uint64_t>((*file)->size().value_or(0), 1, kMaxEntryBytes);
  (*file)->prefetch(0, bytes);
  return (*file)->is_cached(0) && (*file)->is_cached(bytes - 1);
}

bool Shelf::has_room(size_t after_bytes) const {
  return unsaved_bytes_ + after_bytes < kMaxUnsavedStateBytes;
}

void Shelf::add(const Label& label, Bytes value) {
  if (has(label)) return;
  if (const auto decoded = observer_ ? decode_value(value) : std::nullopt)
    observer_(label.first, *decoded);
  unsaved_bytes_ += kBlockBytes + value.size();
  unsaved_.emplace(label, std::make_shared<const Bytes>(std::move(value)));
}

Result<> Shelf::save_now(const Label& label, ByteSpan value) {
  TRY(replace_files(disk_, kDraftName, std::array{file_of(label, value)}));
  TRY(disk_.sync_directory());
  saved_.insert(label);
  return {};
}

void Shelf::remove(const Label& label) {
  if (const auto waiting = unsaved_.extract(label))
    unsaved_bytes_ -= kBlockBytes + waiting.mapped()->size();
  saved_.erase(label);
  unwanted_.push_back(label);
  ++removals_asked_;
}

bool Shelf::has_work() const {
  return !unsaved_.empty() || !unwanted_.empty() || limit_to_record_ ||
         !checkpoint_changes_.empty();
}

Result<> Shelf::run_chores_now() {
  while (auto chore = begin_chore()) {
    busy_ = false;
    TRY(chore->run());
    finish_chore(std::move(chore));
  }
  return {};
}

std::unique_ptr<Commit> Shelf::begin_chore() {
  if (busy_ || !has_work()) return nullptr;
  auto chore = std::make_unique<Chore>(disk_);
  chore->limit = std::exchange(limit_to_record_, {});
  chore->checkpoints = checkpoint_changes_;
  chore->may_defer = !has_deferred_;
  // All removals go first, since a file that was found rotten may be waiting to be written again.
  const size_t removals = std::min(unwanted_.size(), kFilesPerChore);
  chore->to_remove.assign(unwanted_.begin(), unwanted_.begin() + removals);
  unwanted_.erase(unwanted_.begin(), unwanted_.begin() + removals);
  const auto end = std::ranges::next(unsaved_.begin(), kFilesPerChore - removals, unsaved_.end());
  chore->to_write.insert(unsaved_.begin(), end);
  busy_ = true;
  return chore;
}

std::optional<uint64_t> Shelf::finish_chore(std::unique_ptr<Commit> chore) {
  const auto& finished = static_cast<const Chore&>(*chore);
  for (const auto& [label, value] : finished.to_write) {
    const auto waiting = unsaved_.find(label);
    if (waiting == unsaved_.end() || waiting->second != value) continue;  // It has been removed.
    unsaved_bytes_ -= kBlockBytes + value->size();
    unsaved_.erase(waiting);
    saved_.insert(label);
  }
  for (const auto& [source, seq] : finished.checkpoints) {
    if (checkpoint_changes_.at(source) == seq) checkpoint_changes_.erase(source);
  }
  removals_done_ += finished.to_remove.size();
  has_deferred_ = finished.to_write.empty() && finished.free_bytes;
  busy_ = false;
  return finished.free_bytes;
}

}  // namespace toruscast::state
