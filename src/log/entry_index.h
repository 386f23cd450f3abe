// Where one source's entries are on disk. See "The index" in docs/reference/log-format.md.
#pragma once

#include <deque>
#include <functional>

#include "base/prefetch.h"
#include "log/paged_runs.h"

namespace toruscast {

// Consecutive entries in one segment form a run, which has a slot of eight bytes for each. The
// slots of all but the newest runs are written to the log as pages, and are read back on demand.
// What an index knows without them is which entries it holds, and the seqs at which runs begin.
class EntryIndex {
 public:
  static constexpr size_t kMaxRunEntries = 256;
  static constexpr size_t kMaxUnpagedSlots = 3 * kMaxRunEntries / 2;
  // One for each neighbour that catches up, and two for subscribers.
  static constexpr size_t kMaxLoadedPages = 8;
  static constexpr size_t kSlotBytes = 8;

  // In any order. An entry that is already here stays where it was.
  void add(const EntryLabel& label, Location location);
  // Adds a run whose slots are in a page. None of its entries may be here already.
  void add(const RunOutline& run, SegmentNumber segment) { paged_.insert({run, segment}); }
  // Forgets the entries from `first` up to `end`. If either is in the middle of a run, that run's
  // page must be loaded, or else the whole run is forgotten.
  void erase(Index first, Index end);
  void drop_before(Index index) { erase(Index(), index); }
  // Adds the entries from `first` up to `end` that `other` holds. It must have all its slots.
  void copy_from(const EntryIndex& other, Index first, Index end);

  bool holds(Index index) const { return first_held(index) == index; }
  // The segment of an entry that is held.
  SegmentNumber segment_of(Index index) const { return first_run_from(index)->segment; }
  // The segment with the entries of the run that has this page.
  SegmentNumber segment_of(Location page) const;
  std::vector<Location> pages_in(SegmentNumber segment) const;
  std::vector<RunOutline> runs_in(SegmentNumber segment) const;
  // These two find nothing while a page is missing for them.
  std::optional<Location> find(Index index) const;
  // The entry that has message `seq`, or else the first with a later message.
  std::optional<Index> find(Seq seq) const;
  // The lowest seq from this one on that a held message has. It needs no page.
  std::optional<Seq> first_message_from(Seq from) const;
  // The lowest index from this one on that is held; that is not held.
  std::optional<Index> first_held(Index from) const;
  Index first_missing(Index from) const;
  // These four give 0 if there is no such entry. The last two are for the edges of runs: the start
  // or the end of the stream, of a hole, or of a segment.
  Index highest() const {
    return std::max(paged_.highest(), runs_.empty() ? Index() : runs_.back().end() - 1);
  }
  Index highest_in_segments_before(SegmentNumber segment) const;
  Seq last_seq_before(Index index) const;
  Seq first_seq_from(Index index) const;

  // Has pages written, first for the full runs and then for the oldest, until at most `slots_left`
  // are in no page. Their slots stay in memory until note_durable(), and from then on count as a
  // page that was loaded.
  bool needs_paging() const { return unpaged_slots_ > kMaxUnpagedSlots; }
  void page_out(size_t slots_left,
                const std::function<Location(Index first, ByteSpan slots)>& write);
  void note_durable(Index first, Location page);
  // Recovery has found this page. It is used only if it says just what the entries' records did.
  void adopt(const IndexPage& page, Location location);

  // Where the page is that find() lacks, if it lacks one.
  std::optional<Location> missing_page(Index index) const;
  std::optional<Location> missing_page(Seq seq) const;
  // False if it is not a page of this index. It may take the place of the page loaded longest ago.
  bool load(const IndexPage& page, Location location);

  // Asks for what add() reads of the newest entries.
  void prefetch() const {
    if (!runs_.empty()) toruscast::prefetch(runs_.back());
    paged_.prefetch();
  }

  size_t slots_in_memory() const;
  size_t bytes_in_memory() const;

 private:
  struct Slot {
    uint32_t offset;
    uint32_t messages : 24;  // in the run, up to and with this entry
    uint32_t sectors : 8;
  };
  // Once it has a page, it does not change.
  struct Run : PlacedRun {
    std::vector<Slot> slots;

    ByteSpan slot_bytes() const;
    // Whether these entries could be added at its end.
    bool can_take(const PlacedRun& next) const;
    void push(Slot slot, uint32_t count);
    // Adds the other run's slots, from its place `from` up to `to`.
    void append(const Run& other, uint32_t from, uint32_t to);
    // A run of its own, in no page, for the entries from `from` up to `to`.
    Run part(Index from, Index to) const;
  };
  static_assert(sizeof(Slot) == kSlotBytes);
  using Runs = std::deque<Run>;

  // The first run that ends after `index`, with or without its slots.
  std::optional<PlacedRun> first_run_from(Index index) const;
  // The first of runs_ that ends after `index`; that has a message from `seq` on.
  Runs::const_iterator run_for(Index index) const;
  Runs::const_iterator run_for(Seq seq) const;
  Runs::iterator run_beginning_at(Index first);

  Runs runs_;        // Those whose slots are in memory, by index.
  PagedRuns paged_;  // Those that have a page. A run may be in both.
  size_t unpaged_slots_ = 0;
  // The runs that have both a durable page and their slots in memory, oldest first.
  std::vector<std::pair<Index, Location>> loaded_;
};

}  // namespace toruscast
