#include "log/id_snapshots.h"

#include "base/limits.h"
#include "log/block_buffer.h"
#include "wire/codec.h"

namespace toruscast {
namespace {

constexpr size_t kMaxFileBytes = kRememberedPublishIds * sizeof(IdRecord) + kBlockBytes;
constexpr SegmentNumber kNoSegment{UINT32_MAX};

std::string name_of(Source source) { return fmt::format("publish-ids-{}", source); }

Bytes encode(const IdHistory& history) {
  Bytes content;
  Writer out(content);
  out(history.first());
  for (uint64_t number = history.first(); number <= history.chain().count; ++number) {
    const IdRecord record = history.record(number);
    id_record_fields(out, record);
  }
  Bytes bytes;
  Writer{bytes}(sha256(content), ByteSpan(content));
  bytes.resize(round_up_to_block(bytes.size()));
  return bytes;
}

// Returns false if the bytes are damaged.
bool decode_into(IdHistory& history, ByteSpan bytes) {
  Digest checksum;
  ByteSpan content;
  Reader{bytes}(checksum, content);
  if (sha256(content) != checksum) return false;
  Reader in(content);
  uint64_t number;
  for (in(number); !in.rest().empty(); ++number) {
    IdRecord record;
    id_record_fields(in, record);
    history.offer(number, record);
  }
  return true;
}

// A crash leaves the old file or the new one.
Result<> replace_file(Disk& disk, const std::string& name, ByteSpan bytes) {
  BlockBuffer buffer;
  const std::span<uint8_t> blocks = buffer.take(bytes.size());
  copy_bytes(bytes, blocks.data());
  const std::string temporary = name + ".new";
  std::ignore = disk.remove(temporary);  // a crash may have left one
  const Result<> written = disk.create(temporary).and_then([&](const auto& file) {
    return file->write(0, blocks).and_then([&] { return file->sync(); });
  });
  if (!written) std::ignore = disk.remove(temporary);  // the disk may be full
  TRY(written);
  TRY(disk.rename(temporary, name));
  return disk.sync_directory();
}

}  // namespace

Result<> IdSnapshots::Batch::write(Disk& disk) const {
  for (const auto& [source, history] : histories) {
    TRY(replace_file(disk, name_of(source), encode(history)));
  }
  return {};
}

void IdSnapshots::add(const Entry& entry, SegmentNumber segment) {
  if (!tracks(entry.source())) return;
  Tracked& tracked = tracked_.at(entry.source());
  tracked.history.add(entry);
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
  for (auto& [source, tracked] : tracked_) {
    const auto file = disk.open(name_of(source));
    if (!file) continue;
    Bytes bytes(std::min<uint64_t>((*file)->size().value_or(0), kMaxFileBytes));
    if ((*file)->read(0, bytes) && decode_into(tracked.history, bytes)) continue;
    findings.push_back(fmt::format("The file {} is damaged.", name_of(source)));
    tracked.only_in_memory = true;
  }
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
IdSnapshots::Batch IdSnapshots::begin_saving(std::optional<SegmentNumber> through) {
  Batch batch;
  for (auto& [source, tracked] : tracked_) {
    const bool incomplete = tracked.history.missing().has_value();
    const bool completed = std::exchange(tracked.was_incomplete, incomplete) && !incomplete;
    const bool due = through && tracked.unsaved_from.value_or(kNoSegment) <= *through;
    if (!std::exchange(tracked.only_in_memory, false) && !completed && !due) continue;
    tracked.saving_from = std::exchange(tracked.unsaved_from, {}).value_or(kNoSegment);
    batch.histories.emplace_back(source, tracked.history);
  }
  return batch;
}

void IdSnapshots::finish_saving(bool succeeded) {
  for (auto& [source, tracked] : tracked_) {
    if (std::exchange(tracked.saving_from, {}) && !succeeded) tracked.only_in_memory = true;
  }
}

}  // namespace toruscast
