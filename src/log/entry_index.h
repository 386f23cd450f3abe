// Where one source's entries are on disk. See "The index" in docs/log-format.md.
#pragma once

#include <deque>
#include <functional>

#include "log/payloads.h"

namespace toruscast {

struct Location {
  SegmentNumber segment;
  uint32_t offset = 0;
  uint32_t max_bytes = 0;  // the record's size, rounded up: one read gets all of it

  auto operator<=>(const Location&) const = default;
};

// Consecutive entries in one segment form a run, which has a slot of eight bytes for each. The
// slots of all but the newest runs are written to the log as pages, and are read back on demand.
// What an index knows without them is which entries it holds, and the seqs at which runs begin.
class EntryIndex {
 public:
  static constexpr size_t kMaxRunEntries = 256;
  static constexpr size_t kMaxUnpagedSlots = 4 * kMaxRunEntries;
  // One for each neighbour that catches up, and two for subscribers.
  static constexpr size_t kMaxLoadedPages = 8;
  static constexpr size_t kSlotBytes = 8;
  static constexpr size_t kRunBytes = 64;

  // In any order. An entry that is already here stays where it was.
  void add(const EntryLabel& label, Location location);
  // If the entry is in the middle of a run, that run's page must be loaded.
  void drop_before(Index index);

  bool holds(Index index) const { return first_held(index) == index; }
  // These two find nothing while a page is missing for them.
  std::optional<Location> find(Index index) const;
  // The entry that has message `seq`, or else the first with a later message.
  std::optional<Index> find(Seq seq) const;
  // The lowest index from this one on that is held; that is not held.
  std::optional<Index> first_held(Index from) const;
  Index first_missing(Index from) const;
  // These four give 0 if there is no such entry. The last two are for the edges of runs: the start
  // or the end of the stream, of a hole, or of a segment.
  Index highest() const { return runs_.empty() ? Index() : runs_.back().end() - 1; }
  Index highest_in_segments_before(SegmentNumber segment) const;
  Seq last_seq_before(Index index) const;
  Seq first_seq_from(Index index) const;

  // Once more than kMaxUnpagedSlots are in no page, has the older half of them written. Their
  // slots stay in memory until release() says that the page is durable.
  bool needs_paging() const { return unpaged_slots_ > kMaxUnpagedSlots; }
  void page_out(const std::function<Location(Index first, ByteSpan slots)>& write);
  void release(Index first);
  // Recovery has found this page. It is used only if it says just what the entries' records did.
  void adopt(const IndexPage& page, Location location);

  // Where the page is that find() lacks, if it lacks one.
  std::optional<Location> missing_page(Index index) const;
  std::optional<Location> missing_page(Seq seq) const;
  // False if it is not a page of this index. It may take the place of the page loaded longest ago.
  bool load(const IndexPage& page, Location location);

  size_t slots_in_memory() const;

 private:
  struct Slot {
    uint32_t offset;
    uint32_t messages : 24;  // in the run, up to and with this entry
    uint32_t sectors : 8;
  };
  struct Run {
    Index first;
    Seq first_seq;
    SegmentNumber segment;
    uint32_t entries = 0;
    uint32_t messages = 0;
    Location page;            // once it has one, the run does not change
    std::vector<Slot> slots;  // all of them, or none

    Index end() const { return first + entries; }
    Seq end_seq() const { return first_seq + messages; }
    bool has_page() const { return page.max_bytes > 0; }
    ByteSpan slot_bytes() const;
    // Whether these entries could be added at its end.
    bool can_take(const Run& next) const;
    void push(Slot slot, uint32_t count);
    // Adds the other run's slots, from its place `from` on.
    void append(const Run& other, uint32_t from);
  };
  static_assert(sizeof(Slot) == kSlotBytes && sizeof(Run) <= kRunBytes);
  using Runs = std::deque<Run>;

  // The first run that ends after `index`; that has a message from `seq` on.
  Runs::const_iterator run_for(Index index) const;
  Runs::const_iterator run_for(Seq seq) const;
  Run* run_beginning_at(Index first);

  Runs runs_;  // by index
  size_t unpaged_slots_ = 0;
  std::vector<Index> loaded_;  // the runs whose pages were read back, oldest first
};

}  // namespace toruscast
