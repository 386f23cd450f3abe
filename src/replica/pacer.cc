#include "replica/pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/limits.h"

namespace toruscast {
namespace {

// 25 hops then take 16 of the 25 ms that they may, which leaves room for the commit and the disks.
constexpr Duration kUsualInterval = 1250us;
// The interval doubles until it is this multiple of how long the node has lately waited for a core.
// Doubling keeps the phases in step, also between neighbours whose intervals differ.
constexpr int kCoreWaitFactor = 6;
// A machine with cores to spare takes up to this long, which does not count as a wait.
constexpr Duration kUsualCoreWait = 200us;
constexpr Duration kCoreWaitPeriod = 50ms;
constexpr int kCoreWaitSmoothing = 4;
// 25 hops must still take well under the time after which a node counts as lagging.
constexpr Duration kLongestInterval = 16 * kUsualInterval;
// A node that is behind and short of cores may go past that, up to this part of its lag. Its own
// turns cause less than that lag, so they shorten again. See journal/cheaper-when-behind.md.
constexpr int kTurnsPerLag = 8;
constexpr Duration kLongestIntervalWhileBehind = 4 * kLongestInterval;
// An entry that is passed on at once takes at least this many turns, since its copies come apart.
constexpr int kTurnsPerEntry = 4;
// This lets a few entries in a row pass without a rest.
constexpr Duration kMostSavings = 32ms;
// From so many hops on, one more interval adds at most a fifth to the time across the torus.
constexpr uint32_t kDeepDiameter = 10;
// From this interval on, commits, windows and the neighbours' writes follow the length of a turn.
constexpr Duration kLongInterval = 4 * kUsualInterval;
// On a deep torus, a node that is short of cores is starved, and takes this interval at once. With
// the shortest turns that each can just afford, every machine stays full, and every path crosses
// some that fall behind. See journal/holding-the-peak.md.
constexpr Duration kStarvedInterval = 8 * kUsualInterval;
// Long turns hide the lack of cores, so they end only after this time with no unusual wait.
constexpr Duration kStarvedLingers = 10s;
// The interval is then halved once in this time, so that a machine finds its limit before it is far
// past it.
constexpr Duration kHalvingTime = 8 * kCoreWaitPeriod;
// However long the turns are, a commit is put off for no longer than this.
constexpr Duration kLongestCommitDelay = 40ms;
constexpr Duration kQuietSealSpacing = 500us;
// A stretch must have room for all that a storm brings in this time.
constexpr Duration kBusySealSpacing = 2ms;
// The waiting messages take off about half of this at a controller with 30 of them a second.
constexpr Duration kStarvedSealSpacing = 200ms;
// A link carries at most kLinkQueueBytes in a turn, and the bulk path takes a source over one link.
// A turn that has decided this much may have met that limit. See journal/long-turns.md.
constexpr size_t kFullTurnBytes = kLinkQueueBytes * 7 / 8;
// A client or a neighbour that is always urgent can cause this many short steps between two turns.
constexpr int kMostInterruptions = 8;

// A step along an axis adds half an interval. On an odd side it adds a little less, so that the
// ring closes.
double phase_of(const Shape& shape, NodeId node) {
  double phase = 0;
  for (size_t axis = 0; axis < shape.axes(); ++axis) {
    const uint32_t steps = shape.coordinates(node)[axis] * (shape.side(axis) / 2);
    phase += 1.0 * steps / shape.side(axis);
  }
  return phase - std::floor(phase);
}

// The first time after `now` at which a node of this phase has a turn.
Time next_slot(Time now, WallTime wall_time, double phase, Duration interval) {
  const auto ahead = std::chrono::duration_cast<Duration>((1 - phase) * interval);
  return now + interval - (wall_time.time_since_epoch() + ahead) % interval;
}

}  // namespace

Pacer::Pacer(const Shape& shape, NodeId self, std::optional<Duration> pace)
    : shortest_interval_(pace.value_or(kUsualInterval)),
      diameter_(shape.diameter()),
      phase_(phase_of(shape, self)),
      interval_(shortest_interval_) {
  for (Port port; port.value < shape.links(); ++port)
    neighbours_.push_back({.phase = phase_of(shape, shape.neighbour(self, port))});
}

void Pacer::begin_turn(Time now, WallTime wall_time, uint64_t frames) {
  interruptions_ = 0;
  const Duration for_entries = std::exchange(entries_, 0) * kTurnsPerEntry * interval_;
  entries_paid_until_ =
      std::min(std::max(entries_paid_until_, now - kMostSavings) + for_entries, now + kMostSavings);
  has_many_entries_ = entries_paid_until_ > now;
  const bool was_full = std::exchange(entry_bytes_, 0) >= kFullTurnBytes;
  choose_links(now, wall_time);
  if (std::exchange(frames_, frames) == frames && held_.none()) return;
  turns_paid_until_ = std::clamp(turns_paid_until_, now - kMostSavings, now) + interval_;
  if (interval_ == 0s || (!has_many_entries_ && turns_paid_until_ <= now)) return;
  // Beside so many bytes one more turn costs little, and without it they would pile up.
  const bool hurries = was_full && interval_ >= kLongInterval && !is_short_of_cores();
  next_ = next_slot(now, wall_time, phase_, hurries ? interval_ / 2 : interval_);
}

// A link is written in the last turn that leaves the packet a fifth of the neighbour's interval.
void Pacer::choose_links(Time now, WallTime wall_time) {
  held_.reset();
  if (!has_many_entries_ || interval_ == 0s) return;
  const Time next_turn = next_slot(now, wall_time, phase_, interval_);
  for (size_t port = 0; port < neighbours_.size(); ++port) {
    auto& [phase, interval, write_by] = neighbours_[port];
    if (interval <= interval_) continue;
    held_[port] = next_turn <= write_by && write_by <= now + interval + interval_;
    if (held_[port]) continue;
    write_by = next_slot(next_turn, wall_time + (next_turn - now) + interval / 5, phase, interval);
  }
}

Duration Pacer::long_interval() const {
  return has_many_entries_ && interval_ >= kLongInterval ? interval_ : Duration();
}

void Pacer::set_neighbours_interval(Port port, Duration interval) {
  neighbours_[port.value].interval = interval;
}

// Each entry costs every node some work, whatever its size. So where turns are long, a message may
// wait for others half as long as those turns delay it on its way. A node with the longest turns
// needs its cores more than short waits, on any torus. Full entries gain nothing by waiting.
SealPacer::Spacing Pacer::seal_spacing(size_t entries) const {
  if (!has_many_entries_) return {std::min(kQuietSealSpacing, interval_)};
  const Duration delay = std::max(interval_ - kUsualInterval, Duration()) * diameter_ / 2;
  const auto count = static_cast<int64_t>(entries);
  if (interval_ < kStarvedInterval) return {kBusySealSpacing + delay / 2 / count};
  return {kBusySealSpacing, std::max(kStarvedSealSpacing, delay) / count};
}

// A message waits for a turn at every hop, but for a commit only once. So on a deep torus a busy
// node leaves out every other commit, which saves more for the same wait than longer turns would.
// Where turns are long, it leaves out one more.
void Pacer::note_commit() {
  const int left_out = (diameter_ >= kDeepDiameter) + (interval_ >= kStarvedInterval);
  if (has_many_entries_ && left_out > 0)
    next_commit_ = next_ + std::min(left_out * interval_ - interval_ / 4, kLongestCommitDelay);
}

// A deep torus with long turns takes a dozen of them to cross, so part of one more matters little.
bool Pacer::wakes_for_commit() const {
  return diameter_ < kDeepDiameter || long_interval() < kStarvedInterval;
}

// An interruption costs about as much as a turn, so a node that is short of cores allows none. But
// few nodes of a deep torus are controllers or their neighbours, and all the others wait for those.
bool Pacer::allow_interruption() {
  const bool is_worth_it = diameter_ >= kDeepDiameter && interval_for_cores() <= kStarvedInterval;
  return (is_worth_it || !is_short_of_cores()) && interruptions_++ < kMostInterruptions;
}

// It goes by the mean length of one wait, which is about the same for all nodes of a machine. The
// sum of the waits would slow the busiest nodes first, and those are the controllers. One long
// stall counts for too little to change the interval, even on a node that seldom leaves its core.
void Pacer::note_core_waits(CoreWaits waits, Time now) {
  const int64_t intervals = (now - std::exchange(core_waits_noted_at_, now)) / interval_;
  const Duration mean = waits.time / std::max({waits.count, intervals, int64_t{1}});
  const Duration most_counted = std::max(interval_, kUsualInterval) / 2;
  typical_core_wait_ += (std::min(mean, most_counted) - typical_core_wait_) / kCoreWaitSmoothing;
  const Duration tolerated = is_starved() ? Duration() : kUsualInterval;
  if (diameter_ >= kDeepDiameter && interval_for_cores() > tolerated)
    starved_until_ = now + kStarvedLingers;
  choose_interval();
}

bool Pacer::wants_core_waits(Time now) const {
  return shortest_interval_ > 0s && now >= core_waits_noted_at_ + kCoreWaitPeriod;
}

// The kernel and any tunnel lack cores as the node does, once on the way out and once on the way
// back. See journal/starved-machines.md.
Duration Pacer::packet_wait() const {
  return is_short_of_cores() || interval_ >= kLongInterval ? 2 * interval_ : Duration();
}

void Pacer::set_slow_links(bool are_slow) {
  has_slow_links_ = are_slow;
  choose_interval();
}

Duration Pacer::interval_for_cores() const {
  return kCoreWaitFactor * (typical_core_wait_ - kUsualCoreWait);
}

bool Pacer::is_short_of_cores() const { return interval_for_cores() > kUsualInterval; }

bool Pacer::is_slowed_by_cores() const {
  return interval_ > std::max(shortest_interval_, 2 * kUsualInterval);
}

// Zero once the node has come all the way back.
Duration Pacer::starved_interval() const {
  Time until = starved_until_;
  for (Duration interval = kStarvedInterval; interval > kUsualInterval; interval /= 2) {
    if (core_waits_noted_at_ < until) return interval;
    until += kHalvingTime;
  }
  return {};
}

void Pacer::choose_interval() {
  if (shortest_interval_ == 0s) return;
  const Duration needed = std::max({has_slow_links_ ? 2 * kUsualInterval : Duration(),
                                    starved_interval(), interval_for_cores()});
  const Duration longest =
      std::clamp(lag_ / kTurnsPerLag, kLongestInterval, kLongestIntervalWhileBehind);
  interval_ = shortest_interval_;
  while (interval_ < needed && 2 * interval_ <= longest) interval_ *= 2;
}

}  // namespace toruscast
