#include "log/segment_writer.h"

#include <algorithm>

namespace toruscast {
namespace {

// The buffer is kept from one commit to the next, unless a burst has made it larger than this.
constexpr size_t kKeptBufferBytes = 2 * MiB;

Result<uint64_t> size_of(Disk& disk, const std::string& name) {
  return disk.open(name).and_then([](const auto& file) { return file->size(); });
}

// Allocating is not enough: the first write to an allocated block still goes through the file
// system's journal.
Result<> write_zeros(File& file, uint64_t bytes, ByteSpan zeros) {
  for (uint64_t offset = 0; offset < bytes; offset += zeros.size()) {
    TRY(file.write(offset, zeros.first(std::min(zeros.size(), bytes - offset))));
  }
  return file.sync();
}

}  // namespace

SegmentWriter::SegmentWriter(Disk& disk, uint64_t segment_bytes, uint64_t spare_bytes)
    : disk_(disk), segment_bytes_(segment_bytes), spare_bytes_(spare_bytes) {}

Result<> SegmentWriter::adopt(const Listing& listing) {
  for (uint32_t number : listing.spares) {
    const auto bytes = size_of(disk_, spare_name(number));
    TRY(bytes);
    spares_.push_back({number, *bytes});
    last_spare_number_ = number;
  }
  names_ = listing.segments;
  if (names_.empty()) return {};
  auto last = disk_.open(names_.rbegin()->second);
  TRY(last);
  file_ = std::move(*last);
  TRY(file_->sync());
  return disk_.sync_directory();
}

Result<> SegmentWriter::write_spares(uint64_t log_bytes) {
  while (log_bytes + unused_bytes() < spare_bytes_) {
    const std::string name = spare_name(++last_spare_number_);
    const auto file = disk_.create(name);
    TRY(file);
    const std::span<uint8_t> zeros = aligned_buffer(std::min(segment_bytes_, 4 * MiB));
    std::ranges::fill(zeros, 0);
    if (auto written = write_zeros(**file, segment_bytes_, zeros); !written) {
      std::ignore = disk_.remove(name);
      return written;
    }
    spares_.push_back({last_spare_number_, segment_bytes_});
  }
  buffer_ = Bytes();
  return {};
}

Result<> SegmentWriter::append(const Group& group) {
  const std::span<uint8_t> bytes = aligned_buffer(group.size());
  group.encode(framing_, bytes);
  TRY(file_->write(group.start(), bytes));
  written_bytes_ = group.end();
  if (buffer_.size() > kKeptBufferBytes) buffer_ = Bytes();
  return file_->sync();
}

// The opening is synced before the file gets a segment's name, so a segment is never half begun.
// Nothing older is touched until that name is durable, and nothing after that needs to be.
Result<> SegmentWriter::roll(const Opening& opening) {
  const SegmentHeader& header = opening.header;
  std::string spare;
  auto file = take_spare(spare);
  TRY(file);
  framing_ = Framing(header.salt);
  const std::span<uint8_t> bytes = aligned_buffer(opening.group.size());
  opening.group.encode(framing_, bytes);
  encode_header(header, bytes);
  encode_header(header, bytes.subspan(kBlockBytes));
  TRY((*file)->write(0, bytes));
  TRY((*file)->sync());
  TRY(disk_.rename(spare, open_name(header.number)));
  TRY(disk_.sync_directory());

  TRY(close_previous(header));
  while (!names_.empty() && names_.begin()->first < header.first) {
    TRY(retire(names_.extract(names_.begin()).mapped()));
  }
  names_[header.number] = open_name(header.number);
  file_ = std::move(*file);
  written_bytes_ = bytes.size();
  return file_->size().map([&](uint64_t size) { file_bytes_ = size; });
}

uint64_t SegmentWriter::unused_bytes() const {
  uint64_t bytes = file_bytes_ - std::min(file_bytes_, written_bytes_);
  for (const Spare& spare : spares_) bytes += spare.bytes;
  return bytes;
}

Result<std::shared_ptr<File>> SegmentWriter::take_spare(std::string& name) {
  if (spares_.empty()) return disk_.create(name = spare_name(++last_spare_number_));
  name = spare_name(spares_.back().number);
  spares_.pop_back();
  return disk_.open(name);
}

Result<> SegmentWriter::close_previous(const SegmentHeader& next) {
  if (file_ && next.previous_bytes > 0) {
    // A segment that was closed early gives back the room that it did not use.
    const auto bytes = file_->size();
    TRY(bytes);
    const uint64_t used = round_up_to_block(next.previous_bytes);
    if (*bytes > used + used / 16) TRY(file_->resize(used));
  }
  for (auto& [number, name] : names_) {
    if (!name.ends_with(".open")) continue;
    TRY(disk_.rename(name, closed_name(number)));
    name = closed_name(number);
  }
  return {};
}

Result<> SegmentWriter::retire(const std::string& name) {
  const auto bytes = size_of(disk_, name);
  TRY(bytes);
  const bool worth_keeping = *bytes >= segment_bytes_ / 2 && *bytes <= 2 * segment_bytes_;
  if (!spares_.empty() || !worth_keeping) return disk_.remove(name);
  spares_.push_back({++last_spare_number_, *bytes});
  return disk_.rename(name, spare_name(last_spare_number_));
}

std::span<uint8_t> SegmentWriter::aligned_buffer(size_t size) {
  if (buffer_.size() < size + kBlockBytes) buffer_ = Bytes(size + size / 4 + kBlockBytes);
  const auto address = reinterpret_cast<uintptr_t>(buffer_.data());
  return std::span(buffer_).subspan(round_up_to_block(address) - address, size);
}

}  // namespace toruscast
