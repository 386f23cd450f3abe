// Decides which key of a state topic has the next turn. It does no I/O.
#pragma once

#include <map>
#include <ranges>
#include <vector>

#include "base/time.h"
#include "wire/hash.h"

namespace toruscast::cli {

// Keys take their turns in the order in which they became due. While many are waiting, every second
// turn goes to the one that has changed last. So a new key does not wait behind a whole table, and
// keys that change all the time can at most halve the table's pace.
class DueKeys {
 public:
  // Up to this many keys, the oldest always goes first.
  static constexpr size_t kFew = 64;

  // A key that is due already keeps its place, so that one that changes all the time gets its turn.
  void note_change(const Digest& slot, Time now);
  // For another try, which is not due before `at` unless the key changes.
  void put_off(const Digest& slot, Time at);

  bool contains(const Digest& slot) const { return places_.contains(slot); }
  size_t size() const { return places_.size(); }
  auto slots() const { return by_time_ | std::views::values; }
  Time first_due_at() const { return by_time_.empty() ? Time::max() : by_time_.begin()->first; }
  // Call it only once first_due_at() has come.
  Digest take_next();
  // The keys that the next calls of take_next() would give, if they are due and nothing changes.
  std::vector<Digest> upcoming(size_t count, Time now) const;

 private:
  struct Place {
    std::multimap<Time, Digest>::iterator by_time;
    uint64_t change = 0;  // its number in `by_change_`, or 0 if it has been put off since
  };

  void remove(const Digest& slot);

  std::map<Digest, Place> places_;
  std::multimap<Time, Digest> by_time_;
  std::map<uint64_t, Digest> by_change_;
  uint64_t changes_ = 0;
  bool took_newest_ = false;
};

}  // namespace toruscast::cli
