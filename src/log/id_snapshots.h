// Keeps publish ids past retention. As with Raft's snapshots, the log is trimmed only behind a file
// that holds what the trimmed entries would be needed for.
#pragma once

#include <deque>
#include <map>

#include "log/id_archive.h"
#include "log/record.h"
#include "ports/id_history.h"

namespace toruscast {

// Owns an IdHistory for the node's own source and for each neighbouring controller. A save of the
// own source writes each table of fingerprints that has changed, and then the records. Older
// tables go to that source's IdArchive.
class IdSnapshots {
 public:
  // A file is written a piece at a time, so that a history is never copied whole.
  static constexpr size_t kPieceRecords = 2048;

  // Another thread may write it. The last piece of a file puts the file in the place of the old
  // one.
  struct Piece {
    Result<> write(Disk& disk) const;

    Source source;
    std::string file;
    uint64_t offset = 0;
    Bytes content;
    bool ends_file = false;
    bool is_last = false;  // It ends the save of its source.
  };

  void track(Source source) { tracked_[source]; }
  void track_own(Source source);
  bool tracks(Source source) const { return tracked_.contains(source); }
  IdHistory& history(Source source) { return tracked_.at(source).history; }

  // Notes a decided entry that is in `segment` or a later one.
  void add(const Entry& entry, SegmentNumber segment);
  // Notes an entry that was staged here and has fallen into a gap. It may have been decided.
  void salvage(const Entry& entry);
  // Completes the histories from their files, once the log's entries have been added. Returns a
  // sentence for each file that is damaged.
  std::vector<std::string> load(Disk& disk);
  // Whether load() has left out ids that come before the entries which were added.
  bool lacks_ids(Source source) const;

  // These two are as in IdArchive. A table's file is reused for a later table, so such a job must
  // run before the next piece. `floor` gives a source's first entry that has not been trimmed.
  struct ArchiveJob {
    Source source;
    IdArchive::Job job;
  };
  std::optional<ArchiveJob> take_archive_job(const std::function<Index(Source)>& floor);
  void finish_archive_job(const ArchiveJob& job);
  // Does one such job at once, while the log is being opened. It may fail.
  void archive(Disk& disk);

  // Whether trimming this segment could take an id that is in no file.
  bool needs(SegmentNumber segment) const;
  // For a start, which does not say where it has found each entry.
  void note_saved_before(SegmentNumber segment);
  // Chooses the histories with unsaved ids in the segments up to `through`, and those with ids that
  // are in no segment at all. Call it only while is_saving() is false.
  void begin_saving(std::optional<SegmentNumber> through);
  // Whether there is a next piece. Each is finished before the next is taken.
  bool is_saving() const { return saving_.size() > (has_taken_last_piece_ ? 1 : 0); }
  Piece take_piece();
  // After a failure that history is chosen again next time, and goes on holding its segments back.
  void finish_piece(const Piece& piece, bool succeeded);

 private:
  struct Tracked {
    IdHistory history;
    std::shared_ptr<IdArchive> archive;  // if the history keeps fingerprints
    std::optional<SegmentNumber>
        unsaved_from;  // the first segment with an id that is not being saved
    std::optional<SegmentNumber> saving_from;  // the same for the ids that are being saved
    bool was_incomplete = false;  // at any time since begin_saving() last found it complete
    bool only_in_memory = false;  // it has ids that are in no segment and not being saved
    // The fewest ids that came before an added entry, and the number of the file's last record.
    uint64_t ids_before_entries = UINT64_MAX;
    uint64_t ids_in_file = 0;
  };

  // What is still to be written of one source.
  struct Saving {
    Source source;
    uint64_t next = 0;  // the numbers of records
    uint64_t last = 0;
    uint64_t offset = 0;  // in the file that is being written
    Seq chain_begins_after;
    // The number of each table that has changed, and the size that it had when the save began.
    std::vector<std::pair<uint64_t, uint64_t>> tables;
    size_t next_table = 0;
    size_t next_bucket = 0;
  };

  Piece take_fingerprints(Saving& saving);
  Piece take_records(Saving& saving);

  std::map<Source, Tracked> tracked_;
  std::deque<Saving> saving_;
  bool has_taken_last_piece_ = false;  // of the first in `saving_`, which is not yet finished
};

}  // namespace toruscast
