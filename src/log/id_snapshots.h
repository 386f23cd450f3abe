// Keeps publish ids past retention. As with Raft's snapshots, the log is trimmed only behind a file
// that holds what the trimmed entries would be needed for.
#pragma once

#include <map>

#include "consensus/id_history.h"
#include "log/record.h"

namespace toruscast {

// Owns an IdHistory for the node's own source and for each neighbouring controller.
class IdSnapshots {
 public:
  // Copies of the histories that are to be written. Another thread may write them.
  struct Batch {
    Result<> write(Disk& disk) const;
    std::vector<std::pair<Source, IdHistory>> histories;
  };

  void track(Source source) { tracked_[source]; }
  bool tracks(Source source) const { return tracked_.contains(source); }
  IdHistory& history(Source source) { return tracked_.at(source).history; }

  // Notes a decided entry that is in `segment` or a later one.
  void add(const Entry& entry, SegmentNumber segment);
  // Notes an entry that was staged here and has fallen into a gap. It may have been decided.
  void salvage(const Entry& entry);
  // Completes the histories from their files, once the log's entries have been added. Returns a
  // sentence for each file that is damaged.
  std::vector<std::string> load(Disk& disk);

  // Whether trimming this segment could take an id that is in no file.
  bool needs(SegmentNumber segment) const;
  // Takes the histories with unsaved ids in the segments up to `through`, and those with ids that
  // are in no segment at all. One batch is written at a time.
  Batch begin_saving(std::optional<SegmentNumber> through);
  // After a failure those histories are in the next batch, and meanwhile they hold no segment back.
  void finish_saving(bool succeeded);

 private:
  struct Tracked {
    IdHistory history;
    std::optional<SegmentNumber> unsaved_from;  // the first segment with an id that no batch has
    std::optional<SegmentNumber> saving_from;   // the same for the batch that is being written
    bool was_incomplete = false;
    bool only_in_memory = false;  // it has ids that are in no segment and no batch
  };

  std::map<Source, Tracked> tracked_;
};

}  // namespace toruscast
