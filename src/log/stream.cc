#include "log/stream.h"

#include <algorithm>

namespace toruscast {

void LoggedStream::hold(const EntryLabel& label, Location location) {
  if (label.index < facts_.first) return;
  held_.add(label, location);
  note_held(label.index);
}

void LoggedStream::hold(const RunOutline& run, SegmentNumber segment) {
  held_.add(run, segment);
  note_held(run.end() - 1);
}

void LoggedStream::note_held(Index index) {
  facts_.highest = std::max(facts_.highest, index);
  set_aside_before(index);
  if (!staged_.empty() && staged_.front().entry->index() == index) staged_.pop_front();
  advance();
}

// A leap is not logged, so recovery cannot tell yet which of these lie in a hole.
void LoggedStream::set_aside_before(Index index) {
  for (; !staged_.empty() && staged_.front().entry->index() < index; staged_.pop_front())
    leapt_over_[staged_.front().entry->index()] = staged_.front().entry;
}

void LoggedStream::prune_leapt_over() {
  auto kept = leapt_over_.begin();
  for (const Hole& hole : holes_) {
    if (!hole.is_open()) continue;
    leapt_over_.erase(kept, leapt_over_.lower_bound(hole.from));
    kept = leapt_over_.lower_bound(hole.to);
  }
  leapt_over_.erase(kept, leapt_over_.end());
}

// Entries are chained by hash, so if a different entry was decided, none of the staged follows it.
// A chain that was begun after a skip has nothing to follow.
void LoggedStream::set_newest(EntryPtr entry) {
  newest_ = std::move(entry);
  prune_leapt_over();
  if (staged_.empty()) return;
  const Entry& first = *staged_.front().entry;
  const bool after_gap = held_.highest() + 1 < first.index() && first.index() <= next_;
  if (!after_gap && !first.follows(newest_.get())) staged_.clear();
}

void LoggedStream::stage(StagedEntry staged) {
  const Index index = staged.entry->index();
  if (index < held_.highest()) {  // an opening has repeated it
    leapt_over_[index] = std::move(staged.entry);
    return;
  }
  const uint64_t place = staged_.empty() ? 0 : index - staged_.front().entry->index();
  if (place < staged_.size() && staged_[place].entry->digest() == staged.entry->digest() &&
      (staged.inherited || staged_[place].inherited)) {
    staged_[place] = std::move(staged);
    return;
  }
  while (!staged_.empty() && staged_.back().entry->index() >= index) staged_.pop_back();
  // A gap breaks the chain, and so does damage that takes a record from the middle of it.
  if (!staged_.empty() && !staged.entry->follows(staged_.back().entry.get()))
    set_aside_before(index);
  staged_.push_back(std::move(staged));
}

// The staged chain stays until a later entry is decided: a recovering controller may yet need it.
void LoggedStream::skip(Skip skip) {
  facts_.skips.insert(std::ranges::upper_bound(facts_.skips, skip.from, {}, &Skip::from), skip);
  // No entry will ever name the hash of the one before a skip.
  if (!holes_.empty() && holes_.back().to == skip.from) holes_.back().lost = true;
  advance();
}

bool LoggedStream::may_have_gap_past(Index fence, Generation generation) const {
  const auto is_present = [&](const EntryPtr& entry) {
    return entry && generation_of(entry->header().incarnation) >= generation;
  };
  return next_ > fence && !is_present(newest()) &&
         (staged_.empty() || !is_present(staged_.back().entry));
}

bool LoggedStream::undo_last_gap() {
  const Index end = std::max(facts_.first, held_.highest() + 1);
  if (next_ == end) return false;
  std::erase_if(facts_.skips, [=](Skip skip) { return skip.to > end; });
  std::erase_if(holes_, [=](const Hole& hole) { return hole.to > end; });
  prune_leapt_over();
  if (!staged_.empty() && staged_.front().entry->index() > end) staged_.clear();
  floor_ = next_ = Index(1);
  advance();
  delivered = frontier();
  return true;
}

void LoggedStream::find_holes() {
  auto skip = facts_.skips.begin();
  for (Index from = held_.first_missing(facts_.first); from < next_;) {
    while (skip != facts_.skips.end() && skip->to <= from) ++skip;
    const Index skipped = skip == facts_.skips.end() ? next_ : skip->from;
    if (skipped <= from) {
      from = held_.first_missing(skip->to);
      continue;
    }
    const Index to = std::min(skipped, held_.first_held(from).value_or(next_));
    holes_.push_back({.from = from, .to = to, .lost = !held_.holds(to)});
    from = held_.first_missing(to);
  }
}

void LoggedStream::leap_to(Index index) {
  if (holes_.empty() || holes_.back().to != next_) holes_.push_back({.from = next_});
  holes_.back().to = next_ = index;
}

// A hole is filled from the entry after it. So one that ends at a skip or at a lost hole is lost
// too, and holes that touch become one. Only a lost hole below an open one stays apart.
void LoggedStream::open_hole(Index first, Index end) {
  const auto above = std::ranges::find(holes_, end, &Hole::from);
  Hole joined{first, end, !held_.holds(end)};
  if (above != holes_.end()) {
    joined = {first, above->to, above->lost};
    holes_.erase(above);
  }
  const auto below = std::ranges::find(holes_, first, &Hole::to);
  if (below != holes_.end() && (below->is_open() || joined.lost)) {
    joined.from = below->from;
    holes_.erase(below);
  }
  holes_.insert(std::ranges::upper_bound(holes_, first, {}, &Hole::from), joined);
}

// They are usually the end of one hole, but that may have grown or been trimmed meanwhile.
void LoggedStream::fill_holes(Index first, Index end) {
  std::vector<Hole> left;
  for (const Hole& hole : holes_) {
    if (hole.from < first) left.push_back({hole.from, std::min(hole.to, first), hole.lost});
    if (hole.to > end) left.push_back({std::max(hole.from, end), hole.to, hole.lost});
  }
  holes_ = std::move(left);
  prune_leapt_over();
}

void LoggedStream::give_up(Index from) {
  const auto hole = std::ranges::find(holes_, from, &Hole::from);
  INVARIANT(hole != holes_.end());
  hole->lost = true;
  floor_ = std::max(floor_, hole->to);
  prune_leapt_over();
}

bool LoggedStream::has_open_hole_between(Seq seq, Index index) const {
  return std::ranges::any_of(holes_, [&](const Hole& hole) {
    return hole.is_open() && hole.to <= index && seq < held_.first_seq_from(hole.to);
  });
}

bool LoggedStream::trim(SegmentNumber first_kept) {
  const Index last = held_.highest_in_segments_before(first_kept);
  return last > Index() && trim_through(last);
}

bool LoggedStream::trim_through(Index last) {
  const bool takes_newest = last == held_.highest();
  facts_.first = takes_newest ? last : last + 1;
  facts_.trimmed_seq =
      takes_newest ? newest_->header().first_seq - 1 : held_.last_seq_before(last + 1);
  std::erase_if(facts_.skips, [&](Skip skip) { return skip.to <= facts_.first; });
  std::erase_if(holes_, [&](const Hole& hole) { return hole.to <= facts_.first; });
  prune_leapt_over();
  held_.drop_before(last + 1);
  advance();
  return takes_newest;
}

// Only the next held entry tells which seqs are gone. So nothing is given up if there is none, or
// if a hole that can still be filled comes before it.
void LoggedStream::finish_trim(Index last) {
  Index first = facts_.first;
  while (held_.first_missing(first) <= last) {
    const auto next_held = held_.first_held(held_.first_missing(first));
    if (!next_held) return;
    first = *next_held;
  }
  Index unwanted_before = last + 1;
  for (const Skip& skip : facts_.skips) {
    if (skip.from <= unwanted_before) unwanted_before = std::max(unwanted_before, skip.to);
  }
  if (first == facts_.first || first > unwanted_before) return;
  facts_.first = first;
  facts_.trimmed_seq = held_.first_seq_from(first) - 1;
  std::erase_if(facts_.skips, [&](Skip skip) { return skip.to <= first; });
  held_.drop_before(first);
  advance();
}

void LoggedStream::restore(StreamFacts facts) {
  facts_ = std::move(facts);
  held_.drop_before(facts_.first);
  facts_.highest = std::max(facts_.highest, held_.highest());
  floor_ = next_ = Index(1);  // a skip may have been undone
  advance();
}

void LoggedStream::advance() {
  floor_ =
      std::max({floor_, facts_.first, facts_.skips.empty() ? Index() : facts_.skips.back().to});
  // planted: damage-moves-the-window-back
  next_ = std::max({next_, floor_, held_.highest() + 1});
}

}  // namespace toruscast
