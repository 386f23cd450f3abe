// The durable log: checksummed records in segments, committed in groups.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/source_rate.h"
#include "base/time.h"
#include "base/working_set.h"
#include "log/disk.h"
#include "ports/store.h"

namespace toruscast {

struct LogLimits {
  uint64_t segment_bytes = 64 * MiB;
  // 0: no limit. The default is 20 minutes of the peak, and gives way on a disk that fills up.
  uint64_t retain_bytes = 40960 * MiB;
  // Frees the disk of old messages before `retain_bytes` does; the gain was not measured. It is off
  // (0) because it shortens the time that a node may be away. Set it if old orders must not be
  // kept. See journal/full-disks-and-clocks.md.
  std::chrono::seconds retain_age{0};
  // Room written ahead at start, so that commits overwrite and do not allocate. What the log
  // already holds counts towards it. The median commit took 0.12 to 0.15 ms, against 0.20 to 0.66
  // in a growing log. It is off because it slows the start, and a log that has begun to trim
  // overwrites anyway. Turn it on if a new log's latency matters. See journal/log-speed.md.
  uint64_t spare_bytes = 0;
  // How fast the scrub reads the log to find damage. 0 turns it off.
  uint64_t scrub_bytes_per_s = 4 * MiB;

  // Only tests change these two.
  // A start scans at least this much of the log's end. With less, publish ids would have to be
  // saved more often.
  uint64_t scanned_bytes = 64 * MiB;
  // The scrub begins a pass at most this often, so that a small log is not read over and over.
  std::chrono::seconds scrub_interval{60};
};

// Where the present generation of a revoked controller's stream begins.
struct Fence {
  Index index;  // of the last entry of the earlier ones
  Generation generation;
};

// Whether records after the log's last checkpoint are lost. Nothing then says how far each stream
// had come, and once the start has written its own checkpoint, nothing says that any were lost.
struct TailDamage {
  bool is_found = false;
  // These streams went on after the last lost record, so their ends are known.
  std::set<Source> intact;
  bool has_spared_entries = false;
};

struct LogOptions {
  ClusterId cluster{};
  NodeId self;
  LogLimits limits;
  // The neighbouring controllers. If the disk is empty or damaged, their pledges are `forgot`.
  std::vector<Source> staging_for;
  uint64_t salt = 0;  // random
  // While the log is opened, it is shown the intact decided entries at the log's end, in the order
  // they were logged. They include all from keep_from() on, and each source's newest. Whatever is
  // missing between two of them was missing when the log was written, or has been damaged since.
  std::function<void(const Entry&)> on_entry;
  // Shown each entry that is appended or restored after that.
  std::function<void(const Entry&)> on_append;
  // Retention leaves this entry of the source and all after it, and the next start shows them.
  std::function<Index(Source)> keep_from;
  // How many values of the state it keeps for that reason. Each has room beyond `retain_bytes`,
  // which the log may use until the value has its own file.
  std::function<uint64_t()> unsaved_values;
  // The next start also shows this entry and all after it, unless retention has taken them.
  std::function<std::optional<Index>(Source)> show_from;
  // How far the source is known to be settled. Retention writes later entries again, up to a share
  // of the log for each source in `rates`. Without it, all entries count as settled.
  std::function<Index(Source)> settled;
  // If this node is a controller. The publish ids of this source and of `staging_for` are kept.
  std::optional<Source> own_source;
  // Told of each of the findings() that come after the start.
  std::function<void(const std::string&)> on_finding;
  // What each source may send. Retention keeps its entries for the least time that these give.
  std::vector<std::pair<Source, SourceRate>> rates;
  // Of the numbering. A log of another epoch is refused unless that is earlier, and was drained.
  uint64_t epoch = 1;
  // The seq of each source's receipt, or 0 if the source is new in this epoch.
  std::map<Source, Seq> earlier_epoch_ends;
  // The last generation of each source that could run in an earlier epoch. The end must be its own.
  std::map<Source, Generation> earlier_epoch_generations;
  // Changes with the node's keys. See AcceptorState::complete_below.
  uint32_t node_key_tag = 0;
  // These two are for a start on a full disk. The first gives the entries that keep_from() is
  // waiting for. The second saves what it needs of one of them, durably, before it returns.
  std::function<std::set<Index>(Source)> unsaved_entries;
  std::function<Result<>(const Entry&)> save_state;
  // Of the controllers that have been revoked.
  std::map<Source, Fence> fences;
  // Shown, in place of on_entry, each other entry that a start comes across, such as a copy that
  // retention has made. The entries that followed it may be shown before it, or never.
  std::function<void(const Entry&)> on_old_entry;
  // Called once all entries have been shown, and before the start writes anything.
  std::function<Result<>(const TailDamage&)> on_recovered;
  // The limit on age leaves this entry of the source and all after it. The other limits do not.
  std::function<Index(Source)> held_from;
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
  // A chore does not fail on a full disk. It leaves the rest of its work to a later one.
  virtual bool has_lacked_room() const { return false; }
};

// Tells the operator what to do about a write that has failed.
Result<> with_advice(Result<> written);

// For reading. It fails if there is no log there, which would otherwise look like an empty one.
Result<std::unique_ptr<Disk>> open_log_directory(const std::string& path);

// Where a reader of the log stands in one source's stream.
struct Cursor {
  Source source;
  Seq next{1};
};

// What a reader finds at its cursors, without waiting for the disk.
struct NextEntry {
  EntryPtr entry;
  bool is_from_disk = false;
  bool waits_for_disk = false;  // there is no entry yet, but it is on its way: ask again soon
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

// What reads, the scrub and skips have found and done since the log was opened.
struct LogHealth {
  uint64_t damaged_entries = 0;
  uint64_t damaged_segments = 0;  // among those that are still kept
  uint64_t scrubbed_bytes = 0;
  uint64_t scrub_passes = 0;  // that are complete
  uint64_t skips = 0;         // of entries that the neighbours no longer kept, also in holes
};

// The clock that gives `now` may be set between two runs, but must not jump while the log is open.
class Log : public Store {
 public:
  // Writes the first-boot record, which tells a new cluster's disk from a lost one.
  static Result<> found(Disk& disk, const ClusterId& cluster, NodeId self, WallTime now);
  // Recovers. All that the log then holds is durable. If the disk has no room for the start's own
  // write, that is the first commit.
  static Result<std::unique_ptr<Log>> open(Disk& disk, LogOptions options, WallTime now);
  // Scans the whole log. Changes nothing, and needs no config.
  static Result<std::unique_ptr<Log>> inspect(Disk& disk);

  // Takes over what the options say of the sources: `staging_for`, `own_source`, `rates` and
  // `fences`. The manifest may change those while the log is open.
  virtual void set_sources(const LogOptions& options) = 0;

  // All that waits to be written, as one group with one sync. Null if there is nothing, or while a
  // commit is under way. Call it at least once a second, for retention by age.
  virtual std::unique_ptr<Commit> begin_commit(WallTime now) = 0;
  // The commit ran without error. One that found no room may be run again. After any other error
  // the log must not be used again.
  virtual void finish_commit(std::unique_ptr<Commit> commit) = 0;
  // Of the commit that was finished last.
  virtual const Delivery& last_delivery() const = 0;
  // Like a commit, for the work on files that no entry should wait for: preparing the next segment,
  // trimming, and the scrub. A chore may run beside a commit. Without chores the log stays in one
  // segment.
  virtual std::unique_ptr<Commit> begin_chore(WallTime now) = 0;
  virtual void finish_chore(std::unique_ptr<Commit> chore) = 0;
  // Fails if the segment being written, or the one prepared to follow it, has been removed, moved
  // or replaced. A commit checks its own segment, so this is only to notice sooner. It may be
  // called while a commit or a chore runs.
  virtual Result<> check_files() const = 0;
  // Before a clean stop, call this and then commit until begin_commit() gives null. The last
  // commit is then an empty one, so that damage to the one before is not taken for a torn write.
  virtual void seal() = 0;
  // With another tag, the notes and marks that were made under the old node key count no more.
  virtual void set_node_key_tag(uint32_t tag) = 0;

  virtual std::vector<Source> sources() const = 0;
  // Of the delivered entries that these cursors come to next, the one that was logged first; null
  // when all are at the end. It may begin before its cursor, or after it where there is a gap.
  // A cursor that comes to an open hole waits there.
  virtual EntryPtr read_next(std::span<const Cursor> cursors) = 0;
  // The same for the event loop's thread, which must not wait for the disk.
  virtual NextEntry try_read_next(std::span<const Cursor> cursors) = 0;

  // The first entry from this index on that has not been trimmed, skipped or lost. It is null if
  // that entry is in an open hole, or is yet to come. This does not wait for the disk either.
  virtual NextEntry try_read_from(Source source, Index index) = 0;

  // Whether messages from the cursor on have been delivered, and every one of them has since been
  // trimmed, skipped or lost. read_next() has nothing to show that with.
  virtual bool lacks_all_from(Cursor cursor) const = 0;

  // What was found at the start or since: damage, a torn tail, an empty disk. A sentence each.
  virtual const std::vector<std::string>& findings() const = 0;
  // Whether entries are missing that have been neither fetched again nor given up.
  virtual bool has_holes() const = 0;
  virtual std::vector<Loss> losses() const = 0;
  // Whether the log has recorded that it skipped entries between these two.
  virtual bool has_skip_between(Source source, Index before, Index after) const = 0;
  // For a source whose holes nobody will fill. Readers then go past them.
  void give_up_holes(Source source);
  // For a source that nobody serves. If its newest entries are lost, has_holes() leaves them out.
  // Nothing is recorded, so they are still fetched after a start with a config that has the source.
  virtual void give_up_newest(Source source) = 0;
  virtual LogHealth health() const = 0;
  virtual uint64_t disk_bytes() const = 0;
  // Whether the disk has too little room for `retain_bytes`, so that the log will keep less.
  virtual bool is_limited_by_disk() const = 0;
  // Whether keep_from() holds back the next trim. All sources are congested() meanwhile, so the
  // state should be saved at once.
  virtual bool waits_for_state() const = 0;
  // The disk has been measured, and this much was free. If other files have left
  // the log too large for it, the log trims early, and no more should be written until it has.
  virtual void note_other_files(uint64_t free_bytes, WallTime now) = 0;
  // A write has found no room. The next chore gives up the oldest history that can be spared, which
  // takes no commit.
  virtual void note_full_disk() = 0;
  virtual bool is_making_room() const = 0;
  // For a disk on which room is about to be made. All sources are congested() while the files and
  // the backlog come to more than this.
  virtual void set_cap(uint64_t bytes) = 0;
  // For how long it is sure to keep an entry, given the sources' rates and the disk's room.
  virtual std::chrono::milliseconds least_retention() const = 0;
  // How much of each source's last ten minutes it keeps, whatever the others send. It may be 0.
  virtual uint64_t protected_share_bytes() const = 0;
  // How much history the limits on bytes and on entries are sure to leave, if each entry is counted
  // with kMostEntryPaddingBytes. The disk's room, which a chore measures, may lower it.
  virtual uint64_t least_history_bytes() const = 0;
  // What commits have written since the log was opened, with their padding.
  virtual uint64_t committed_bytes() const = 0;
  virtual void add_to(WorkingSet& set) const = 0;
};

}  // namespace toruscast
