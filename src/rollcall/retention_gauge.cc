#include "rollcall/retention_gauge.h"

#include <algorithm>
#include <utility>

namespace toruscast::rollcall {
namespace {

// No wait helps a stream that has stood still here for this long.
constexpr Duration kStandsStillAfter = 10s;
// The figure jumps by this much when the node or one of its streams is back, and in a burst.
constexpr double kJumpAtReturn = 1.0 / 8;
// What such a node has missed counts for this much at most, which is under half of a window.
constexpr double kMostUsedAtReturn = 1.0 / 6;
// The neighbours have no figure for what they have trimmed. A node that skips must go on counting
// among the slowest, or the next two would be left behind in its place.
constexpr double kEdge = 0.9;
constexpr Duration kStaysAtEdgeFor = 5s;
constexpr Duration kShortestAbsence = 5s;
constexpr Duration kJustNow = 2s;
constexpr Duration kPaceSpan = 2s;
constexpr double kEntriesInMeanSize = 16;
constexpr size_t kMapNodeBytes = 48;

}  // namespace

size_t RetentionGauge::most_bytes(size_t sources) {
  return sources * (kMapNodeBytes + sizeof(Track));
}

void RetentionGauge::note_entry(size_t bytes) {
  entry_bytes_ += bytes;
  mean_entry_bytes_ += (double(bytes) - mean_entry_bytes_) / kEntriesInMeanSize;
}

void RetentionGauge::step(Time now, std::span<const Lack> lacks, uint64_t fetched_bytes) {
  const Duration passed = std::max<Duration>(now - std::exchange(stepped_at_, now), 1ms);
  const uint64_t before = std::exchange(taken_bytes_, entry_bytes_ + fetched_bytes);
  const double lately = double(taken_bytes_ - before) / double(passed / 1.0s);
  bytes_per_s_ += (lately - bytes_per_s_) * std::min<double>(1, 1.0 * passed / kPaceSpan);

  double used = 0;
  backlog_bytes_ = used_in_work_ = 0;
  for (const Lack& lack : lacks) {
    Track& track = tracks_[lack.source];
    const bool lacks_any = lack.used > 0 || lack.entries > 0 || lack.value_bytes > 0;
    if (std::exchange(track.progress, lack.progress) != lack.progress) track.progressed_at = now;
    track.moved_at = lacks_any ? std::max(track.moved_at, track.progressed_at) : now;
    track.used = lack.used;
    if (now < track.progressed_at + kJustNow) used_in_work_ = std::max(used_in_work_, lack.used);
    if (now >= track.moved_at + kStandsStillAfter) continue;
    used = std::max(used, lack.used);
    backlog_bytes_ += double(lack.entries) * mean_entry_bytes_ + double(lack.value_bytes);
  }
  if (used >= kEdge) at_edge_until_ = now + kStaysAtEdgeFor;
  if (now < at_edge_until_) used = std::max(used, kEdge);
  const double before_step = std::exchange(used_, used);
  track_presence(now, passed, lacks);
  const bool is_back = !is_present_ && before_step < kEdge && used > before_step + kJumpAtReturn;
  least_since_return_ = is_back ? used : std::min(least_since_return_, used);
}

void RetentionGauge::track_presence(Time now, Duration passed, std::span<const Lack> lacks) {
  bool was_level = true;
  bool is_at_work = false;
  bool is_any_stuck = false;
  for (const Lack& lack : lacks) {
    const Track& track = tracks_[lack.source];
    was_level &= now < lack.level_at + kShortestAbsence;
    is_at_work |= now < track.progressed_at + kShortestAbsence;
    is_any_stuck |= now >= track.moved_at + kStandsStillAfter && lack.used >= used_;
  }
  is_present_ =
      was_level || (is_present_ && passed < kShortestAbsence && is_at_work && !is_any_stuck);
}

double RetentionGauge::excused() const {
  return std::max(0.0, least_since_return_ - kMostUsedAtReturn);
}

// A stream that is stuck comes to be the oldest, and then no other's progress speaks for it.
bool RetentionGauge::gets_on(Source source) const {
  const auto track = tracks_.find(source);
  return track != tracks_.end() && (stepped_at_ < track->second.progressed_at + kJustNow ||
                                    used_in_work_ > track->second.used);
}

}  // namespace toruscast::rollcall
