#include "quorum/stream_tracker.h"

namespace toruscast::quorum {
namespace {

// The higher of `least` and what `count` of the values `among` reach. After one more statement, no
// more than `count` usually exceed the last result, and nothing has to be sorted.
template <class T>
T raised(T least, size_t count, const std::array<T, kMaxSentinels>& values, SentinelSet among) {
  std::array<T, kMaxSentinels> higher{};
  size_t found = 0;
  for (size_t sentinel = 0; sentinel < values.size(); ++sentinel) {
    higher[found] = values[sentinel];
    found += size_t{among[sentinel]} & size_t{values[sentinel] > least};
  }
  if (found < count) return least;
  const std::span candidates = std::span(higher).first(found);
  if (found == count) return std::ranges::min(candidates);
  const auto place = candidates.begin() + static_cast<std::ptrdiff_t>(count - 1);
  std::ranges::nth_element(candidates, place, std::greater());
  return *place;
}

}  // namespace

// A sentinel that has not been heard has no time, so its empty position counts for nothing.
StreamTracker::StreamTracker(Source source, size_t sentinels)
    : source_(source), confirmed_(SentinelSet().set()), tracks_(sentinels, {{.source = source}}) {}

bool StreamTracker::hear(SentinelId sentinel, const Position& position, Time previous_as_of,
                         bool is_new_run) {
  Track& track = tracks_[sentinel];
  if (confirmed_[sentinel] && !doubters_[sentinel]) {
    earlier_as_of_[sentinel] = std::max(earlier_as_of_[sentinel], previous_as_of);
  }
  if (position == track.newest) return false;
  if (track.earlier && track.earlier->first.last.index >= position.last.index)
    track.earlier.reset();
  if (!confirmed_[sentinel] && !track.earlier) track.earlier = {track.newest, previous_as_of};
  // A new run may have another disk, and so does not vouch for what the last one held.
  // planted: a-lost-entry-stays-counted
  if (is_new_run || position.held < track.newest.held) {
    track.earlier.reset();
    held_[sentinel] = {};
  }
  track.newest = position;
  has_earlier_[sentinel] = track.earlier.has_value();
  lacks_state_[sentinel] = position.lacks_state;
  last_indexes_[sentinel] = position.last.index;
  claims_[sentinel] = position.held;
  run_starts_[sentinel] = position.run_start;
  confirmed_.reset(sentinel);
  dissenters_.reset(sentinel);
  doubters_[sentinel] = position.in_doubt;
  return true;
}

// A position at or below the settled entry needs no digest, which may have been trimmed. It adds
// nothing to what is settled, and whatever its sentinel has helped to settle is on the one settled
// chain, and so in this log.
StreamTracker::Verdict StreamTracker::compare(Store& store, Mark& held, const Position& position) {
  const Index index = position.last.index;
  if (index >= store.next(source_)) return Verdict::kAhead;
  if (index <= settled_.index) return Verdict::kConfirmed;
  if (!store.is_at_hand_in_stream(source_, index, /*stride=*/0)) return Verdict::kBeingRead;
  EntryPtr entry = store.read(source_, index);
  if (!entry) return Verdict::kNotHeld;
  // planted: positions-count-without-their-digests
  if (entry->digest() != position.last.digest) return Verdict::kDifferent;
  highest_confirmed_ = std::max(highest_confirmed_, index);
  if (position.held <= std::max(settled_.index, held.index)) return Verdict::kConfirmed;
  if (position.held < index) {
    if (!store.is_at_hand_in_stream(source_, position.held, /*stride=*/0))
      return Verdict::kBeingRead;
    entry = store.read(source_, position.held);
  }
  if (entry) held = {position.held, entry->header().last_seq()};
  return Verdict::kConfirmed;
}

bool StreamTracker::compare_all(Store& store) {
  bool is_complete = true;
  first_unconfirmed_ = Index(UINT64_MAX);
  const auto judge = [&](size_t sentinel, const Position& position) {
    const Verdict verdict = compare(store, held_[sentinel], position);
    is_complete &= verdict != Verdict::kBeingRead;
    if (verdict == Verdict::kAhead || verdict == Verdict::kNotHeld) {
      first_unconfirmed_ = std::min(first_unconfirmed_, position.last.index);
    }
    return verdict;
  };
  for (size_t sentinel = 0; sentinel < tracks_.size(); ++sentinel) {
    Track& track = tracks_[sentinel];
    if (has_earlier_[sentinel]) {
      const auto& [position, as_of] = *track.earlier;
      const Verdict verdict = judge(sentinel, position);
      if (verdict == Verdict::kConfirmed && !position.in_doubt) {
        earlier_as_of_[sentinel] = std::max(earlier_as_of_[sentinel], as_of);
      }
      if (verdict != Verdict::kAhead && verdict != Verdict::kBeingRead) track.earlier.reset();
      has_earlier_[sentinel] = track.earlier.has_value();
    }
    const bool still_differs = dissenters_[sentinel] && track.newest.last.index > settled_.index;
    if (confirmed_[sentinel] || still_differs) continue;
    const Verdict verdict = judge(sentinel, track.newest);
    confirmed_[sentinel] = verdict == Verdict::kConfirmed;
    dissenters_[sentinel] = verdict == Verdict::kDifferent;
  }
  return is_complete;
}

bool StreamTracker::update(Store& store, size_t quorum, SentinelSet current) {
  bool is_complete = compare_all(store);
  // planted: old-statements-settle
  const SentinelSet counted = current;
  claimed_ = raised(claimed_, quorum, claims_, counted);
  // planted: ten-sentinels-settle
  const Mark reached = raised(settled_, quorum, held_, counted);
  if (reached > settled_) {
    settled_ = reached;
    is_complete = compare_all(store);  // more positions now need no digest
  }
  count_runs(quorum, current);
  return is_complete;
}

void StreamTracker::count_runs(size_t quorum, SentinelSet current) {
  constexpr Seq kNoRun{UINT64_MAX};
  std::array<Seq, kMaxSentinels> counted{};
  std::array<Seq, kMaxSentinels> states{};
  for (size_t sentinel = 0; sentinel < tracks_.size(); ++sentinel) {
    const Mark& held = held_[sentinel];
    counted[sentinel] = kNoRun;
    if (!current[sentinel] || run_starts_[sentinel] == Seq()) continue;
    // A track's mark is kept up only while it is unsettled, but those that come later count too.
    const bool holds_settled =
        held >= settled_ || (confirmed_[sentinel] && claims_[sentinel] >= settled_.index);
    if (holds_settled) counted[sentinel] = run_starts_[sentinel];
    if (!lacks_state_[sentinel]) states[sentinel] = holds_settled ? settled_.seq : held.seq;
  }
  // The lowest start that a quorum reach is the highest that all but a quorum, and one more, do.
  const size_t blocking = tracks_.size() - quorum + 1;
  if (const Seq first = reached_by(blocking, counted); first != kNoRun) {
    holds_.first = first;
    holds_.last = settled_.seq;
  }
  holds_.missed_before = reached_by(blocking, run_starts_);
  holds_.state = raised(holds_.state, quorum, states, current);
}

// Damage can take the end of the log, and with it what has been confirmed.
SentinelTimes StreamTracker::covered_as_of(const Store& store, const SentinelTimes& newest_as_of,
                                           bool trusting) const {
  if (store.next(source_) <= highest_confirmed_) return no_times();
  SentinelTimes times = earlier_as_of_;
  // planted: a-sentinel-in-doubt-makes-nodes-fresh
  const SentinelSet counted = trusting ? confirmed_ : confirmed_ & ~doubters_;
  for (size_t sentinel = 0; sentinel < times.size(); ++sentinel) {
    if (counted[sentinel]) times[sentinel] = std::max(times[sentinel], newest_as_of[sentinel]);
  }
  return times;
}

}  // namespace toruscast::quorum
