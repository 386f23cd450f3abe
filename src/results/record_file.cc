#include "results/record_file.h"

#include "log/replace_file.h"

namespace toruscast::results {
namespace {

constexpr uint64_t kMaxReadBytes = 256 * MiB;
constexpr uint32_t kFormat = 1;

size_t whole_blocks(size_t bytes) { return (bytes + kBlockBytes - 1) / kBlockBytes; }

size_t batch_bytes(ByteSpan records) {
  return whole_blocks(encoded_bytes(kFormat, Digest(), records)) * kBlockBytes;
}

Digest owner_digest(const Settings& settings, uint64_t epoch, NodeId node) {
  return sha256(FixedBuffer<44>(settings.cluster, epoch, node).bytes());
}

Digest checksum(const Digest& owner, const Digest& of_records) {
  return sha256(FixedBuffer<64>(owner, of_records).bytes());
}

// A batch is the format's number, the checksum, the records, and zeros to the end of the block.
Bytes encode_batch(const Digest& owner, ByteSpan records) {
  Bytes bytes;
  bytes.reserve(batch_bytes(records));
  Writer{bytes}(kFormat, checksum(owner, sha256(records)), records);
  return bytes;
}

}  // namespace

struct RecordFile::Chore final : Commit {
  Chore(Disk& disk, std::string name, const Digest& owner)
      : disk(disk), name(std::move(name)), owner(owner) {}

  Result<> run() override {
    end_offset = offset + batch_bytes(records);
    const Bytes batch = encode_batch(owner, std::exchange(records, {}));
    if (!(file ? write_synced(*file, offset, batch) : replace_with(batch))) file.reset();
    return {};
  }

  Result<> replace_with(ByteSpan batch) {
    TRY(replace_file(disk, "draft-of-" + name, name, batch).map([this](auto made) {
      file = std::move(made);
    }));
    return disk.sync_directory();
  }

  Disk& disk;
  const std::string name;
  const Digest owner;
  std::shared_ptr<File> file;  // null before it runs for a snapshot, and afterwards for a failure
  uint64_t offset = 0;
  uint64_t end_offset = 0;
  Bytes records;  // until it runs
  uint64_t version = 0;
};

RecordFile::RecordFile(Disk& disk, RecordStore& store, const Settings& settings, Options options)
    : disk_(disk),
      store_(store),
      options_(std::move(options)),
      owner_(owner_digest(settings, settings.epoch, settings.self)) {
  const auto file = disk.open(options_.name);
  if (!file) return;
  Bytes content(std::min((*file)->size().value_or(0), kMaxReadBytes));
  content.resize((*file)->read(0, content).value_or(0));
  std::vector<Digest> owners{owner_};
  for (const auto& [epoch, node] : options_.former_ids)
    owners.push_back(owner_digest(settings, epoch, node));
  for (size_t offset = 0; offset < content.size();) {
    Reader in(ByteSpan(content).subspan(offset));
    uint32_t format = 0;
    Digest hash{};
    ByteSpan records;
    in(format, hash, records);
    if (!in.ok() || format != kFormat) return;
    const auto has_written = [&, of_records = sha256(records)](const Digest& owner) {
      return hash == checksum(owner, of_records);
    };
    const auto has_node_written = [&](uint32_t node) {
      return has_written(owner_digest(settings, settings.epoch, NodeId(node)));
    };
    if (std::ranges::none_of(owners, has_written) &&
        !(options_.counts_from_any_node &&
          std::ranges::any_of(std::views::iota(0u, settings.shape.nodes()), has_node_written)))
      return;
    // Such a file is written again under this node's present id, so that it can be passed on.
    if (options_.counts_from_any_node && !has_written(owner_)) saved_version_ = UINT64_MAX;
    store.replay(records);
    offset += batch_bytes(records);
  }
}

Time RecordFile::due_at() const {
  return is_busy_ || store_.version() == saved_version_ ? Time::max() : syncs_.available_at();
}

std::unique_ptr<Commit> RecordFile::begin_chore(Time now) {
  if (now < due_at()) return nullptr;
  syncs_.spend(1, now);
  is_busy_ = true;
  auto chore = std::make_unique<Chore>(disk_, options_.name, owner_);
  chore->version = store_.version();
  std::optional<Bytes> records = store_.take_records();
  const uint64_t max_bytes = std::max(options_.max_bytes, 2 * snapshot_bytes_);
  if (file_ && records && file_bytes_ + batch_bytes(*records) <= max_bytes) {
    chore->file = file_;
    chore->offset = file_bytes_;
    chore->records = std::move(*records);
  } else {
    chore->records = store_.snapshot();
  }
  return chore;
}

void RecordFile::finish_chore(std::unique_ptr<Commit> chore) {
  const auto& finished = static_cast<const Chore&>(*chore);
  is_busy_ = false;
  file_ = finished.file;
  if (!file_) return;
  file_bytes_ = finished.end_offset;
  if (finished.offset == 0) snapshot_bytes_ = file_bytes_;
  saved_version_ = finished.version;
}

}  // namespace toruscast::results
