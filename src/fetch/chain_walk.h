#pragma once

#include <deque>

#include "wire/entry.h"

namespace toruscast {

// Follows one source's hash chain downwards. Each entry names the digest of the one before it, so
// any peer may supply the next and none can forge it. Why the top is to be trusted, and what else
// an entry must pass, is for the caller to say.
class ChainWalk {
 public:
  struct Link {
    EntryId id;
    Incarnation incarnation;
    EntryPtr entry;  // Null if only the digest has been kept.
  };

  ChainWalk() = default;
  explicit ChainWalk(const EntryId& top) : wanted_(top) {}
  explicit ChainWalk(EntryPtr top) { add(std::move(top)); }

  // The entry below the lowest link.
  const EntryId& wanted() const { return wanted_; }
  bool has_reached(Index index) const { return wanted_.index < index; }
  // What to fetch: wanted(), or once the walk has reached `bottom`, the lowest link's entry again.
  const EntryId& missing(Index bottom) const {
    return has_reached(bottom) && !empty() ? links_.front().id : wanted_;
  }
  // Null unless the bytes are missing(bottom), with its true body. Any bytes are safe.
  EntryPtr verify(ByteSpan bytes, Index bottom = {}) const;
  // Whether this is wanted(), and the entry above goes on from its seqs, incarnation and publish
  // ids. Check the body first, since this hashes every id in it.
  bool fits(const Entry& entry) const {
    return entry.id() == wanted_ && (!above_ || follows(*above_, &entry));
  }

  // These two go down by one entry, which must be wanted(). The second keeps only its digest, and
  // drops the highest link if there are then too many.
  void add(EntryPtr entry);
  void pass(const Entry& entry, size_t max_links);
  // Takes the walk back up to `index`, as if it had never gone below.
  void drop_below(Index index);
  // For a caller that has used the lowest link of a finished walk. It is not wanted again.
  void drop_lowest();

  // In the order of their indexes, which are consecutive. A caller may set or reset their entries.
  std::deque<Link>& links() { return links_; }
  const std::deque<Link>& links() const { return links_; }
  bool empty() const { return links_.empty(); }
  EntryPtr find(Index index) const;
  EntryPtr lowest() const { return empty() ? nullptr : links_.front().entry; }
  EntryPtr top() const { return empty() ? nullptr : links_.back().entry; }
  // What add() has been given, less the entries that were dropped with their links.
  size_t bytes() const { return bytes_; }

 private:
  EntryId wanted_;
  std::optional<Header> above_;  // Of the entry that named wanted_, while the walk goes down.
  std::deque<Link> links_;
  size_t bytes_ = 0;
};

}  // namespace toruscast
