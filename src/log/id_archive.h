// The fingerprints of a controller's publish ids that are too old for memory, for as long as its
// log keeps their messages. See journal/ids-as-long-as-the-log.md.
#pragma once

#include "log/disk.h"
#include "ports/id_history.h"

namespace toruscast {

// As in LevelDB, the fingerprints lie in sorted runs that never change. Runs of like size are
// merged, so their number grows only with the logarithm of the ids. A look-up reads one block of
// each run.
class IdArchive {
 public:
  // Work on the files, which another thread may do. Each job is finished before the next is taken.
  class Job {
   public:
    // It fails only if a table cannot be written. A merge that fails is given up.
    Result<> run(Disk& disk);

   private:
    friend IdArchive;
    struct Writer;
    struct Merge;

    std::vector<std::string> to_remove_;
    std::vector<std::pair<uint64_t, uint64_t>> tables_;  // the number and size of each
    std::vector<uint64_t> fingerprints_;                 // of those tables
    std::shared_ptr<Writer> writer_;                     // for those
    std::shared_ptr<Merge> merge_;
  };

  explicit IdArchive(Source source) : source_(source) {}

  // Reads and checks every run. Returns the names of those that are damaged.
  std::vector<std::string> load(Disk& disk, const std::vector<std::string>& names);

  // It does not wait for the disk.
  IdLookup find(Seq chain_begins_after, uint64_t fingerprint) const;

  // The log has trimmed the entries before `floor`. A job takes all the history's surplus tables.
  // If there are none, it does a piece of a merge. Nothing if there is no work.
  std::optional<Job> take_job(IdHistory& history, Index floor);
  // After a run() that has succeeded. The history then no longer has those tables.
  void finish_job(const Job& job, IdHistory& history);

 private:
  struct Run {
    Seq chain_begins_after;
    // The log begins to trim its ids at the first of these entries, and has none after the last.
    Index first;
    Index last;
    uint64_t count = 0;
    uint64_t sum = 0;                    // of its fingerprints, which makes its name unique
    std::vector<uint64_t> block_starts;  // the first fingerprint of each block
    std::shared_ptr<File> file;
    bool may_merge = true;
  };
  using RunPtr = std::shared_ptr<Run>;

  static std::string name_of(Source source, const Run& run);
  void add(RunPtr run);
  void drop(const RunPtr& run);
  void begin_merge(Index floor);

  const Source source_;
  std::vector<RunPtr> runs_;  // by rising `last`
  std::vector<std::string> obsolete_;
  std::shared_ptr<Job::Merge> merge_;
};

}  // namespace toruscast
