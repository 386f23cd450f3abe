#pragma once

#include "base/rate_limit.h"
#include "broadcast/settings.h"
#include "log/log.h"
#include "results/store.h"

namespace toruscast::results {

// Keeps a ResultStore in one file beside the log. Its records are appended in checksummed batches,
// and a snapshot replaces the file when that has grown. A node that runs no applier has no file.
//
// A node can broadcast without its results, so no trouble with this file stops it: what is damaged
// is left out, and what cannot be written is tried again.
class ResultFile {
 public:
  static constexpr uint64_t kMaxFileBytes = 2 * MiB;

  // Replays the file into the store, unless it was written by another node or in another epoch. A
  // data folder may have been copied from a neighbour, whose results are not this node's.
  ResultFile(Disk& disk, ResultStore& store, const Settings& settings);

  // When begin_chore() will have something to write.
  Time due_at() const;
  // Null if nothing is due.
  std::unique_ptr<Commit> begin_chore(Time now);
  void finish_chore(std::unique_ptr<Commit> chore);
  // The store's version that is on the disk.
  uint64_t saved_version() const { return saved_version_; }

 private:
  struct Chore;

  Disk& disk_;
  ResultStore& store_;
  const Digest owner_;
  std::shared_ptr<File> file_;  // null if the next write must be a snapshot
  uint64_t file_bytes_ = 0;
  uint64_t saved_version_ = 0;
  bool is_busy_ = false;
  // A lone result is saved at once, and a stream of them costs the disk ten syncs a second.
  RateLimit syncs_ = RateLimit::per_second(10, 10);
};

}  // namespace toruscast::results
