#pragma once

#include "base/rate_limit.h"
#include "broadcast/settings.h"
#include "log/log.h"
#include "results/record_store.h"

namespace toruscast::results {

// Keeps a RecordStore in one file beside the log. Its records are appended in checksummed batches,
// and a snapshot replaces the file when that has grown. A store that never changes has no file.
//
// A node can broadcast without its results, so no trouble with this file stops it: what is damaged
// is left out, and what cannot be written is tried again.
class RecordFile {
 public:
  static constexpr uint64_t kMaxFileBytes = 2 * MiB;

  struct Options {
    std::string name;
    uint64_t max_bytes;  // or twice the snapshot, if that is more
    // A lone change is saved at once, and a stream of them costs the disk this much.
    int64_t syncs_per_s;
    // The epoch and id that this host had before each renumbering, if its file of then still
    // counts.
    std::vector<std::pair<uint64_t, NodeId>> former_ids;
    // Its records hold for every node, so a file that was seeded from another node counts too.
    bool counts_from_any_node = false;
  };

  static Options for_results() { return {"results", kMaxFileBytes, 10}; }

  // Replays the file into the store, unless it was written by another host. A
  // data folder may have been copied from a neighbour, whose results are not this node's.
  RecordFile(Disk& disk, RecordStore& store, const Settings& settings,
             Options options = for_results());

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
  RecordStore& store_;
  const Options options_;
  const Digest owner_;
  std::shared_ptr<File> file_;  // null if the next write must be a snapshot
  uint64_t file_bytes_ = 0;
  uint64_t snapshot_bytes_ = 0;
  uint64_t saved_version_ = 0;
  bool is_busy_ = false;
  RateLimit syncs_ = RateLimit::per_second(options_.syncs_per_s, 10);
};

}  // namespace toruscast::results
