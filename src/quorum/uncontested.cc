#include "quorum/uncontested.h"

#include "quorum/quorum_service.h"

namespace toruscast::quorum {

void QuorumService::advance(Uncontested& progress, Time now) {
  const auto tracker_of = [this](Source source) -> StreamTracker& {
    return (*streams_.find(source))->tracker;
  };
  const auto is_logged = [&](const Position& position) {
    // planted: a-contested-entry-counts
    return tracker_of(position.source).has(store_, position);
  };
  const StreamTracker& own = tracker_of(progress.source);
  const StreamTracker::Mark settled{own.settled(), own.settled_seq()};
  // The tracker notes what a sentinel holds only while that is unsettled. Those that came later
  // must count too, or one dead sentinel of the first quorum would leave the entry contested.
  const auto held_by = [&](SentinelId sentinel) {
    const Position& position = own.newest(sentinel);
    const bool holds_settled = position.held >= settled.index && is_logged(position);
    return std::max(own.held(sentinel), holds_settled ? settled : StreamTracker::Mark());
  };
  // As for settling, a word counts no longer than a sentinel answers for it after losing its disk.
  const Time oldest = now + suspended_ - kFreshFor;
  const SentinelSet known = (is_forced() ? has_manifest_ : has_manifest_of_sound_).newest;

  std::array<StreamTracker::Mark, kMaxSentinels> marks{};
  for (SentinelId sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    Uncontested::Sentinel& its = progress.sentinels[sentinel];
    const auto count_if_logged = [&] {
      if (its.waiting.as_of >= oldest && std::ranges::all_of(its.positions, is_logged))
        its.counted = std::exchange(its.waiting, {});
    };
    count_if_logged();
    if (its.waiting.as_of < oldest && known[sentinel]) {
      its.positions.clear();
      for (const Source rival : progress.rivals)
        its.positions.push_back(tracker_of(rival).newest(sentinel));
      if (is_forced() || std::ranges::none_of(its.positions, &Position::in_doubt))
        its.waiting = {held_by(sentinel), newest_as_of_[sentinel]};
      count_if_logged();
    }
    if (its.counted.as_of >= oldest) marks[sentinel] = its.counted.held;
  }
  progress.last = std::max(progress.last, std::min(settled, reached_by(quorum(), marks)));
  if (is_forced()) progress.forced_at = now + suspended_;
  if (progress.forced_at < oldest)
    progress.unforced = std::max(progress.unforced, std::min(settled, reached_by(quorum(), marks)));
}

}  // namespace toruscast::quorum
