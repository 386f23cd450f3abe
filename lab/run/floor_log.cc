#include "lab/run/floor_log.h"

#include <fcntl.h>

#include <cstring>

#include "base/limits.h"
#include "log/disk.h"

namespace toruscast::lab {
namespace {

constexpr size_t kCommitBytes = 4 * MiB;
using RecordHeader = uint64_t;  // the message's number

uint64_t whole_blocks(uint64_t bytes) {
  return (bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

tl::unexpected<std::string> disk_error() {
  return fail("the floor's log: {}", std::strerror(errno));
}

}  // namespace

uint64_t FloorLog::bytes_for(std::span<const Planned> messages, uint64_t ring_bytes) {
  uint64_t total = 0;
  for (const Planned& message : messages)
    total += whole_blocks(sizeof(RecordHeader) + message.bytes);
  if (ring_bytes == 0) return total;
  return std::min(total, std::max<uint64_t>(whole_blocks(ring_bytes), kCommitBytes));
}

Result<> FloorLog::create(const Path& file, uint64_t ring_bytes) {
  file_ = Fd(::open(file.c_str(), O_RDWR | O_CREAT | O_DSYNC | O_CLOEXEC, 0644));
  if (!file_) return disk_error();
  ::fcntl(file_.get(), F_SETFL, O_DIRECT);  // where the file system has it

  alignas(kBlockBytes) static uint8_t zeros[kCommitBytes];
  file_bytes_ = bytes_for(messages_, ring_bytes);
  for (uint64_t at = 0; at < file_bytes_; at += kCommitBytes) {
    const ssize_t bytes = std::min(kCommitBytes, file_bytes_ - at);
    if (::pwrite(file_.get(), zeros, bytes, at) != bytes) return disk_error();
  }
  memory_ = BlockBuffer::huge();
  buffer_ = memory_.take(kCommitBytes).data();
  buffer_[0] = 0;  // so that the first commit does not wait for its page
  return {};
}

ByteSpan FloorLog::payload(size_t message) const {
  return pool_.subspan(message * 4099 % (pool_.size() - kMaxDataBytes), messages_[message].bytes);
}

bool FloorLog::add(size_t message, ByteSpan data) {
  const RecordHeader header = message;
  if (buffered_ + sizeof header + data.size() > kCommitBytes) return false;
  std::memcpy(buffer_ + buffered_, &header, sizeof header);
  std::memcpy(buffer_ + buffered_ + sizeof header, data.data(), data.size());
  buffered_ += sizeof header + data.size();
  return true;
}

Result<> FloorLog::commit() {
  const ssize_t bytes = whole_blocks(buffered_);
  std::memset(buffer_ + buffered_, 0, bytes - buffered_);
  if (const ssize_t room = file_bytes_ - end_ % file_bytes_; room < bytes) end_ += room;
  if (::pwrite(file_.get(), buffer_, bytes, end_ % file_bytes_) != bytes) return disk_error();
  commits_.push_back({end_, std::exchange(buffered_, 0)});
  end_ += bytes;
  bytes_committed_ += bytes;
  while (commits_.front().position + file_bytes_ < end_) commits_.pop_front();
  return {};
}

Result<FloorLog::Found> FloorLog::read_back() {
  Found found;
  Commit buffered{};  // the part of the file that was read last, which holds many commits
  for (const auto& [position, bytes] : commits_) {
    if (position + bytes > buffered.position + buffered.bytes) {
      const uint64_t offset = position % file_bytes_;
      buffered = {position, std::min(kCommitBytes, file_bytes_ - offset)};
      if (::pread(file_.get(), buffer_, buffered.bytes, offset) != ssize_t(buffered.bytes)) {
        return disk_error();
      }
    }
    check_commit({buffer_ + (position - buffered.position), bytes}, found);
  }
  return found;
}

void FloorLog::check_commit(ByteSpan rest, Found& found) const {
  while (rest.size() >= sizeof(RecordHeader)) {
    RecordHeader message;
    std::memcpy(&message, rest.data(), sizeof message);
    rest = rest.subspan(sizeof message);
    if (message >= messages_.size() || !as_text(rest).starts_with(as_text(payload(message)))) {
      ++found.wrong;
      return;
    }
    ++found.exact;
    rest = rest.subspan(messages_[message].bytes);
  }
}

}  // namespace toruscast::lab
