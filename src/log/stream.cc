#include "log/stream.h"

#include <algorithm>

namespace toruscast {

void LoggedStream::hold(const EntryLabel& label, Location location) {
  if (label.index < facts_.first) return;
  held_.add(label, location);
  facts_.highest = std::max(facts_.highest, label.index);
  while (!staged_.empty() && staged_.front().entry->index() <= label.index) staged_.pop_front();
  advance();
}

// Entries are chained by hash, so if a different entry was decided, none of the staged follows it.
// A chain that was begun after a skip has nothing to follow.
void LoggedStream::set_newest(EntryPtr entry) {
  newest_ = std::move(entry);
  if (staged_.empty()) return;
  const Entry& first = *staged_.front().entry;
  const bool after_gap = held_.highest() + 1 < first.index() && first.index() <= next_;
  if (!after_gap && !first.follows(newest_.get())) staged_.clear();
}

void LoggedStream::stage(StagedEntry staged) {
  const Index index = staged.entry->index();
  while (!staged_.empty() && staged_.back().entry->index() >= index) staged_.pop_back();
  // Only damage breaks the chain, by taking a record from the middle of it.
  if (!staged_.empty() && !staged.entry->follows(staged_.back().entry.get())) staged_.clear();
  staged_.push_back(std::move(staged));
}

// The staged chain stays until a later entry is decided: a recovering controller may yet need it.
void LoggedStream::skip(Skip skip) {
  facts_.skips.insert(std::ranges::upper_bound(facts_.skips, skip.from, {}, &Skip::from), skip);
  advance();
}

bool LoggedStream::trim(SegmentNumber first_kept) {
  const Index last = held_.highest_in_segments_before(first_kept);
  if (last == Index()) return false;
  const bool takes_newest = last == held_.highest();
  facts_.first = takes_newest ? last : last + 1;
  facts_.trimmed_seq =
      takes_newest ? newest_->header().first_seq - 1 : held_.last_seq_before(last + 1);
  std::erase_if(facts_.skips, [&](Skip skip) { return skip.to <= facts_.first; });
  held_.drop_before(last + 1);
  advance();
  return takes_newest;
}

void LoggedStream::restore(StreamFacts facts) {
  facts_ = std::move(facts);
  held_.drop_before(facts_.first);
  facts_.highest = std::max(facts_.highest, held_.highest());
  advance();
}

void LoggedStream::advance() {
  floor_ = std::max(floor_, facts_.first);
  next_ = held_.first_missing(std::max(next_, facts_.first));
  for (const Skip& skip : facts_.skips) {
    if (skip.from <= next_ && next_ < skip.to) {
      floor_ = skip.to;
      next_ = held_.first_missing(skip.to);
    }
  }
}

}  // namespace toruscast
