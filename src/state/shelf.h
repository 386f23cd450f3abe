// The values that are to outlive the log: one file each, beside the segments, named by its hash.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "log/log.h"
#include "state/checkpoint.h"
#include "state/value.h"

namespace toruscast::state {

// A file is believed only if it has the hash in its name, so it needs no checksum. It gets that
// name only once it is synced, so a start need not sync it. The shelf deletes no file unasked.
class Shelf {
 public:
  using Label = std::pair<Source, Digest>;
  // The value is null if the file is damaged, or cannot be read just now.
  using OnFile = std::function<void(const Label&, const Value*)>;

  explicit Shelf(Disk& disk) : disk_(disk), checkpoints_(read_checkpoints(disk)) {}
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

  const std::set<Label>& saved() const { return saved_; }
  // Saved, or waiting to be.
  bool has(const Label& label) const { return saved_.contains(label) || unsaved_.contains(label); }
  // A file that fails no longer counts as saved.
  std::optional<Bytes> read(const Label& label);
  // False if read() would wait for the disk, which has then been asked.
  bool is_at_hand(const Label& label);

  // Whether it would take a value even after this many more bytes of them.
  bool has_room(size_t after_bytes = 0) const;
  bool is_all_saved() const { return unsaved_.empty(); }
  void add(const Label& label, Bytes value);
  // Writes the file on the caller's thread. Only for a start, before there are any chores.
  Result<> save_now(const Label& label, ByteSpan value);
  // The file need not be intact, and may still be waiting to be written.
  void remove(const Label& label);
  // The files go in the order of those calls.
  uint64_t removals_asked() const { return removals_asked_; }
  uint64_t removals_done() const { return removals_done_; }

  // The disk's share of a few of the adds and removes that wait. Null if there is none, or while a
  // chore is under way. Finish it only if it ran without error.
  std::unique_ptr<Commit> begin_chore();
  // Returns the disk's free bytes, if the chore had values and the disk can tell. On a nearly full
  // disk every other chore only measures, and returns what its values would leave.
  std::optional<uint64_t> finish_chore(std::unique_ptr<Commit> chore);
  // Runs them all on the caller's thread. Only for a start, before any other chore.
  Result<> run_chores_now();

 private:
  struct Chore;

  bool has_work() const;

  Disk& disk_;
  std::function<void(Source, const Value&)> observer_;
  Checkpoints checkpoints_;
  CheckpointChanges checkpoint_changes_;  // until they are on disk
  std::set<Label> saved_;
  std::map<Label, std::shared_ptr<const Bytes>> unsaved_;
  size_t unsaved_bytes_ = 0;
  std::deque<Label> unwanted_;
  uint64_t removals_asked_ = 0;
  uint64_t removals_done_ = 0;
  std::optional<size_t> limit_to_record_;
  std::string first_read_error_;
  bool was_read_whole_ = false;
  bool busy_ = false;
  bool has_deferred_ = false;  // the last chore has left its values to the next
};

}  // namespace toruscast::state
