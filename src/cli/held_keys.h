// The keys whose values `apply` has handed to its program, in two files beside the cursor.
//
// Nodes keep nothing of a deleted key for long. So this is how `apply` knows what to tell its
// program after any absence: the keys that are here, and that the node's table no longer has.
#pragma once

#include "cli/key_file.h"

namespace toruscast::cli {

class HeldKeys {
 public:
  using Key = KeyFile::Key;

  static Result<HeldKeys> open(const std::filesystem::path& cursor);

  // Each key with the first of its present source's values that was handed over.
  const std::map<Digest, Key>& by_slot() const { return handed_.by_slot(); }
  // The last value on which the program has succeeded, outside a trial. Null if none is known.
  const Key* accepted(const Digest& slot) const { return accepted_.find(slot); }

  // Call it before the program runs. It is on the disk when this returns.
  Result<> add(const Key& key);
  // The program has succeeded on this value of the source that was added last.
  void accept(const Digest& slot, Seq seq);
  // Call it after the program has run. A crash may undo it, and the deletion then comes again.
  Result<> remove(const Digest& slot);

 private:
  KeyFile handed_;
  KeyFile accepted_;  // It is not synced, since each start hands every value over again.
};

}  // namespace toruscast::cli
