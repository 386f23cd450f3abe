#include "log/segment_manager.h"

#include <algorithm>

#include "log/segment_writer.h"

namespace toruscast {
namespace {

// Allocating is not enough: the first write to an allocated block still goes through the file
// system's journal.
Result<> write_zeros(File& file, uint64_t bytes, ByteSpan zeros) {
  for (uint64_t offset = 0; offset < bytes; offset += zeros.size()) {
    TRY(file.write(offset, zeros.first(std::min(zeros.size(), bytes - offset))));
  }
  return file.sync();
}

}  // namespace

Result<> SegmentManager::adopt(const Listing& listing) {
  const auto count = [this](uint64_t bytes) { bytes_ += bytes; };
  spares_ = listing.spares;
  for (uint32_t number : spares_) {
    TRY(size_of(spare_name(number)).map(count));
    last_spare_number_ = number;
  }
  names_ = listing.segments;
  trim_marks_ = listing.trim_marks;
  if (names_.empty()) return {};
  for (const auto& [number, name] : names_) {
    TRY(size_of(name).map(count));
    // The last file may be only prepared, and the one before it the one that was being written.
    if (number + 1 < names_.rbegin()->first) continue;
    TRY(disk_.open(name).and_then([](const auto& file) { return file->sync(); }));
  }
  return disk_.sync_directory();
}

Result<> SegmentManager::write_spares(uint64_t total_bytes) {
  BlockBuffer buffer = total_bytes > 4 * MiB ? BlockBuffer::huge() : BlockBuffer();
  while (static_cast<uint64_t>(bytes_) < total_bytes) {
    const std::string name = spare_name(++last_spare_number_);
    const auto file = disk_.create(name);
    TRY(file);
    const std::span<uint8_t> zeros = buffer.take(std::min(segment_bytes_, 4 * MiB));
    std::ranges::fill(zeros, 0);
    if (auto written = write_zeros(**file, segment_bytes_, zeros); !written) {
      std::ignore = disk_.remove(name);
      return written;
    }
    spares_.push_back(last_spare_number_);
    bytes_ += known_bytes_[name] = segment_bytes_;
  }
  return {};
}

Result<> SegmentManager::discard_spares(uint64_t bytes) {
  const int64_t target = bytes_ - static_cast<int64_t>(bytes);
  for (; has_several_spares() && bytes_ > target; spares_.pop_back()) {
    TRY(discard(spare_name(spares_.back())));
  }
  return {};
}

Result<> SegmentManager::discard_all_spares() {
  for (; !spares_.empty(); spares_.pop_back()) TRY(discard(spare_name(spares_.back())));
  return {};
}

Result<SegmentFile> SegmentManager::take_file(const SegmentHeader& header) {
  const bool is_new = spares_.empty();
  taken_ = spare_name(is_new ? ++last_spare_number_ : spares_.back());
  if (!is_new) spares_.pop_back();
  const auto file = is_new ? disk_.create(taken_) : disk_.open(taken_);
  if (!file && !is_new && is_gone(taken_)) {
    TRY(discard(taken_));
    return take_file(header);
  }
  known_bytes_.erase(taken_);
  TRY(file);
  return (*file)->size().map([&](uint64_t bytes) { return SegmentFile{header, *file, bytes}; });
}

// Nothing older is touched until the new name is durable. At a start, that name may be taken over
// from a segment that was prepared and never begun.
Result<> SegmentManager::install(SegmentNumber number) {
  // A crash may have undone the closing of earlier ones. If a second crash left such a name behind
  // a trim, recovery would take it for part of another copy of the log.
  if (std::ranges::any_of(names_, [=](const auto& older) {
        return older.first + 1 < number && older.second.ends_with(".open");
      })) {
    TRY(close_before(number - 1));
    TRY(disk_.sync_directory());
  }
  if (const auto replaced = names_.extract(number)) {
    TRY(size_of(replaced.mapped()).map([this](uint64_t bytes) { bytes_ -= bytes; }));
  }
  TRY(disk_.rename(taken_, open_name(number)));
  TRY(disk_.sync_directory());
  names_[number] = open_name(number);
  return close_before(number);
}

Result<> SegmentManager::close_before(SegmentNumber number) {
  for (auto& [older, name] : names_) {
    if (older >= number || !name.ends_with(".open")) continue;
    TRY(disk_.rename(name, closed_name(older)));
    known_bytes_.erase(name);
    name = closed_name(older);
  }
  return {};
}

Result<std::optional<SegmentFile>> SegmentManager::prepare(const SegmentHeader& header) {
  auto next = take_file(header);
  TRY(next);
  BlockBuffer buffer;
  const std::span<uint8_t> blocks = buffer.take(2 * kBlockBytes);
  std::ranges::fill(blocks, 0);
  encode_headers(header, blocks);
  const auto give_up = [&](const Result<>& failed) {
    if (disk_.remove(taken_)) bytes_ -= next->bytes;
    return tl::unexpected(failed.error());
  };
  if (const Result<> written = next->file->write(0, blocks); !written) return give_up(written);
  TRY(next->file->sync());
  if (next->bytes < blocks.size()) {
    bytes_ += blocks.size() - next->bytes;
    next->bytes = blocks.size();
  }
  const Result<> installed = install(header.number);
  if (!installed && is_gone(taken_) && is_gone(open_name(header.number)) &&
      !names_.contains(header.number)) {
    bytes_ -= next->bytes;
    return std::nullopt;
  }
  if (is_lack_of_room(installed)) return give_up(installed);
  TRY(installed);
  return *next;
}

Result<> SegmentManager::tidy(const SegmentHeader& header, bool may_keep_spare) {
  const auto previous = names_.find(header.number - 1);
  if (previous != names_.end() && header.previous_bytes > 0) {
    TRY(shrink(previous->second, round_up_to_block(header.previous_bytes)));
  }
  while (names_.begin()->first < header.first) {
    const std::string name = names_.extract(names_.begin()).mapped();
    TRY(may_keep_spare ? retire(name) : discard(name));
  }
  // A mark above the last segment is left from a log that was deleted.
  for (const SegmentNumber mark : std::set(trim_marks_)) {
    if (header.first < mark && mark <= header.number) continue;
    TRY(discard(trim_mark_name(mark)));
    trim_marks_.erase(mark);
  }
  return {};
}

// A disk that cannot even take an empty file must still be trimmed.
Result<> SegmentManager::remove(const std::set<SegmentNumber>& numbers) {
  if (numbers.empty()) return {};
  const SegmentNumber mark = *numbers.rbegin() + 1;
  if (!trim_marks_.contains(mark) && disk_.create(trim_mark_name(mark))) {
    trim_marks_.insert(mark);
    TRY(disk_.sync_directory());
  }
  for (const SegmentNumber number : numbers) {
    if (const auto name = names_.extract(number)) TRY(discard(name.mapped()));
  }
  return disk_.sync_directory();
}

Result<> SegmentManager::remove_unmarked(SegmentNumber number) {
  TRY(discard(names_.at(number)));
  names_.erase(number);
  return disk_.sync_directory();
}

Result<uint64_t> SegmentManager::size_of(const std::string& name) {
  return disk_.open(name)
      .and_then([](const auto& file) { return file->size(); })
      .map([&](uint64_t bytes) { return known_bytes_[name] = bytes; });
}

// Somebody has removed it, as to make room. A file may also fail to open for other reasons.
bool SegmentManager::is_gone(const std::string& name) {
  if (disk_.open(name)) return false;
  const auto names = disk_.list();
  return names && std::ranges::count(*names, name) == 0;
}

// Retention counts only what a segment has used, so its file must be no longer than that.
Result<> SegmentManager::shrink(const std::string& name, uint64_t used_bytes) {
  known_bytes_.try_emplace(name, used_bytes);
  const auto bytes = size_of(name);
  if (!bytes) return unless_gone(name, tl::unexpected(bytes.error()));
  if (*bytes <= used_bytes) return {};
  bytes_ -= *bytes - used_bytes;
  known_bytes_[name] = used_bytes;
  return unless_gone(
      name, disk_.open(name).and_then([&](const auto& file) { return file->resize(used_bytes); }));
}

Result<> SegmentManager::retire(const std::string& name) {
  const uint64_t bytes = size_of(name).value_or(0);
  const bool worth_keeping = bytes >= segment_bytes_ / 2 && bytes <= 2 * segment_bytes_;
  if (!spares_.empty() || !worth_keeping) return discard(name);
  const Result<> renamed = disk_.rename(name, spare_name(++last_spare_number_));
  if (is_lack_of_room(renamed)) return discard(name);
  spares_.push_back(last_spare_number_);
  known_bytes_.erase(name);
  known_bytes_[spare_name(last_spare_number_)] = bytes;
  return unless_gone(name, renamed);
}

Result<> SegmentManager::discard(const std::string& name) {
  std::ignore = size_of(name);
  bytes_ -= known_bytes_[name];
  known_bytes_.erase(name);
  return unless_gone(name, disk_.remove(name));
}

Result<> SegmentManager::unless_gone(const std::string& name, Result<> outcome) {
  return outcome || !is_gone(name) ? outcome : Result<>();
}

}  // namespace toruscast
