// Compares the sentinels' positions in one stream with this node's log.
#pragma once

#include "ports/store.h"
#include "quorum/statement.h"

namespace toruscast::quorum {

// A time for each sentinel. Time::min() stands for none.
using SentinelTimes = std::array<Time, kMaxSentinels>;
constexpr SentinelTimes no_times() {
  SentinelTimes times;
  times.fill(Time::min());
  return times;
}

using SentinelIndexes = std::array<Index, kMaxSentinels>;

// The highest value that `count` of the sentinels reach.
template <class T>
T reached_by(size_t count, std::array<T, kMaxSentinels> values) {
  const auto place = values.begin() + static_cast<std::ptrdiff_t>(count - 1);
  std::ranges::nth_element(values, place, std::greater());
  return *place;
}

// What a quorum of the sentinels have stated to be whole on their disks. A stream can settle past a
// message that few ever had, since a position also covers what its sentinel has skipped.
struct QuorumHolds {
  // The runs of a quorum contain every message from `first` to `last`, which is settled. The range
  // is empty if `first` is the higher.
  Seq first{1};
  Seq last{};
  // So many runs begin after each message before this one that no quorum can have it.
  Seq missed_before{};
  // A quorum have had all the state as of this seq, or of a later one. It never falls.
  Seq state{};
};

// A position is confirmed once the log has its last entry. Only confirmed positions count, so a
// sentinel on another chain, or one that names an entry which never comes, is just one voice less.
class StreamTracker {
 public:
  struct Mark {
    Index index;
    Seq seq;  // the last up to that entry
    auto operator<=>(const Mark&) const = default;
  };

  StreamTracker(Source source, size_t sentinels);

  // The sentinel has made a new statement. Its previous one was still its newest at
  // `previous_as_of`. Returns whether update() has work to do.
  bool hear(SentinelId sentinel, const Position& position, Time previous_as_of, bool is_new_run);
  // Whether update() has work to do, now that the log has another entry.
  bool waits_for(Index logged) const { return logged >= first_unconfirmed_; }
  // Only the `current` sentinels settle anything, which are those whose newest statement is known
  // to have stood within kFreshFor. Returns false if an entry is on its way from the disk, so that
  // it must be called again soon.
  bool update(Store& store, size_t quorum, SentinelSet current);

  Source source() const { return source_; }
  Index settled() const { return settled_.index; }
  Seq settled_seq() const { return settled_.seq; }
  const QuorumHolds& holds() const { return holds_; }
  // The most that a quorum have claimed to hold at one time, whether or not this log has it.
  Index claimed() const { return claimed_; }
  const Position& newest(SentinelId sentinel) const { return tracks_[sentinel].newest; }
  // The same positions' `last.index` and `held`, for all sentinels.
  const SentinelIndexes& last_indexes() const { return last_indexes_; }
  const SentinelIndexes& claims() const { return claims_; }
  // How much of this node's log the sentinel is known to hold.
  Mark held(SentinelId sentinel) const { return held_[sentinel]; }
  // Whether the log has the position's last entry.
  bool has(Store& store, const Position& position) {
    Mark ignored;
    return compare(store, ignored, position) == Verdict::kConfirmed;
  }
  SentinelSet dissenters() const { return dissenters_; }
  // For each sentinel, a time at which it had stated nothing that the log lacks. `newest_as_of`
  // says until when each newest statement stood. A position that is in doubt counts only if
  // `trusting`.
  SentinelTimes covered_as_of(const Store& store, const SentinelTimes& newest_as_of,
                              bool trusting) const;

 private:
  struct Track {
    Position newest;
    // On a node that lags, the newest position is always ahead of the log. So one earlier position
    // is kept, with the time until which it stood, until the log has reached it.
    std::optional<std::pair<Position, Time>> earlier;
  };
  enum class Verdict { kConfirmed, kAhead, kDifferent, kNotHeld, kBeingRead };

  Verdict compare(Store& store, Mark& held, const Position& position);
  bool compare_all(Store& store);
  void count_runs(size_t quorum, SentinelSet current);

  Source source_;
  SentinelSet confirmed_;  // those whose newest position is
  SentinelSet dissenters_;
  SentinelSet doubters_;
  Index highest_confirmed_;
  Index first_unconfirmed_{UINT64_MAX};
  Mark settled_;
  QuorumHolds holds_;
  Index claimed_;
  SentinelTimes earlier_as_of_ = no_times();  // of confirmed positions that have been replaced
  std::vector<Track> tracks_;                 // by sentinel
  // The highest entry that is confirmed, and that no later statement has taken back.
  std::array<Mark, kMaxSentinels> held_{};

  // These repeat parts of `tracks_`, so that a pass over all sentinels reads few cache lines.
  SentinelSet has_earlier_;
  SentinelSet lacks_state_;
  SentinelIndexes last_indexes_{};
  SentinelIndexes claims_{};
  std::array<Seq, kMaxSentinels> run_starts_{};
};

}  // namespace toruscast::quorum
