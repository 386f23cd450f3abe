#include "state/shelf.h"

#include <charconv>

#include "base/limits.h"
#include "wire/codec.h"

namespace toruscast::state {
namespace {

constexpr std::string_view kPrefix = "state-";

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
  explicit Chore(const Shelf& shelf)
      : disk(shelf.disk_), to_write(shelf.unsaved_), to_remove(shelf.unwanted_) {}

  Result<> run() override {
    for (const Label& label : to_remove) (void)disk.remove(name_of(label));  // it may be lost
    for (const auto& [label, value] : to_write) {
      TRY(with_advice(write_file(disk, name_of(label), *value)));
    }
    return with_advice(disk.sync_directory());
  }

  Disk& disk;
  const decltype(unsaved_) to_write;
  const std::vector<Label> to_remove;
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
  auto chore = std::make_unique<Chore>(*this);
  unwanted_.clear();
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
