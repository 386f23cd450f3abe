// Reads single entries back from the segments, for neighbours and subscribers that are far behind.
#pragma once

#include "log/entry_index.h"
#include "log/segment.h"

namespace toruscast {

class SegmentReader {
 public:
  explicit SegmentReader(Disk& disk) : disk_(disk) {}

  // Null unless the record there is intact, and is that entry.
  EntryPtr read(const Segments& segments, Location location, Source source, Index index);
  // False if read() would wait for the disk, which has then been asked.
  bool is_at_hand(const Segments& segments, Location location);
  // The same two for a page of an index. Pages lie far from their entries, so nothing is read
  // ahead.
  bool load_page(const Segments& segments, Location location, EntryIndex& into);
  bool is_page_at_hand(Location location);
  // After a read has failed: false if that was only because the file cannot be opened just now.
  bool is_damage(SegmentNumber number);
  // While commits are slow, it asks the disk for little at a time.
  void give_way(bool to_commits) { giving_way_ = to_commits; }
  void close_before(SegmentNumber number);

 private:
  struct OpenFile {
    SegmentNumber number;
    std::shared_ptr<File> file;
    std::vector<bool> prefetched;  // for each chunk
  };

  OpenFile* open(SegmentNumber number);
  // The view lasts until the next call.
  std::optional<RecordView> read_record(const Segments& segments, OpenFile& open,
                                        Location location);
  void prefetch(OpenFile& open, const Segments& segments, uint32_t offset);
  uint32_t chunks_at_once() const;
  void hint(OpenFile& open, uint32_t chunk, uint32_t segment_bytes);
  bool awaits_hint();
  // Counts a question whose answer is no. True if a read is to be let through all the same.
  bool is_out_of_patience();

  Disk& disk_;
  std::vector<OpenFile> files_;  // the last used last
  Bytes buffer_;
  std::shared_ptr<File> hinted_file_;  // where the last prefetch ended, until that has arrived
  uint32_t hinted_offset_ = 0;
  uint32_t misses_ = 0;
  bool giving_way_ = false;
};

}  // namespace toruscast
