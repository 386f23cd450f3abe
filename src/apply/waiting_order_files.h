// Copies of the orders that wait, in a folder beside the cursor. An order may wait for longer than
// the log keeps it, and `apply` may be restarted meanwhile or lack the memory for it.
#pragma once

#include "apply/cursor_file.h"
#include "apply/file_syncer.h"
#include "apply/run.h"

namespace toruscast::cli {

// The cursor alone says which orders are due, and the log is asked first. So the files are synced
// in the background, and one that is missing or damaged only means that a gap in the log is
// reported as a gap.
class WaitingOrderFiles {
 public:
  explicit WaitingOrderFiles(CursorFile& cursor);

  // It does nothing if the order has been saved already, or if the disk is short of room.
  void save(const Run& order);
  // A large value is checked only at the order's start. Call remove() if it turns out to be
  // damaged.
  std::optional<Run> load(MessageName order);
  void remove(MessageName order);
  // If the node has deleted the order's large value, it gives the order the copy instead. The room
  // of a deleted file is free only once that is closed.
  void release_deleted_value(Run& order);
  // Each copy of a large value holds a descriptor until it is written.
  void await_copies(size_t most_pending) { syncer_.await_copies(most_pending); }

  // The orders that a saved order names in its `after`, and which have succeeded. The node may have
  // forgotten those results when the next `apply` asks.
  void save_successes(MessageName order, const std::vector<MessageName>& succeeded);
  std::map<MessageName, std::vector<MessageName>> load_successes() const;

  // Call it before the cursor is saved. It has the cursor list the saved orders as unfinished, and
  // removes the files of all others.
  void match_cursor();

 private:
  struct Saved {
    uint64_t bytes = 0;
    size_t successes = 0;
    bool is_checked = false;                   // This process has written it or read it back.
    std::shared_ptr<FileSyncer::Copy> copy{};  // of a large value, if this process has begun one
  };

  std::filesystem::path file_of(MessageName order, std::string_view extension = "") const;
  Result<> write(const Run& order);
  Result<> check_room(uint64_t bytes) const;
  Result<> write_fields(MessageName order, std::string_view extension, ByteSpan fields);
  std::optional<Bytes> read_fields(MessageName order, std::string_view extension) const;
  Digest checksum(MessageName order, ByteSpan fields) const;
  void give_up(MessageName order, const std::string& reason);

  CursorFile& cursor_;
  const std::filesystem::path folder_;
  FileSyncer syncer_{folder_};
  std::map<MessageName, Saved> saved_;
  uint64_t total_bytes_ = 0;
  uint64_t unwritten_bytes_ = 0;  // of those, at most
  bool has_warned_ = false;
};

}  // namespace toruscast::cli
