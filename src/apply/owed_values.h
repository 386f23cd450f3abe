// Which of a source's values on one topic the program has yet to be given. It does no I/O.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/ids.h"
#include "wire/hash.h"

namespace toruscast::cli {

// A key is owed from the first message that changed it until its next turn has ended. That turn
// hands over the key's newest value, so a key that changes all the time holds an order for one turn
// at most. An order may start once no key is owed from an earlier seq.
class OwedValues {
 public:
  static constexpr Seq kNone{UINT64_MAX};

  // The key has changed at that seq, or may have.
  void add(const Digest& slot, Seq seq);
  // The highest seq that has been added.
  Seq newest() const { return newest_; }
  // Every change up to here has been found by a listing, and its key is waiting or has had its
  // turn.
  void note_listed(Seq seq) { listed_ = std::max(listed_, seq); }

  // Changes that are added from now on need another turn.
  void begin_turn(const Digest& slot);
  // A key that `is_still_owed` was not handed over after all.
  void end_turn(bool is_still_owed);

  // Drops the oldest keys whose changes were all listed, as long as no turn is to come for them.
  void drop_unless(const std::function<bool(const Digest& slot)>& awaits_turn);
  // The lowest seq that is owed, or kNone.
  Seq first() const;

 private:
  // The first and the last change of a key that are owed.
  struct Debt {
    Seq first;
    Seq last;
  };

  std::map<Digest, Debt> by_slot_;
  std::set<std::pair<Seq, Digest>> by_seq_;  // by the first change
  std::optional<std::pair<Digest, Debt>> in_turn_;
  Seq newest_;
  Seq listed_;
};

}  // namespace toruscast::cli
