#include "broadcast/entry_run.h"

namespace toruscast {

bool EntryRun::add(const BulkPiece& piece) {
  // A small entry comes with its votes too, so it may have been decided meanwhile.
  if (piece.index < next_) return true;
  if (piece.index != end() || piece.offset != partial_.size() || piece.bytes.empty() ||
      piece.entry_bytes > kMaxEntryBytes ||
      (piece.offset > 0 && piece.entry_bytes != partial_bytes_) ||
      piece.offset + piece.bytes.size() > piece.entry_bytes) {
    return false;
  }
  partial_bytes_ = piece.entry_bytes;
  partial_.reserve(partial_bytes_);
  partial_.insert(partial_.end(), piece.bytes.begin(), piece.bytes.end());
  if (partial_.size() < partial_bytes_) return true;
  partial_bytes_ = 0;
  return append(std::exchange(partial_, {}));
}

bool EntryRun::append(Bytes bytes) {
  EntryPtr entry = Entry::decode(std::move(bytes));
  if (!entry || entry->source() != source_ || entry->index() != end()) return false;
  // planted: a-run-is-not-chained
  if (!empty() && entry->header().previous != entries_.back()->digest()) return false;
  // planted: the-bodies-of-a-run-are-not-checked
  if (!entry->body_matches()) return false;
  // By the time it is decided, the body will have left the processor's caches.
  std::ignore = entry->ids_after();
  bytes_ += bulk_cost(entry->bytes().size());
  entries_.push_back(std::move(entry));
  return true;
}

bool EntryRun::prove(const Tally& tally) {
  for (Index after = end(); after > proven_end_; after = after - 1) {
    const auto majority = tally.majority_for(after - 1);
    if (!majority) continue;
    // planted: any-majority-proves-a-run
    if (majority->digest != entries_[after - 1 - next_]->digest()) return false;
    proven_end_ = after;
  }
  return true;
}

// It names the first entry of a stretch, since a MAC is kept under that index.
const Entry& EntryRun::voucher() {
  if (voucher_ < next_ || voucher_ >= proven_end_) {
    voucher_ = next_;
    for (size_t place = 1; place < proven_end_ - next_; ++place) {
      const Entry& earlier = *entries_[place - 1];
      const Entry& later = *entries_[place];
      if (!continues_term(earlier, later)) break;
      if (later.seal_digest() != earlier.seal_digest()) voucher_ = later.index();
    }
  }
  return *entries_[voucher_ - next_];
}

void EntryRun::advance(Index next) {
  if (next > end()) drop_partial();
  for (; !empty() && entries_.front()->index() < next; entries_.pop_front())
    bytes_ -= bulk_cost(entries_.front()->bytes().size());
  next_ = next;
  proven_end_ = std::max(proven_end_, next);
}

void EntryRun::drop_from(Index index) {
  drop_partial();
  voucher_ = {};
  for (; end() > index; entries_.pop_back()) bytes_ -= bulk_cost(entries_.back()->bytes().size());
}

void EntryRun::drop_partial() {
  partial_ = Bytes();
  partial_bytes_ = 0;
}

}  // namespace toruscast
