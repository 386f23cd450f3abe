// The entries that one supplier has sent, and that this node has yet to decide.
#pragma once

#include <deque>

#include "broadcast/tally.h"

namespace toruscast {

// The entries are consecutive from the first undecided one on, each has its true body, and each
// names the hash of the one before. So a majority for any of them proves all up to there. Until
// then they are the word of one neighbour, and count for nothing.
class EntryRun {
 public:
  EntryRun(Source source, Index next) : source_(source), next_(next), proven_end_(next) {}

  // The entry that the supplier must send next.
  Index end() const { return next_ + entries_.size(); }
  bool empty() const { return entries_.empty(); }
  // Null unless it holds that entry, proven or not.
  EntryPtr find(Index index) const {
    return index >= next_ && index < end() ? entries_[index - next_] : nullptr;
  }
  // What it holds, by bulk_cost(). An entry counts whole from its first piece on.
  size_t bytes() const { return bytes_ + (partial_bytes_ > 0 ? bulk_cost(partial_bytes_) : 0); }

  // Returns false if no honest supplier would have sent this piece.
  bool add(const BulkPiece& piece);
  // Looks for the newest entry that has a majority in this tally. Returns false if the majority has
  // voted for another entry in that place.
  bool prove(const Tally& tally);
  // The first undecided entry, or null if it is not proven.
  EntryPtr first_proven() const { return proven_end_ > next_ ? entries_.front() : nullptr; }
  // The newest of the first entry and the proven ones after it whose seal vouches for that entry
  // too. It stays the same for many entries in a row, so that one check serves them all.
  const Entry& voucher();

  // The entries before `next` have been decided, or given up.
  void advance(Index next);
  void drop_unproven() { drop_from(proven_end_); }
  void drop_partial();  // the entry of which only some pieces have come
  void clear() { drop_from(proven_end_ = next_); }

 private:
  bool append(Bytes bytes);
  void drop_from(Index index);

  const Source source_;
  Index next_;
  Index proven_end_;
  Index voucher_;
  std::deque<EntryPtr> entries_;
  size_t bytes_ = 0;
  Bytes partial_;             // The start of the entry at end().
  size_t partial_bytes_ = 0;  // Its whole size, or 0 if no entry is under way.
};

// Whether the seal of `later`, which names `earlier` as the entry before it, vouches for that too.
// One incarnation has one key, so a key's term that covers the later entry covers both.
inline bool continues_term(const Entry& earlier, const Entry& later) {
  return later.header().incarnation == earlier.header().incarnation &&
         later.header().first_seq == earlier.header().next_seq();
}

}  // namespace toruscast
