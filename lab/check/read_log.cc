#include "lab/check/read_log.h"

#include <algorithm>

#include "log/log.h"

namespace toruscast::lab {

Result<> read_log(const Path& data, LogCheck& check) {
  const auto disk = open_directory(data, Access::kReadOnly);
  TRY(disk);
  return read_log(**disk, check);
}

Result<> read_log(Disk& disk, LogCheck& check) {
  const auto log = Log::inspect(disk);
  TRY(log);
  std::vector<Cursor> cursors;
  for (Source source : (*log)->sources()) {
    cursors.push_back({source});
    // A log does not record which holes its node had given up, and a reader waits at an open one.
    (*log)->give_up_holes(source);
  }
  for (const auto& [source, first, last] : (*log)->losses()) check.note_hole({source, first, last});

  std::map<Source, Index> last_read;
  while (const EntryPtr entry = (*log)->read_next(cursors)) {
    check.count(*entry);
    const Index before = std::exchange(last_read[entry->source()], entry->index());
    if ((*log)->has_skip_between(entry->source(), before, entry->index()))
      check.note_logged_skip(entry->source());
    Seq seq = entry->header().first_seq;
    for (const StoredMessage& message : entry->messages()) {
      check.read_as_stored(entry->source(), seq, message);
      ++seq;
    }
    Cursor& cursor = *std::ranges::find(cursors, entry->source(), &Cursor::source);
    cursor.next = std::max(seq, cursor.next + 1);
  }
  return {};
}

}  // namespace toruscast::lab
