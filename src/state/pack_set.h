// The packs in a node's data folder, and which of their values are still wanted.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "state/value_pack.h"

namespace toruscast::state {

// A value is at first removed only in memory, so a start may find it again. That does no harm if
// its key has a newer one. A pack goes with its last value. Once the removed values take more room
// than they are allowed, the emptiest packs are compacted: their values move to a new one.
class PackSet {
 public:
  using PackId = uint32_t;  // It counts from 1, and is not stored.

  struct Place {
    PackId pack = 0;
    PackItem item;

    bool operator==(const Place&) const = default;
  };
  // The bytes are empty if they cannot be read.
  using OnValue = std::function<void(const ValueLabel&, Place, const Bytes&)>;
  // A value has been written to a new place. `from` is where it has moved from, or has no pack.
  using OnWritten = std::function<void(const ValueLabel&, Place from, Place to)>;

  // The disk's share of the work, which may run on another thread. Only one is under way at a time.
  class Job {
   public:
    // These are to become a new pack. The bytes must outlast the job.
    PackWriter& values() { return values_; }
    // How much it writes at most.
    uint64_t bytes() const;
    // Leaves only the work that needs no room.
    void drop_writes();
    Result<> remove(Disk& disk) const;
    // The names are durable after the next sync_directory().
    Result<> write(Disk& disk, const std::string& draft);

   private:
    friend class PackSet;

    struct Victim {
      PackId pack = 0;
      std::string file;
      PackName name;  // with all its removals
      uint64_t live_bytes = 0;
      bool is_unreadable = false;
    };

    Result<> read_victim(Disk& disk, const Victim& victim);
    void compact(Disk& disk, const std::string& draft);

    uint64_t serial_ = 0;  // It takes this one and the next.
    std::vector<std::string> unwanted_;
    std::vector<std::pair<std::string, std::string>> renames_;
    PackWriter values_;
    std::optional<PackName> written_;
    std::vector<Victim> victims_;
    std::vector<std::tuple<ValueLabel, Place, Bytes>> survivors_;
    PackIndex compacted_index_;
    std::optional<PackName> compacted_;
    bool has_compaction_failed_ = false;
  };

  explicit PackSet(Disk& disk) : disk_(disk) {}

  // Shows each value that the name does not list as removed. Returns the first error in reading. If
  // the index is unusable, it shows none, and the pack counts as damaged.
  Result<> open(const PackName& name, const OnValue& on_value);
  bool has_damaged() const { return !damaged_.empty(); }
  void remove_damaged();

  Result<Bytes> read(Place place) const;
  // Nothing if the pack cannot be opened.
  std::shared_ptr<File> file_of(Place place) const;
  void remove(Place place);
  // Removed values are allowed less room on a disk that has little.
  void note_free_bytes(uint64_t bytes, uint64_t disk_bytes);

  // Whether a start could still find a value that has been removed, leaving aside a job under way.
  bool has_unrecorded_removals() const { return !unrecorded_.empty() || has_work(false); }
  bool has_work(bool may_compact) const;
  // If it `records_removals`, no start finds any value that has been removed by now.
  Job begin_job(bool records_removals, bool may_compact);
  void finish_job(const Job& job, const OnWritten& on_written);

 private:
  struct Pack {
    PackName name;          // with all its removals
    std::string file;       // as it is on the disk
    std::string next_file;  // which a job may have renamed it to
    uint32_t live_values = 0;
    uint32_t unrecorded_values = 0;  // that are removed, which `file` does not say
    uint64_t live_bytes = 0;
    uint64_t dead_bytes = 0;
    bool is_unreadable = false;  // so it is not compacted
  };

  PackId add(const PackName& name, const PackIndex& index);
  void count(const Pack& pack, int64_t sign);
  bool needs_compaction() const;
  std::vector<Job::Victim> choose_victims() const;

  Disk& disk_;
  std::map<PackId, Pack> packs_;
  PackId last_id_ = 0;
  uint64_t next_serial_ = 0;
  std::set<PackId> unrecorded_;  // These have removals that their names do not list.
  std::set<PackId> outdated_;    // Those of them in which a start would read too much in vain.
  std::set<PackId> empty_;
  std::vector<PackId> renaming_;
  std::vector<std::string> damaged_;
  std::vector<std::string> unwanted_;
  // Of the packs that can be compacted.
  int64_t live_values_ = 0;
  int64_t live_bytes_ = 0;
  int64_t dead_bytes_ = 0;
  uint64_t free_bytes_ = UINT64_MAX;
  bool has_compaction_failed_ = false;  // It is tried again after the next pack has been written.
};

}  // namespace toruscast::state
