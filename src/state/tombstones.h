// The latest deletions in one controller's table. They are only in memory, and are no part of its
// fingerprint, so a node may forget them at any time.
//
// They keep an older put that arrives late from bringing its key back, and they tell readers which
// keys have gone. Without one, the fingerprint still shows the first, and a full listing the
// second.
#pragma once

#include <map>

#include "state/value.h"

namespace toruscast::state {

struct Tombstone {
  Slot slot{};
  std::string topic;
  std::string key;
  Index index;
  Seq seq;
  uint8_t followers = 0;  // Change::after
};

class Tombstones {
 public:
  // It keeps `max_count` of them, or fewer if their keys are long.
  void add(Tombstone tombstone, size_t max_count);
  // The key has a value again.
  void erase(const Slot& slot);
  // Keys have gone at places up to this one that have no tombstone.
  void note_missed(Index index, Seq seq);

  const Tombstone* find(const Slot& slot) const;
  const std::map<Seq, Tombstone>& by_seq() const { return by_seq_; }
  // Each key that has left this table by a deletion after this place has a tombstone or a value.
  Index forgotten_index() const { return forgotten_index_; }
  Seq forgotten_seq() const { return forgotten_seq_; }

 private:
  std::map<Seq, Tombstone> by_seq_;
  std::map<Slot, Seq> by_slot_;
  size_t key_bytes_ = 0;
  Index forgotten_index_;
  Seq forgotten_seq_;
};

}  // namespace toruscast::state
