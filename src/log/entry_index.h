// Where one source's entries are on disk, in eight bytes each.
#pragma once

#include <deque>

#include "log/payloads.h"

namespace toruscast {

struct Location {
  SegmentNumber segment;
  uint32_t offset = 0;
  uint32_t max_bytes = 0;  // the record's size, rounded up: one read gets all of it

  auto operator<=>(const Location&) const = default;
};

class EntryIndex {
 public:
  // In any order. An entry that is already here stays where it was.
  void add(const EntryLabel& label, Location location);
  void drop_before(Index index);

  std::optional<Location> find(Index index) const;
  // The entry that has message `seq`, or else the first with a later message.
  std::optional<Index> find(Seq seq) const;
  // The lowest index from this one on that is held; that is not held.
  std::optional<Index> first_held(Index from) const;
  Index first_missing(Index from) const;
  // These four give 0 if there is no such entry.
  Index highest() const { return runs_.empty() ? Index() : runs_.back().end() - 1; }
  Index highest_in_segments_before(SegmentNumber segment) const;
  Seq last_seq_before(Index index) const;
  Seq first_seq_from(Index index) const;

 private:
  struct Slot {
    uint32_t offset;
    uint32_t messages : 24;  // in the run, up to and with this entry
    uint32_t sectors : 8;
  };
  // Consecutive entries in one segment.
  struct Run {
    Index first;
    Seq first_seq;
    SegmentNumber segment;
    std::vector<Slot> slots;

    Index end() const { return first + slots.size(); }
    Seq end_seq() const { return first_seq + slots.back().messages; }
  };

  // The first run that ends after `index`.
  std::deque<Run>::const_iterator run_for(Index index) const;

  std::deque<Run> runs_;  // by index
};

}  // namespace toruscast
