// The durable log: checksummed records in segments, committed in groups.
#pragma once

#include <functional>
#include <optional>

#include "base/time.h"
#include "broadcast/store.h"
#include "log/disk.h"

namespace toruscast {

struct LogLimits {
  uint64_t segment_bytes = 64 * MiB;
  uint64_t retain_bytes = 8192 * MiB;  // 0: no limit
  std::chrono::seconds retain_age{0};  // 0: no limit
  // Room written ahead at start, so that commits overwrite and do not allocate. What the log
  // already holds counts towards it.
  uint64_t spare_bytes = 0;
};

struct LogOptions {
  ClusterId cluster{};
  NodeId self;
  LogLimits limits;
  // The neighbouring controllers. If the disk is empty or damaged, their pledges are `forgot`.
  std::vector<Source> staging_for;
  uint64_t salt = 0;  // random
  // Shown each intact decided entry while the log is opened, in the order they were logged.
  std::function<void(const Entry&)> on_entry;
  // Shown each entry that is appended or restored after that.
  std::function<void(const Entry&)> on_append;
  // Asked before each trim. Retention leaves this entry of the source, and all after it.
  std::function<Index(Source)> keep_from;
  // If this node is a controller. The publish ids of this source and of `staging_for` are kept.
  std::optional<Source> own_source;
};

// A commit in two steps, with a write between them that the caller may make asynchronously.
class Overwrite {
 public:
  // The bytes last as long as the commit.
  virtual SyncedWrite encode() = 0;
  // Once all of that write has succeeded.
  virtual Result<> confirm() = 0;

 protected:
  ~Overwrite() = default;
};

// The disk's share of one group commit, or a chore. It may run on another thread while the log is
// in use.
class Commit {
 public:
  virtual ~Commit() = default;
  virtual Result<> run() = 0;
  // An alternative to run(). Null unless the disk's whole work is one write to allocated blocks.
  virtual Overwrite* as_overwrite() { return nullptr; }
};

// Tells the operator what to do about a write that has failed.
Result<> with_advice(Result<> written);

// Where a reader of the log stands in one source's stream.
struct Cursor {
  Source source;
  Seq next{1};
};

// Messages that are in a hole which was given up.
struct Loss {
  Source source;
  Seq first;
  Seq last;
};

// What one commit has delivered.
struct Delivery {
  WallTime synced_at;           // when its sync returned, by the system's clock
  std::vector<Source> sources;  // delivered() has not changed for any other
};

class Log : public Store {
 public:
  // Writes the first-boot record, which tells a new cluster's disk from a lost one.
  static Result<> found(Disk& disk, const ClusterId& cluster, NodeId self, WallTime now);
  // Recovers. All that the log then holds is durable.
  static Result<std::unique_ptr<Log>> open(Disk& disk, LogOptions options, WallTime now);
  // Changes nothing, and needs no config.
  static Result<std::unique_ptr<Log>> inspect(Disk& disk);

  // All that waits to be written, as one group with one sync. Null if there is nothing, or while a
  // commit is under way. Call it at least once a second, for retention by age.
  virtual std::unique_ptr<Commit> begin_commit(WallTime now) = 0;
  // The commit ran without error. After an error the log must not be used again.
  virtual void finish_commit(std::unique_ptr<Commit> commit) = 0;
  // Of the commit that was finished last.
  virtual const Delivery& last_delivery() const = 0;
  // Like a commit, for the work on files that no entry should wait for: preparing the next segment,
  // and trimming. A chore may run beside a commit. Without chores the log stays in one segment.
  virtual std::unique_ptr<Commit> begin_chore(WallTime now) = 0;
  virtual void finish_chore(std::unique_ptr<Commit> chore) = 0;
  // Fails if the segment being written, or the one prepared to follow it, has been removed, moved
  // or replaced. A commit checks its own segment, so this is only to notice sooner. It may be
  // called while a commit or a chore runs.
  virtual Result<> check_files() const = 0;
  // Before a clean stop, call this and then commit until begin_commit() gives null. The last
  // commit is then an empty one, so that damage to the one before is not taken for a torn write.
  virtual void seal() = 0;

  virtual std::vector<Source> sources() const = 0;
  // Of the delivered entries that these cursors come to next, the one that was logged first; null
  // when all are at the end. It may begin before its cursor, or after it where there is a gap.
  // A cursor that comes to an open hole waits there.
  virtual EntryPtr read_next(std::span<const Cursor> cursors) = 0;

  // What opening found: damage, a torn tail, an empty disk. A sentence each.
  virtual const std::vector<std::string>& findings() const = 0;
  // Whether entries are missing that have been neither fetched again nor given up.
  virtual bool has_holes() const = 0;
  virtual std::vector<Loss> losses() const = 0;
  // For a source whose holes nobody will fill. Readers then go past them.
  void give_up_holes(Source source);
  // A read has met damage since the log was opened. Open it again to have that repaired.
  virtual bool needs_reopening() const = 0;
  virtual uint64_t disk_bytes() const = 0;
  // What commits have written since the log was opened, with their padding.
  virtual uint64_t committed_bytes() const = 0;
};

}  // namespace toruscast
