// One node's current state: a table for each controller that keeps any, and the values.
#pragma once

#include <deque>

#include "base/source_map.h"
#include "broadcast/settings.h"
#include "state/shelf.h"
#include "state/table.h"

namespace toruscast::state {

// A value is at first only in the log, which keeps it for as long as keep_from() says. If it is
// still the newest after a second or two, it is copied to the shelf. So a busy key costs no writes.
// While many values come they go sooner, straight from memory and many to a file, since to read
// them back would cost the disk far more than to write them.
// All work after the start is in proportion to the rows that change, and not to those that stay.
//
// Until an entry has a stamp this holds no table, and writes nothing.
class Keeper {
 public:
  explicit Keeper(Disk& disk, size_t max_keys = kDefaultStateKeys);

  // The log calls these two, also while it is being opened.
  void apply(const Entry& entry);
  Index keep_from(Source source);
  // About how many values only the log has.
  uint64_t unsaved_values() const;
  // It calls these two only while it is being opened, if the disk is full.
  std::set<Index> unsaved_entries(Source source);
  Result<> save_now(const Entry& entry);
  // Once it has shown all its entries. That frees room before the log needs any.
  void discard_replaced_files();
  // Once the log is open.
  Result<> open(Store& log);

  // A log that is never trimmed keeps the values itself, so nothing is copied until this is called.
  void expect_trimming() { expects_trimming_ = true; }

  // Returns when to call it again. Then see whether the shelf has a chore. If the log is waiting
  // for values to be copied, they are not given their second.
  Time step(Time now, bool is_log_waiting = false);
  Shelf& shelf() { return shelf_; }
  const Shelf& shelf() const { return shelf_; }

  // For each source. It never falls, so the keys that an earlier limit has allowed stay.
  size_t max_keys() const { return max_keys_; }
  void raise_max_keys(size_t max_keys);
  // Takes the true fingerprints that the fences have recorded for false stamps.
  void correct_stamps(const Settings& settings);
  const std::map<Source, Table>& tables() const { return tables_; }
  // How often a table has had to go on after entries that it was not shown.
  uint64_t gaps() const { return gaps_; }
  // Whether the table is unproven since such entries. If it is so without them, its stamp is false.
  bool is_filling_gap(Source source) const;
  // Whether the files and the log gave a table without its fingerprint, and it still lacks that.
  bool is_unproven_since_start(Source source) const { return searches_.contains(source); }
  // Nothing while the table is not whole after a gap. See checkpoint.h.
  std::optional<Seq> checkpoint(Source source) const { return shelf_.checkpoint(source); }
  // An empty one if the source keeps nothing.
  const Table& table(Source source) const;
  // The encoded value. Nothing if the slot is empty, or its value is not here.
  std::optional<Bytes> read(Source source, const Slot& slot);
  // False if read() would wait for the disk. The value is then on its way: ask again soon.
  bool is_at_hand(Source source, const Slot& slot);

  bool lacks_value(Source source, const Row& row) const;
  // The slots of all such rows.
  const std::set<Slot>& lacking(Source source) const;
  // The Courier says so once the neighbours have long given it none of what it lacks.
  bool is_fetching_in_vain() const { return is_fetching_in_vain_; }
  void set_fetching_in_vain(bool is_in_vain) { is_fetching_in_vain_ = is_in_vain; }
  // Whether all that it has fetched in place of missed entries is on disk, and would count after a
  // crash.
  bool is_fetched_state_durable(Source source) const { return !fetched_.contains(source); }
  // Those of the rows that are new, if they would give the table its controller's fingerprint.
  std::optional<Rows> proving_rows(Source source, const Rows& rows) const;
  // Takes them, if so. That does not show that any entry held them: see Witnesses.
  bool offer_rows(Source source, const Rows& rows);
  // From anybody at all: it takes only a value that is the one which its row names.
  bool offer_value(Source source, ByteSpan bytes);

 private:
  static constexpr Index kNoIndex{UINT64_MAX};

  // A file that may hold no current value. If it has been read, this is the row that it would make.
  struct File {
    Shelf::Label label;
    Slot slot{};
    Row row;
    IndexedApproval approval{};

    bool is_damaged() const { return row.index == Index(); }
  };

  // A value that is in the log, and may be nowhere else on the disk.
  struct Unsaved {
    Index index;
    Digest hash{};
    Bytes copy{};   // which spares reading it back; or empty
    Lsn written{};  // The copy may be saved once the log is durable up to here.
  };

  // A value that no row names. It goes once the log is durable up to the entry that proves that.
  struct Superseded {
    Shelf::Label label;
    Slot slot{};
    bool is_replaced = false;  // by a newer value of its key, which a start would prefer
    Lsn written{};
  };

  // What is left to do about one source's values.
  struct Agenda {
    Table* table = nullptr;  // in tables_, once there is one
    bool was_whole = false;  // when note_if_whole() last looked, so it has a checkpoint
    // Rows whose value is in the log. Those that have since been saved are dropped from the front.
    std::map<std::pair<Seq, Slot>, Unsaved> unsaved;
    Seq flushed;  // No flush looks at the values up to here again.
    std::set<Slot> lacking;
    // Files that are damaged, or that the table had no row for at the start, by their indexes. They
    // may be the last copies of what the table lacks, so they stay until it is whole up to there.
    std::multimap<Index, File> strays;
    Index settled;  // the table's newest entry at the last round
    Index due;      // and at the one before: the values up to there are to be saved
    // The oldest entry with a deletion in this round, and in each of the two before it. The log
    // keeps those until the deleted values' files are gone, or a start would bring their keys back.
    std::array<Index, 3> deleting{kNoIndex, kNoIndex, kNoIndex};
  };

  struct Shown {
    Index last;
    bool had_gap = false;  // since the table was last seen to be proven
    Seq first_seq;         // of the last entry
    Index after_gap;       // The first of the unbroken run of entries that ends at the last.
    // The entry before a gap that has voided the checkpoint. The log keeps it until that is on
    // disk, so that a start after a crash finds the gap again.
    std::optional<Index> before_gap;
  };

  // The entries from `next` up to `last` have yet to be searched for deletions.
  struct Search {
    Index next;
    Index last;
  };

  // These are in keeper_repair.cc.
  void drop_rows_deleted_in_gaps(Source source);
  void begin_search(Source source);
  bool search_for_deletions();

  // And these in keeper_saving.cc.
  class DueValues;
  void keep_copy(Source source, const Slot& slot, Seq seq, Bytes value);
  const Bytes* find_copy(Source source, const Slot& slot, Seq seq) const;
  Bytes take_copy(Unsaved& value);
  void flush_copies(Time now);
  Time save_due_values(Time now);
  void read_ahead(DueValues& due);

  Time run_round(Time now, Duration round);
  void supersede(Superseded value);
  void remove_superseded();
  void suspect_all_files();
  Time verify_suspects(Time now);
  void note_newest(const Entry& entry, Shown& shown);
  void note_deletions(const Entry& entry);
  void discard_found_files(Source source, const Slot& slot, Seq deleted_at);
  void note_if_whole(Source source);
  Table::OnChange tracker(Source source);
  void enlist(Source source, const Slot& slot, const Row& row);
  void note_unreadable(Source source, const Slot& slot);
  Result<> open_shelf();
  void take_file(File file);
  Index first_unsaved(Source source);
  void release_strays();

  Store* log_ = nullptr;
  Shelf shelf_;
  size_t max_keys_;
  std::map<Source, Table> tables_;
  SourceMap<Agenda> agendas_;  // for each source that has a table or a file
  const Table empty_;
  SourceMap<Shown> shown_;
  // The sources of which it has fetched rows or values that are not yet durable. Those count once
  // they are saved, and the log is durable up to the entries that they were fetched for.
  std::map<Source, Lsn> fetched_;
  uint64_t gaps_ = 0;
  bool expects_trimming_ = false;
  bool is_fetching_in_vain_ = false;
  bool has_recorded_limit_;

  std::optional<std::multimap<Slot, File>> found_;  // on the shelf, until the log is open
  std::deque<Superseded> superseded_;
  std::map<Source, Search> searches_;  // For each table that is unproven since the start.
  std::vector<std::pair<Source, Slot>> suspects_;  // whose files are yet to be read again
  Time pass_suspect_at_ = Time::max();
  size_t copied_bytes_ = 0;  // as the shelf would count the copies of unsaved values
  Time next_flush_ = Time::min();
  bool may_have_due_values_ = false;
  std::pair<Source, Index> awaited_entry_;  // the last that had to come from the disk to be saved
  uint64_t round_removals_ = 0;             // that the shelf had been asked for at the last round
  Lsn round_lsn_;
  Time last_round_ = Time::min();
};

}  // namespace toruscast::state
