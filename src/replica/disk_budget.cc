#include "replica/disk_budget.h"

#include "log/retention.h"

namespace toruscast {
namespace {

constexpr Duration kMeasurementInterval = 2s;
constexpr Duration kRoomRetryInterval = 100ms;
// The disk counts as full for this long after a write was due to be tried again.
constexpr Duration kFullFor = 2s;
constexpr uint64_t kUnlimitedBytes = UINT64_MAX / 4;

blobs::BlobHost::LogRoom needs_of_log(const LogLimits& limits) {
  constexpr uint64_t kLeastSegments = 5;  // with a spare
  const uint64_t segment = Retention(limits).segment_bytes();
  return {.least_bytes = limits.retain_bytes > 0 ? kLeastSegments * segment : UINT64_MAX,
          .margin_bytes = std::max<uint64_t>(segment, 4 * kLogBacklogBytes)};
}

uint64_t bytes_of_segments(Disk& disk) {
  uint64_t bytes = 0;
  const Listing listing = list_files(disk).value_or(Listing());
  for (const auto& [number, name] : listing.segments)
    bytes += disk.open(name).and_then([](const auto& file) { return file->size(); }).value_or(0);
  return bytes;
}

}  // namespace

uint64_t DiskBudget::free_bytes_for_start(const LogLimits& limits) {
  return needs_of_log(limits).margin_bytes / 2;
}

// As in the Allocator, what the log can trim counts as room, and half of its margin is enough.
void DiskBudget::make_room_for_start(Disk& disk, const LogLimits& limits,
                                     const std::function<bool(uint64_t)>& delete_value) {
  const blobs::BlobHost::LogRoom needs = needs_of_log(limits);
  const auto free_bytes = [&] { return disk.free_bytes().value_or(needs.margin_bytes); };
  if (free_bytes() >= needs.margin_bytes / 2) return;
  const uint64_t log_bytes = bytes_of_segments(disk);
  for (bool has_deleted = true; has_deleted;) {
    const uint64_t spare = free_bytes() + log_bytes - std::min(log_bytes, needs.least_bytes);
    has_deleted = spare < needs.margin_bytes / 2 && delete_value(spare);
  }
}

void DiskBudget::set_log(Log& log, const LogLimits& limits, Disk& disk) {
  log_ = &log;
  if (disk.free_bytes()) measure_at_ = Time::min();
  log_needs_ = needs_of_log(limits);
  log_needs_.disk_bytes = disk.size_bytes().value_or(0);
}

// A young log has yet to grow to its least size, and the room for that must stay free too.
blobs::BlobHost::LogRoom DiskBudget::log_room() const {
  blobs::BlobHost::LogRoom room = log_needs_;
  room.bytes = log_->disk_bytes();
  if (room.least_bytes != UINT64_MAX)
    room.margin_bytes += room.least_bytes - std::min(room.least_bytes, room.bytes);
  return room;
}

void DiskBudget::note_state_files(std::optional<uint64_t> free_bytes) {
  free_after_state_ = free_bytes;
  if (allocator_) allocator_->note_other_files(free_bytes.value_or(UINT64_MAX));
}

void DiskBudget::note_measurement(std::optional<uint64_t> free_bytes, Time now) {
  measure_at_ = free_bytes ? now + kMeasurementInterval : Time::max();
  note_state_files(free_bytes.value_or(kUnlimitedBytes));
}

void DiskBudget::note_full_disk(Time now) {
  retry_at_ = now + kRoomRetryInterval;
  measure_at_ = now + kMeasurementInterval;
  log_->note_full_disk();
  if (allocator_) allocator_->note_other_files(0);
}

bool DiskBudget::is_full(Time now) const { return now < retry_at_ + kFullFor; }

void DiskBudget::update_log(WallTime now) {
  const std::optional<uint64_t> free = free_for_values_ ? free_for_values_ : free_after_state_;
  free_for_values_ = free_after_state_ = std::nullopt;
  if (free) log_->note_other_files(*free, now);
}

}  // namespace toruscast
