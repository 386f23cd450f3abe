// The values that are to outlive the log: one file each, beside the segments, named by its hash.
#pragma once

#include <map>
#include <set>

#include "log/log.h"
#include "state/value.h"

namespace toruscast::state {

// A file is believed only if it has the hash in its name. So it needs no checksum and no rename,
// and one that is torn or rotten is simply not there.
class Shelf {
 public:
  using Label = std::pair<Source, Digest>;

  explicit Shelf(Disk& disk) : disk_(disk) {}
  // Shows each intact file, and removes the others.
  Result<> open(const std::function<void(Source, const Value&)>& on_value);

  const std::set<Label>& saved() const { return saved_; }
  // Saved, or waiting to be.
  bool has(const Label& label) const { return saved_.contains(label) || unsaved_.contains(label); }
  std::optional<Bytes> read(const Label& label);
  // False if read() would wait for the disk, which has then been asked.
  bool is_at_hand(const Label& label);

  bool has_room() const;
  bool is_all_saved() const { return unsaved_.empty(); }
  void add(const Label& label, Bytes value);
  void remove(const Label& label);

  // The disk's share of a few of the adds and removes that wait. Null if there is none, or while a
  // chore is under way. Finish it only if it ran without error.
  std::unique_ptr<Commit> begin_chore();
  void finish_chore(std::unique_ptr<Commit> chore);

 private:
  struct Chore;

  Disk& disk_;
  std::set<Label> saved_;
  std::map<Label, std::shared_ptr<const Bytes>> unsaved_;
  size_t unsaved_bytes_ = 0;
  std::vector<Label> unwanted_;
  bool busy_ = false;
};

}  // namespace toruscast::state
