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
        its.waiting = {own.held(sentinel), newest_as_of_[sentinel]};
      count_if_logged();
    }
    if (its.counted.as_of >= oldest) marks[sentinel] = its.counted.held;
  }
  const StreamTracker::Mark settled{own.settled(), own.settled_seq()};
  progress.last = std::max(progress.last, std::min(settled, reached_by(quorum(), marks)));
}

}  // namespace toruscast::quorum
