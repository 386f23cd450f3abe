// The values that are to outlive the log. They lie beside the segments: in a pack if many are saved
// at once, and otherwise in one file each, named by its hash.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <set>

#include "log/log.h"
#include "state/checkpoint.h"
#include "state/pack_set.h"
#include "state/saved_values.h"
#include "state/value.h"

namespace toruscast::state {

// A value is believed only if it has the hash in its label, so it needs no checksum. A file gets
// its name only once it is synced, so a start need not sync it. The shelf deletes no value unasked.
class Shelf {
 public:
  using Label = ValueLabel;
  // The value is null if the file is damaged, or cannot be read just now.
  using OnFile = std::function<void(const Label&, const Value*)>;

  explicit Shelf(Disk& disk) : disk_(disk), packs_(disk), checkpoints_(read_checkpoints(disk)) {}
  // Packs take level 4. They are read at any level.
  void allow_packs() { allows_packs_ = true; }
  bool allows_packs() const { return allows_packs_; }
  // It is shown each value that open() finds, and each that is added.
  void set_observer(std::function<void(Source, const Value&)> observer) {
    observer_ = std::move(observer);
  }
  Result<> open(const OnFile& on_file);
  // Why open() could not read a file, or empty. That may be the permissions, and no damage.
  const std::string& first_read_error() const { return first_read_error_; }
  // Whether open() has run, and has found every file sound.
  bool was_read_whole() const { return was_read_whole_; }

  // The `max_state_keys` under which the folder was last used for state, or 0.
  size_t recorded_limit() const;
  // The next chore does it.
  void record_limit(size_t max_keys) { limit_to_record_ = max_keys; }

  std::optional<Seq> checkpoint(Source source) const;
  // The next chore records it, before it writes any value.
  void set_checkpoint(Source source, std::optional<Seq> seq);
  bool is_checkpoint_saved(Source source) const { return !checkpoint_changes_.contains(source); }

  const SavedValues& saved() const { return saved_; }
  // Saved, or waiting to be.
  bool has(const Label& label) const { return saved_.contains(label) || unsaved_.contains(label); }
  // A file that fails no longer counts as saved.
  std::optional<Bytes> read(const Label& label);
  // False if read() would wait for the disk, which has then been asked.
  bool is_at_hand(const Label& label);

  // What a value counts for while it waits to be written.
  size_t cost_of(ByteSpan value) const;
  // Whether it would take a value even after this many more bytes of them.
  bool has_room(size_t after_bytes = 0) const;
  bool is_all_saved() const { return unsaved_.empty(); }
  void add(const Label& label, Bytes value);
  // Writes the file on the caller's thread. Only for a start, before there are any chores.
  Result<> save_now(const Label& label, ByteSpan value);
  // The value need not be intact, and may still be waiting to be written. If it is in a pack, a
  // start may find it again until record_removals() has been done.
  void remove(const Label& label);
  // Call it when a key has gone, since any earlier value of that key would bring it back.
  void record_removals();
  // Nobody can tell which values these packs held.
  bool has_damaged_packs() const { return packs_.has_damaged(); }
  void remove_damaged_packs() { packs_.remove_damaged(); }
  // The removals are done in the order of those calls.
  uint64_t removals_asked() const { return removals_asked_; }
  uint64_t removals_done() const { return removals_done_; }

  // The disk's share of a few of the adds and removes that wait. Null if there is none, or while a
  // chore is under way. Finish it only if it ran without error.
  std::unique_ptr<Commit> begin_chore();
  // Has the chore under way end after the file that it is writing, since others wait for it.
  void cut_chore_short() { *is_time_up_ = true; }
  // Returns the disk's free bytes, if the chore had values and the disk can tell. On a nearly full
  // disk every other chore only measures, and returns what its values would leave.
  std::optional<uint64_t> finish_chore(std::unique_ptr<Commit> chore);
  // Runs them all on the caller's thread. Only for a start, before any other chore.
  Result<> run_chores_now();

 private:
  struct Chore;

  struct Waiting {
    std::shared_ptr<const Bytes> bytes;
    size_t cost = 0;
    bool is_packable = false;
    bool has_file = false;  // A chore has begun to write a file of its own.
  };

  bool has_work(bool may_compact) const;
  std::unique_ptr<Commit> plan_chore(bool may_compact);
  void postpone(std::unique_ptr<Commit> chore);
  void choose_values(Chore& chore, size_t most_files);
  void take_found(const Label& label, PackSet::Place place, const Bytes& bytes,
                  const OnFile& on_file);
  void note_written(const Label& label, PackSet::Place from, PackSet::Place to);
  void note_moved(const Label& label, PackSet::Place from, PackSet::Place to);
  void note_saved(const Label& label, PackSet::Place place);
  void discard(const Label& label, PackSet::Place place);

  Disk& disk_;
  uint64_t disk_bytes_ = disk_.size_bytes().value_or(0);
  PackSet packs_;
  std::function<void(Source, const Value&)> observer_;
  Checkpoints checkpoints_;
  CheckpointChanges checkpoint_changes_;  // until they are on disk
  SavedValues saved_;
  // The copies that could not be read. Each stays until its value is saved again, or removed.
  std::multimap<Label, PackSet::Place> damaged_;
  std::map<Label, Waiting> unsaved_;
  size_t unsaved_bytes_ = 0;
  std::deque<std::optional<Label>> unwanted_;  // files, and nothing for a record_removals()
  uint64_t removals_asked_ = 0;
  uint64_t removals_done_ = 0;
  std::optional<size_t> limit_to_record_;
  std::string first_read_error_;
  std::unique_ptr<Commit> failed_chore_;  // which is then the next
  std::shared_ptr<std::atomic<bool>> is_time_up_ = std::make_shared<std::atomic<bool>>();
  size_t most_files_ = SIZE_MAX;  // that a chore has time to write
  bool allows_packs_ = false;
  bool has_level_mark_ = false;
  bool was_read_whole_ = false;
  bool busy_ = false;
  bool has_deferred_ = false;  // the last chore has left its values to the next
};

}  // namespace toruscast::state
