#include "broadcast/parity_demand.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace toruscast {
namespace {

using Seconds = std::chrono::duration<double>;

// The hold doubles each time that parity is asked for, and halves for each kHalfLife without it. So
// a hiccup costs few bytes, and a liar that behaves until parity is gone can seldom cause a delay.
constexpr Duration kShortestHold = 250ms;
constexpr Duration kLongestHold = 32s;
constexpr Seconds kHalfLife = 8s;

constexpr Duration kShortestTimeout = 8ms;
constexpr Duration kLongestTimeout = 200ms;
constexpr int kWaitsToTimeout = 8;
constexpr int kSmoothing = 16;
constexpr Seconds kWaitHalfLife = 50ms;

// Traffic is heavy from when the bucket holds this much of the light rate until it is empty.
constexpr Seconds kHeavyLevel = 50ms;
constexpr Seconds kBucketSize = 1s;

}  // namespace

Time ParityDemand::update(bool is_starved, Index voted, Duration timeout, Time now) {
  timeout_ = timeout;
  if (!is_starved) {
    starved_since_.reset();
    return Time::max();
  }
  if (!starved_since_) {
    starved_since_ = now;
    watched_ = voted;
  }
  if (needed_) return Time::max();
  if (now < *starved_since_ + timeout) return *starved_since_ + timeout;

  const auto doubled = 2 * hold_ * std::exp2(-((now - last_needed_ - hold_) / kHalfLife));
  hold_ = std::clamp(duration_cast<Duration>(doubled), kShortestHold, kLongestHold);
  needed_ = true;
  last_needed_ = now;
  owed_ = {};
  return Time::max();
}

void ParityDemand::note_window(Tree tree, Index next, Time now) {
  Owed& owed = owed_[tree.value];
  if (owed.index < next && owed.since >= now - timeout_) owed.passed = true;
}

void ParityDemand::settle(Tree tree, Index index, Time now) {
  const Owed owed = std::exchange(owed_[tree.value], {});
  if ((!owed.passed || index == owed.index) && owed.since < now - timeout_) last_needed_ = now;
}

// Parity goes only at a decision, so it is still there for the next entry of a quiet source.
void ParityDemand::decided(Index index, TreeSet silent, bool any_false, Time now) {
  const bool was_starved_for_long = starved_since_ && now >= *starved_since_ + timeout_;
  if (index >= watched_) starved_since_.reset();
  if (!needed_) return;

  if (any_false || was_starved_for_long) last_needed_ = now;
  bool is_in_doubt = false;
  for (size_t tree = 0; tree < kMaxLinks; ++tree) {
    Owed& owed = owed_[tree];
    const bool is_overdue = owed.since < now - timeout_;
    is_in_doubt = is_in_doubt || is_overdue;
    if (is_overdue && (!owed.passed || index > owed.index + 1)) last_needed_ = now;
    if (silent[tree] && owed.since == Time::max()) owed = {index, now, false};
  }
  needed_ = is_in_doubt || now < last_needed_ + hold_;
}

Duration ParityTimeout::mean_at(Time now) const {
  return duration_cast<Duration>(mean_ * std::exp2(-((now - noted_at_) / kWaitHalfLife)));
}

Duration ParityTimeout::at(Time now) const {
  return std::clamp(kWaitsToTimeout * mean_at(now), kShortestTimeout, kLongestTimeout);
}

void ParityTimeout::note_wait_for_votes(Duration wait, Time now) {
  const Duration mean = mean_at(now);
  mean_ = mean + (std::min(wait, at(now)) - mean) / kSmoothing;
  noted_at_ = now;
}

void TrafficMeter::add(size_t entry_bytes, Time now) {
  const double leaked = leak_per_s_ * Seconds(now - std::exchange(measured_at_, now)).count();
  if (leaked > level_) heavy_ = false;
  level_ = std::min(std::max(level_ - leaked, 0.0) + static_cast<double>(entry_bytes),
                    leak_per_s_ * kBucketSize.count());
  if (level_ >= leak_per_s_ * kHeavyLevel.count()) heavy_ = true;
}

}  // namespace toruscast
