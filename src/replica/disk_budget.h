// Shares one disk among the log, the state's files and the large values. Each part trims itself,
// and all that they learn of each other passes through here. See "A disk that is too small" in
// docs/reference/log-format.md.
#pragma once

#include "blobs/allocator.h"
#include "log/log.h"

namespace toruscast {

class DiskBudget {
 public:
  // A log with these limits needs so much of the disk to be free when it starts.
  static uint64_t free_bytes_for_start(const LogLimits& limits);
  // Between the log's recovery and its first write. While the log lacks room to start, it calls
  // `delete_value` with the bytes that are spare, until that finds nothing to delete.
  static void make_room_for_start(Disk& disk, const LogLimits& limits,
                                  const std::function<bool(uint64_t)>& delete_value);

  // These must outlive it. A node that carries no large values has no allocator.
  void set_log(Log& log, const LogLimits& limits, Disk& disk);
  void set_allocator(blobs::Allocator& allocator) { allocator_ = &allocator; }

  // For the large values, as in BlobHost.
  blobs::BlobHost::LogRoom log_room() const;
  void shrink_log(uint64_t free_bytes) { free_for_values_ = free_bytes; }
  void cap_log(uint64_t bytes) { log_->set_cap(bytes); }

  // The state has written or deleted files, and has found so much of the disk free.
  void note_state_files(std::optional<uint64_t> free_bytes);
  // Other programs fill and free the disk too, so a chore measures it every few seconds.
  bool is_measurement_due(Time now) const { return now >= measure_at_; }
  void note_measurement(std::optional<uint64_t> free_bytes, Time now);

  // A commit or a chore has found no room. Each is tried again from retry_at() on.
  void note_full_disk(Time now);
  Time retry_at() const { return retry_at_; }
  bool is_full(Time now) const;

  // Tells the log what the others have taken or need. Call it only while no chore runs.
  void update_log(WallTime now);

  // Room that one part has just freed must not go to another.
  bool may_write_small_files() const { return !log_->is_making_room(); }
  bool may_save_state() const {
    return !log_->is_making_room() && !(allocator_ && allocator_->is_making_room());
  }

 private:
  Log* log_ = nullptr;
  blobs::Allocator* allocator_ = nullptr;
  blobs::BlobHost::LogRoom log_needs_;
  // What the log is to take for the disk's free bytes, until it has been told. The first wins.
  std::optional<uint64_t> free_for_values_;
  std::optional<uint64_t> free_after_state_;
  Time measure_at_ = Time::max();  // for as long as the disk does not tell
  Time retry_at_ = Time::min();
};

}  // namespace toruscast
