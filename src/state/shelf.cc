#include "state/shelf.h"

#include <charconv>

#include "base/limits.h"
#include "wire/codec.h"

namespace toruscast::state {
namespace {

constexpr std::string_view kPrefix = "state-";
// At most one chore begins in a turn. So the files of a large table take a small part of many
// turns, and the log's own chores do not wait behind hundreds of syncs.
constexpr size_t kFilesPerChore = 16;

struct alignas(kBlockBytes) FileBlock {
  std::array<uint8_t, kBlockBytes> bytes{};
};

std::string name_of(const Shelf::Label& label) {
  return fmt::format("{}{}-{}", kPrefix, label.first, to_hex(label.second));
}

// A file is the value's length as a u32, the value, and zeros to the end of the block.
Result<> write_file(Disk& disk, const std::string& name, ByteSpan value) {
  Bytes content;
  Writer{content}(value);
  std::vector<FileBlock> blocks((content.size() + kBlockBytes - 1) / kBlockBytes);
  auto* aligned = reinterpret_cast<uint8_t*>(blocks.data());
  copy_bytes(content, aligned);

  (void)disk.remove(name);  // there may be a rotten one
  const auto file = disk.create(name);
  TRY(file);
  TRY((*file)->write(0, {aligned, blocks.size() * kBlockBytes}));
  return (*file)->sync();
}

// Empty if it cannot be read.
Bytes read_file(Disk& disk, const std::string& name) {
  Bytes content(kMaxEntryBytes);
  const auto size = disk.open(name).and_then([&](auto file) { return file->read(0, content); });
  ByteSpan value;
  Reader{ByteSpan(content).first(size.value_or(0))}(value);
  return {value.begin(), value.end()};
}

}  // namespace

struct Shelf::Chore final : Commit {
  explicit Chore(Disk& disk) : disk(disk) {}

  Result<> run() override {
    for (const Label& label : to_remove) (void)disk.remove(name_of(label));  // it may be lost
    for (const auto& [label, value] : to_write) {
      TRY(with_advice(write_file(disk, name_of(label), *value)));
    }
    return with_advice(disk.sync_directory());
  }

  Disk& disk;
  decltype(unsaved_) to_write;
  std::vector<Label> to_remove;
};

Result<> Shelf::open(const std::function<void(Source, const Value&)>& on_value) {
  const auto names = disk_.list();
  TRY(names);
  for (const std::string& name : *names) {
    if (!name.starts_with(kPrefix)) continue;
    const Bytes bytes = read_file(disk_, name);
    Label label{Source(), sha256(bytes)};
    std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), label.first.value);
    if (const auto value = decode_value(bytes); value && name == name_of(label)) {
      // The last run may have been killed between the write and the sync.
      TRY(disk_.open(name).and_then([](auto file) { return file->sync(); }));
      saved_.insert(label);
      on_value(label.first, *value);
    } else {
      TRY(disk_.remove(name));
    }
  }
  return saved_.empty() ? Result<>() : disk_.sync_directory();
}

std::optional<Bytes> Shelf::read(const Label& label) {
  if (const auto waiting = unsaved_.find(label); waiting != unsaved_.end()) return *waiting->second;
  if (!saved_.contains(label)) return std::nullopt;
  Bytes value = read_file(disk_, name_of(label));
  if (sha256(value) == label.second) return value;
  remove(label);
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

bool Shelf::has_room() const { return unsaved_bytes_ < kMaxUnsavedStateBytes; }

void Shelf::add(const Label& label, Bytes value) {
  if (has(label)) return;
  unsaved_bytes_ += kBlockBytes + value.size();
  unsaved_.emplace(label, std::make_shared<const Bytes>(std::move(value)));
}

void Shelf::remove(const Label& label) {
  if (saved_.erase(label) > 0) unwanted_.push_back(label);
}

std::unique_ptr<Commit> Shelf::begin_chore() {
  if (busy_ || (unsaved_.empty() && unwanted_.empty())) return nullptr;
  auto chore = std::make_unique<Chore>(disk_);
  // All removals go first, since a file that was found rotten may be waiting to be written again.
  const size_t removals = std::min(unwanted_.size(), kFilesPerChore);
  chore->to_remove.assign(unwanted_.end() - removals, unwanted_.end());
  unwanted_.resize(unwanted_.size() - removals);
  const auto end = std::ranges::next(unsaved_.begin(), kFilesPerChore - removals, unsaved_.end());
  chore->to_write.insert(unsaved_.begin(), end);
  busy_ = true;
  return chore;
}

void Shelf::finish_chore(std::unique_ptr<Commit> chore) {
  for (const auto& [label, value] : static_cast<const Chore&>(*chore).to_write) {
    unsaved_bytes_ -= kBlockBytes + value->size();
    unsaved_.erase(label);
    saved_.insert(label);
  }
  busy_ = false;
}

}  // namespace toruscast::state
