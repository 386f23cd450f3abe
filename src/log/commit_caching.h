// Which commits go through the kernel's cache, and when they leave it again.
#pragma once

#include <optional>
#include <utility>

#include "log/entry_cache.h"

namespace toruscast {

// Commits usually go round that cache, so a reader that falls out of the EntryCache has to read
// every later byte from the disk. On a disk with less than twice the load it would never catch up.
// So while the disk is slow, whatever readers will not find in the EntryCache stays with the
// kernel. See journal/reading-back.md.
class CommitCaching {
 public:
  // So much gathers for one commit only if the one before took long.
  static constexpr size_t kSlowCommitBytes = 256 * KiB;

  // Call it before either of the two below, with the number of entries read from files so far.
  void note_reads(uint64_t reads, WallTime now) {
    if (std::exchange(reads_, reads) != reads) read_at_ = now;
  }

  bool should_cache(size_t commit_bytes, WallTime now) const {
    return commit_bytes > EntryCache::kNewestBytes / 2 ||
           (commit_bytes > kSlowCommitBytes && has_readers(now));
  }

  // The first segment that has cached commits, once no reader needs them. The jobs' files should
  // have that memory.
  std::optional<SegmentNumber> take_unneeded(WallTime now) {
    if (!first_cached_) return std::nullopt;
    if (!cached_at_) cached_at_ = now;
    if (has_readers(now) || now < *cached_at_ + kReadersGoneAfter) return std::nullopt;
    cached_at_.reset();
    return std::exchange(first_cached_, std::nullopt);
  }

  // A cached commit to that segment is durable.
  void note_cached(SegmentNumber segment) { first_cached_ = first_cached_.value_or(segment); }

 private:
  // It outlasts the time for which a slow disk may keep a reader waiting.
  static constexpr auto kReadersGoneAfter = 5s;

  bool has_readers(WallTime now) const { return read_at_ && now < *read_at_ + kReadersGoneAfter; }

  uint64_t reads_ = 0;
  std::optional<WallTime> read_at_;
  std::optional<SegmentNumber> first_cached_;
  std::optional<WallTime> cached_at_;  // when `first_cached_` was first seen
};

}  // namespace toruscast
