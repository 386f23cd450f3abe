// One node's current state: a table for each controller that keeps any, and the values.
#pragma once

#include "broadcast/settings.h"
#include "state/shelf.h"
#include "state/table.h"

namespace toruscast::state {

// A value is at first only in the log, which keeps it for as long as keep_from() says. If it is
// still the newest after a second or two, it is copied to the shelf. So a busy key costs no writes.
//
// Until an entry has a stamp this holds nothing, and does nothing.
class Keeper {
 public:
  explicit Keeper(Disk& disk, size_t max_keys = kDefaultStateKeys)
      : shelf_(disk), empty_(max_keys), max_keys_(max_keys) {}

  // The log calls these two, also while it is being opened.
  void apply(const Entry& entry);
  Index keep_from(Source source);
  // Once the log is open.
  Result<> open(Store& log);

  // A log that is never trimmed keeps the values itself, so nothing is copied until this is called.
  void expect_trimming() { expects_trimming_ = true; }

  // Returns when to call it again. Then see whether the shelf has a chore.
  Time step(Time now);
  Shelf& shelf() { return shelf_; }

  // For each source.
  size_t max_keys() const { return max_keys_; }
  const std::map<Source, Table>& tables() const { return tables_; }
  // An empty one if the source keeps nothing.
  const Table& table(Source source) const;
  // The encoded value. Nothing if the slot is empty, or its value is not here.
  std::optional<Bytes> read(Source source, const Slot& slot);
  // False if read() would wait for the disk. The value is then on its way: ask again soon.
  bool is_at_hand(Source source, const Slot& slot);

  bool lacks_value(Source source, const Row& row) const;
  // From anybody at all: these take only what the controller's fingerprint vouches for.
  bool offer_rows(Source source, const Rows& rows);
  bool offer_value(Source source, ByteSpan bytes);

 private:
  bool shelve_settled(Source source, const Table& table);
  void clear_out();

  Store* log_ = nullptr;
  Shelf shelf_;
  std::map<Source, Table> tables_;
  const Table empty_;
  const size_t max_keys_;
  bool expects_trimming_ = false;

  // As of the last round.
  std::map<Source, Index> settled_;
  std::set<Shelf::Label> superseded_;
  Lsn round_lsn_;
  Time next_round_ = Time::min();
};

}  // namespace toruscast::state
