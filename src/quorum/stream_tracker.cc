#include "quorum/stream_tracker.h"

namespace toruscast::quorum {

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
  if (is_new_run || position.held < track.newest.held) track = {};
  track.newest = position;
  confirmed_.reset(sentinel);
  dissenters_.reset(sentinel);
  doubters_[sentinel] = position.in_doubt;
  return true;
}

// A position at or below the settled entry needs no digest, which may have been trimmed. It adds
// nothing to what is settled, and whatever its sentinel has helped to settle is on the one settled
// chain, and so in this log.
StreamTracker::Verdict StreamTracker::compare(Store& store, Track& track,
                                              const Position& position) {
  const Index index = position.last.index;
  if (index >= store.next(source_)) return Verdict::kAhead;
  if (index <= settled_.index) return Verdict::kConfirmed;
  if (!store.is_at_hand_in_stream(source_, index, /*stride=*/0)) return Verdict::kBeingRead;
  EntryPtr entry = store.read(source_, index);
  if (!entry) return Verdict::kNotHeld;
  // planted: positions-count-without-their-digests
  if (entry->digest() != position.last.digest) return Verdict::kDifferent;
  highest_confirmed_ = std::max(highest_confirmed_, index);
  if (position.held <= std::max(settled_.index, track.held.index)) return Verdict::kConfirmed;
  if (position.held < index) {
    if (!store.is_at_hand_in_stream(source_, position.held, /*stride=*/0))
      return Verdict::kBeingRead;
    entry = store.read(source_, position.held);
  }
  if (entry) track.held = {position.held, entry->header().last_seq()};
  return Verdict::kConfirmed;
}

bool StreamTracker::compare_all(Store& store) {
  bool is_complete = true;
  first_unconfirmed_ = Index(UINT64_MAX);
  const auto judge = [&](Track& track, const Position& position) {
    const Verdict verdict = compare(store, track, position);
    is_complete &= verdict != Verdict::kBeingRead;
    if (verdict == Verdict::kAhead || verdict == Verdict::kNotHeld) {
      first_unconfirmed_ = std::min(first_unconfirmed_, position.last.index);
    }
    return verdict;
  };
  for (size_t sentinel = 0; sentinel < tracks_.size(); ++sentinel) {
    Track& track = tracks_[sentinel];
    if (track.earlier) {
      const auto& [position, as_of] = *track.earlier;
      const Verdict verdict = judge(track, position);
      if (verdict == Verdict::kConfirmed && !position.in_doubt) {
        earlier_as_of_[sentinel] = std::max(earlier_as_of_[sentinel], as_of);
      }
      if (verdict != Verdict::kAhead && verdict != Verdict::kBeingRead) track.earlier.reset();
    }
    const bool still_differs = dissenters_[sentinel] && track.newest.last.index > settled_.index;
    if (confirmed_[sentinel] || still_differs) continue;
    const Verdict verdict = judge(track, track.newest);
    confirmed_[sentinel] = verdict == Verdict::kConfirmed;
    dissenters_[sentinel] = verdict == Verdict::kDifferent;
  }
  return is_complete;
}

bool StreamTracker::update(Store& store, size_t quorum, SentinelSet current) {
  bool is_complete = compare_all(store);
  std::array<Mark, kMaxSentinels> held{};
  std::array<Index, kMaxSentinels> claims{};
  for (size_t sentinel = 0; sentinel < tracks_.size(); ++sentinel) {
    // planted: old-statements-settle
    if (!current[sentinel]) continue;
    held[sentinel] = tracks_[sentinel].held;
    claims[sentinel] = tracks_[sentinel].newest.held;
  }
  claimed_ = std::max(claimed_, reached_by(quorum, claims));
  // planted: ten-sentinels-settle
  const Mark reached = reached_by(quorum, held);
  if (reached > settled_) {
    settled_ = reached;
    is_complete = compare_all(store);  // more positions now need no digest
  }
  count_runs(quorum, current);
  return is_complete;
}

void StreamTracker::count_runs(size_t quorum, SentinelSet current) {
  constexpr Seq kNoRun{UINT64_MAX};
  std::array<Seq, kMaxSentinels> stated{};
  std::array<Seq, kMaxSentinels> counted{};
  std::array<Seq, kMaxSentinels> states{};
  for (size_t sentinel = 0; sentinel < tracks_.size(); ++sentinel) {
    const Track& track = tracks_[sentinel];
    stated[sentinel] = track.newest.run_start;
    counted[sentinel] = kNoRun;
    if (!current[sentinel] || track.newest.run_start == Seq()) continue;
    // A track's mark is kept up only while it is unsettled, but those that come later count too.
    const bool holds_settled =
        track.held >= settled_ || (confirmed_[sentinel] && track.newest.held >= settled_.index);
    if (holds_settled) counted[sentinel] = track.newest.run_start;
    if (!track.newest.lacks_state) states[sentinel] = holds_settled ? settled_.seq : track.held.seq;
  }
  // The lowest start that a quorum reach is the highest that all but a quorum, and one more, do.
  const size_t blocking = tracks_.size() - quorum + 1;
  if (const Seq first = reached_by(blocking, counted); first != kNoRun) {
    holds_.first = first;
    holds_.last = settled_.seq;
  }
  holds_.missed_before = reached_by(blocking, stated);
  holds_.state = std::max(holds_.state, reached_by(quorum, states));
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
