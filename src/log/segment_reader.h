// Reads single entries back from the segments, for neighbours and subscribers that are far behind.
#pragma once

#include <deque>

#include "log/entry_index.h"
#include "log/read_order.h"
#include "log/segment.h"

namespace toruscast {

// It asks the disk for bytes ahead of reading them, and only for so many at a time, or commits
// would queue behind a whole log's worth of reads.
class SegmentReader {
 public:
  explicit SegmentReader(Disk& disk) : disk_(disk) {}

  // Null unless the record there is intact, and is that entry.
  EntryPtr read(const Segments& segments, Location location, Source source, Index index);
  // The same for a page of an index.
  bool load_page(const Segments& segments, Location location, EntryIndex& into);
  // False if either would wait for the disk, which is then asked for that record alone.
  bool is_at_hand(const Segments& segments, Location location);
  // Asks for these bytes too. False if enough is under way.
  bool read_ahead(const Segments& segments, Location location);
  // The same two, but they ask for the stretch of the file that begins about there.
  bool is_at_hand_in_file(const Segments& segments, Location location);
  bool read_ahead_in_file(const Segments& segments, Location location);

  // Call it in each turn, with the bytes that have been committed so far.
  void note_turn(WallTime now, uint64_t written_bytes);
  const ReadOrder& order() const { return order_; }

  // After a read has failed: false if that was only because the file cannot be opened just now.
  bool is_damage(SegmentNumber number);
  // While commits are slow, it asks the disk for little at a time.
  void give_way(bool to_commits) { giving_way_ = to_commits; }
  // Nothing past this point is read ahead.
  void set_durable_end(Location end) { durable_end_ = end; }
  void close_before(SegmentNumber number);
  // How many entries it has read.
  uint64_t reads() const { return reads_; }

 private:
  struct OpenFile {
    SegmentNumber number;
    std::shared_ptr<File> file;
    std::vector<bool> asked;  // for each block, whether it has ever been asked for
  };
  // From the first block up to the end one.
  struct Blocks {
    uint32_t first;
    uint32_t end;
  };
  struct Request {
    std::shared_ptr<File> file;
    Blocks blocks;
  };

  OpenFile* open(SegmentNumber number);
  // The view lasts until the next call.
  std::optional<RecordView> read_record(const Segments& segments, OpenFile& open,
                                        Location location);
  // False unless all of them have now been asked for.
  bool ask_once(OpenFile& open, Blocks blocks, bool is_needed);
  void ask(OpenFile& open, Blocks blocks);
  void note_arrivals();
  bool has_room(bool is_needed);
  void forget_requests_of_closed_files();
  // Counts a question whose answer is no. True if a read is to be let through all the same.
  bool is_out_of_patience();
  static Blocks blocks_of(const Segments& segments, Location location);

  Disk& disk_;
  std::vector<OpenFile> files_;  // the last used last
  Bytes buffer_;
  std::deque<Request> under_way_;  // oldest first
  size_t blocks_under_way_ = 0;
  uint64_t arrived_blocks_ = 0;
  ReadOrder order_;
  std::optional<Location> durable_end_;
  uint64_t reads_ = 0;
  uint32_t misses_ = 0;
  bool giving_way_ = false;
};

}  // namespace toruscast
