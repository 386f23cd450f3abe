// The part of an index that stays in memory for the whole of a long history.
#pragma once

#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "log/payloads.h"

namespace toruscast {

// A run, and the segment that has its entries.
struct PlacedRun : RunOutline {
  SegmentNumber segment;

  bool has_page() const { return page.max_bytes > 0; }
  Seq end_seq() const { return first_seq + messages; }
};

// One source's runs that have pages, ordered by index. A run nearly always goes on from the one
// before it, so only the difference is kept. As at the restart points of a LevelDB block, every so
// often a run is kept whole, and a search decodes from there.
class PagedRuns {
 public:
  // Eight for the difference, and a share of a block that is at least half full.
  static constexpr size_t kRunBytes = 9;

  // It must overlap no other run.
  void insert(const PlacedRun& run);
  // Forgets every run that has an entry from `first` up to `end`.
  void erase(Index first, Index end);

  // The first run that ends after `index`; that has a message from `seq` on.
  std::optional<PlacedRun> first_from(Index index) const;
  std::optional<PlacedRun> first_from(Seq seq) const;
  // The last run that lies wholly before `index`; that is in a segment before this one.
  std::optional<PlacedRun> last_before(Index index) const;
  std::optional<PlacedRun> last_before(SegmentNumber segment) const;
  // The lowest index from this one on that is in no run.
  Index first_missing(Index from) const;
  Index highest() const { return blocks_.empty() ? Index() : blocks_.back().last.end() - 1; }
  // The runs that have their entries or their page in this segment, in order.
  std::vector<PlacedRun> touching(SegmentNumber segment) const;

  size_t bytes_in_memory() const;
  void prefetch() const {
    if (!blocks_.empty()) toruscast::prefetch(blocks_.back());
  }

 private:
  struct Delta {
    uint32_t page_offset;
    uint32_t more_entries : 8;  // beyond the first
    uint32_t messages : 15;
    int32_t segments_on : 8;  // negative where a hole has been filled backwards
    uint32_t is_page_in_next_segment : 1;
  };
  // Runs without a gap between them, in indexes or in seqs.
  struct Block {
    explicit Block(const PlacedRun& run);
    // False if it is full, or if no Delta leads to this run.
    bool append(const PlacedRun& run);
    // Shows the runs to `test` in order, and returns the first that passes.
    std::optional<PlacedRun> find(auto test) const;
    void for_each(auto visit) const;
    std::optional<PlacedRun> find_last(auto test) const;

    PlacedRun first;
    PlacedRun last;
    SegmentNumber lowest_segment;   // of the entries
    SegmentNumber highest_segment;  // of the pages, which come after their entries
    std::vector<Delta> deltas;      // for all runs but the first
  };

  static PlacedRun decode(const PlacedRun& before, Delta delta);
  // The first that ends after `index`.
  std::vector<Block>::const_iterator block_for(Index index) const;

  std::vector<Block> blocks_;
};

}  // namespace toruscast
