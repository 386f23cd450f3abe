// What the program of `apply` holds, in three files beside the cursor.
//
// Nodes keep nothing of a deleted key for long. So this is how `apply` knows what to tell its
// program after any absence: the keys that are here, and that the node's table no longer has. It is
// also how `apply` knows the value to go back to if a rollout fails.
#pragma once

#include "apply/cursor_file.h"
#include "apply/key_file.h"

namespace toruscast::cli {

class HeldKeys {
 public:
  using Key = KeyFile::Key;

  static Result<HeldKeys> open(const CursorFile& cursor);

  // Each key with the first of its present source's values that was handed over.
  const std::map<Digest, Key>& by_slot() const { return handed_.by_slot(); }
  // Call it before the program runs. It is on the disk when this returns.
  Result<> add(const Key& key);
  // Call it after the program has run. A crash may undo it, and the deletion then comes again.
  Result<> remove(const Digest& slot);

  // The value that the program holds whenever no trial is in force. It is null if there is none, or
  // if that is not known. It never names a value that the program has since replaced.
  const Key* accepted(const Digest& slot) const;
  bool holds_no_value(const Digest& slot) const;
  // Whether this process has seen the program accept it. Older effects may have gone in a reboot.
  bool is_accepted_since_start(const Digest& slot) const { return since_start_.contains(slot); }
  // These two are on the disk when they return, or else the disk no longer names any value.
  void accept(const Key& key);
  void note_no_value(const Digest& slot);
  // Until one of those or note_rejection() is called, the disk does not say what the program holds,
  // since a crash may come between the run's success and its record.
  void begin_run(const Digest& slot, Source source, Seq seq);
  void note_rejection(const Digest& slot);

  // The fence of that source after which its table still had the key, or 0. If such a key goes, it
  // was not the attacker that deleted it.
  Index outlasted_fence(const Digest& slot, Source source) const;
  // A crash may undo it, which only leaves a later deletion in doubt.
  Result<> note_outlasted(const Digest& slot, Source source, Index fence);

 private:
  explicit HeldKeys(const CursorFile& cursor) : cursor_(&cursor) {}
  const Key* find_record(const Digest& slot) const;
  void record(const Key& key);
  void sync();

  const CursorFile* cursor_;
  KeyFile handed_;
  KeyFile accepted_;
  std::map<Digest, Key> set_aside_;  // the records that are kept out of `accepted_` during a run
  KeyFile outlasted_;                // It has the fence in place of `kept_from`.
  std::set<Digest> since_start_;
};

}  // namespace toruscast::cli
