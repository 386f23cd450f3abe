// Makes, names, recycles and deletes the log's files. Once the log is open, only the chore under
// way may use it. It never touches what a commit is writing, so the two need no lock.
#pragma once

#include "log/segment.h"

namespace toruscast {

class SegmentManager {
 public:
  SegmentManager(Disk& disk, uint64_t segment_bytes) : disk_(disk), segment_bytes_(segment_bytes) {}

  // Takes over a directory, and syncs what an earlier run may have left unsynced in it.
  Result<> adopt(const Listing& listing);
  // Writes spares until the files come to this size.
  Result<> write_spares(uint64_t total_bytes);
  // Deletes spares until this much is freed, or only one is left.
  Result<> discard_spares(uint64_t bytes);
  Result<> discard_all_spares();
  bool has_spares() const { return !spares_.empty(); }
  bool has_several_spares() const { return spares_.size() > 1; }

  // A spare or a new file, for the segment with this header. It has no such name yet.
  Result<SegmentFile> take_file(const SegmentHeader& header);
  // Names that file, whose header must be synced, and closes the segments before it.
  Result<> install(SegmentNumber number);
  // The last step of that, which a crash may have undone.
  Result<> close_before(SegmentNumber number);
  // take_file() and install(), with nothing but the header in the file. Nothing if somebody removed
  // the file meanwhile. After a lack of room it may be called again.
  Result<std::optional<SegmentFile>> prepare(const SegmentHeader& header);
  // Once this segment's opening is safe: trims, and frees the room that the one before left unused.
  Result<> tidy(const SegmentHeader& header, bool may_keep_spare);
  // Deletes segments at once, ahead of the opening that will trim them. It first leaves a mark, by
  // which a start knows that they were not lost.
  Result<> remove(const std::set<SegmentNumber>& numbers);
  // The same without the mark, for a segment that follows one which must stay for now.
  Result<> remove_unmarked(SegmentNumber number);
  // The same for all but the first `kept_bytes` of the segment.
  Result<> cut(SegmentNumber number, uint32_t kept_bytes) {
    return shrink(names_.at(number), round_up_to_block(kept_bytes));
  }

  // Of all files, less what commits have added since adopt(). So it may be negative.
  int64_t bytes() const { return bytes_; }

 private:
  Result<uint64_t> size_of(const std::string& name);
  bool is_gone(const std::string& name);
  // Forgives a failure that the file's absence explains.
  Result<> unless_gone(const std::string& name, Result<> outcome);
  Result<> shrink(const std::string& name, uint64_t used_bytes);
  Result<> retire(const std::string& name);
  Result<> discard(const std::string& name);

  Disk& disk_;
  uint64_t segment_bytes_;
  std::map<SegmentNumber, std::string> names_;
  std::vector<uint32_t> spares_;
  std::set<SegmentNumber> trim_marks_;
  // The size that each file last had, so that bytes() stays true if somebody removes one.
  std::map<std::string, uint64_t> known_bytes_;
  uint32_t last_spare_number_ = 0;
  std::string taken_;
  int64_t bytes_ = 0;
};

}  // namespace toruscast
