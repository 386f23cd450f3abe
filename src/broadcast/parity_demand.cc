#include "broadcast/parity_demand.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

namespace toruscast {
namespace {

using Seconds = std::chrono::duration<double>;

// A broken tree goes on probation once its votes have been true and timely for this long.
constexpr Duration kRetryAfter = 100ms;
// The hold doubles with each timeout, and halves for each kHalfLife without a fault. So a hiccup
// costs few bytes, and a liar that behaves until it is trusted can seldom cause a delay.
constexpr Duration kShortestHold = 150ms;
constexpr Duration kLongestHold = 32s;
constexpr Seconds kHalfLife = 8s;

// Traffic is heavy from when the bucket holds this much of the light rate until it is empty.
constexpr Seconds kHeavyLevel = 50ms;
constexpr Seconds kBucketSize = 1s;
constexpr Duration kCongestedQueueing = 4ms;
constexpr size_t kWeightWhenCongested = 4;

uint64_t prefix_of(const Digest& digest) {
  uint64_t prefix = 0;
  std::memcpy(&prefix, digest.data(), sizeof prefix);
  return prefix;
}

}  // namespace

// All nodes prefer the trees in one order, so that few take a shard only to pass it on.
void ParityDemand::choose(bool is_heavy, bool gets_entries_whole) {
  if (!is_heavy || takes_all_) {
    wanted_.set();
  } else if (gets_entries_whole) {
    wanted_.reset();
  } else if (distrusted_.none()) {
    wanted_ = coder_.data_trees();
  } else {
    const bool can_spare_broken = broken().count() <= coder_.parity_trees();
    wanted_.reset();
    for (size_t row = 0; row < coder_.trees(); ++row) {
      if ((wanted_ & ~distrusted_).count() == coder_.data_trees().count()) break;
      const Tree tree = coder_.tree_of(row);
      wanted_[tree.value] = !can_spare_broken || !broken()[tree.value];
    }
  }
}

Time ParityDemand::starve(TreeSet with_shard, Index voted, Duration timeout, Time now) {
  timeout_ = timeout;
  if (!starved_since_) {
    starved_since_ = now;
    watched_ = voted;
  }
  if (takes_all_) return Time::max();
  if (now < *starved_since_ + timeout) return *starved_since_ + timeout;

  const TreeSet culprits = wanted_ & ~with_shard;
  lengthen_hold(culprits, now);
  // If no shard is missing, one is false. Should its tree never be found out, the hold applies.
  take_all(hold_);
  for (Tree tree; tree.value < coder_.trees(); ++tree) {
    if (culprits[tree.value]) blame(tree, now);
  }
  return Time::max();
}

// Faults within the budget spoil no more trees than there are parity trees. If more have been late,
// the cause is overload, and a long hold would only add to it.
void ParityDemand::lengthen_hold(TreeSet culprits, Time now) {
  const auto doubled = 2 * hold_ * std::exp2(-((now - last_blamed_ - hold_) / kHalfLife));
  culprits_ |= culprits;
  if (doubled < kShortestHold || culprits_.count() > coder_.parity_trees()) {
    culprits_ = culprits;
    hold_ = kShortestHold;
  } else {
    hold_ = duration_cast<Duration>(std::min<Seconds>(doubled, kLongestHold));
  }
  last_blamed_ = now;
}

void ParityDemand::take_all(Duration at_least) {
  if (!is_watching()) records_ = {};
  takes_all_ = true;
  takes_all_for_ = at_least;
  takes_all_since_.reset();
}

// The node goes on taking this tree's shards until it has seen which tree can stand in for it.
void ParityDemand::distrust(Tree tree, Time now) {
  if (!is_watching()) records_ = {};
  if (!distrusted_[tree.value] && wanted_[tree.value]) take_all(Duration());
  distrusted_.set(tree.value);
  records_[tree.value].since = now;
}

void ParityDemand::blame(Tree tree, Time now) {
  distrust(tree, now);
  broken_here_.set(tree.value);
  last_blamed_ = now;
}

// Trust returns only with a copy, so a quiet source's fault is not forgotten between its entries.
void ParityDemand::credit(Tree tree, Time now) {
  Time& since = records_[tree.value].since;
  if (broken_here_[tree.value]) {
    if (now < since + kRetryAfter) return;
    broken_here_.reset(tree.value);
    since = now;
  } else if (!broken_above_[tree.value] && now >= since + std::max(hold_, kShortestHold)) {
    distrusted_.reset(tree.value);
  }
}

void ParityDemand::judge_copy(Tree tree, const Copy& copy, Time now) {
  if (copy.tree_is_broken) distrust(tree, now);
  broken_above_[tree.value] = copy.tree_is_broken;

  std::optional<Owed>& owed = records_[tree.value].owed;
  if (!owed || copy.index < owed->index) return;
  const bool is_the_entry = copy.index == owed->index;
  if (is_the_entry && prefix_of(copy.digest) != owed->digest_prefix) {
    blame(tree, now);
  } else if (copy.shard.empty() && owed->needs_shard && wanted_[tree.value]) {
    return;
  } else if (now <= owed->due) {
    credit(tree, now);
  } else if (is_the_entry || !owed->passed) {
    blame(tree, now);
  }
  owed.reset();
}

// False if the tree is overdue, and it will take another entry to tell whether that is its fault.
bool ParityDemand::judge_turnout(Tree tree, const Entry& entry, const Turnout& turnout, Time now) {
  std::optional<Owed>& owed = records_[tree.value].owed;
  const bool needs_shard = wanted_[tree.value];
  if (turnout.outvoted[tree.value]) {
    blame(tree, now);
  } else if ((needs_shard ? turnout.with_shard : turnout.voted)[tree.value]) {
    owed.reset();
    credit(tree, now);
  } else if (!owed) {
    owed = {entry.index(), now + timeout_, prefix_of(entry.digest()), needs_shard};
  } else if (now > owed->due) {
    if (owed->passed && entry.index() == owed->index + 1) return false;
    blame(tree, now);
  }
  return true;
}

void ParityDemand::decided(const Entry& entry, const Turnout& turnout, Duration timeout, Time now) {
  timeout_ = timeout;
  const bool was_starved_for_long = starved_since_ && now >= *starved_since_ + timeout_;
  if (entry.index() >= watched_) starved_since_.reset();
  if (!is_watching()) {
    if (turnout.outvoted.none()) return;
    records_ = {};
  }

  bool is_clear = true;
  for (Tree tree; tree.value < coder_.trees(); ++tree) {
    is_clear = judge_turnout(tree, entry, turnout, now) && is_clear;
  }
  if (!takes_all_) return;
  // It takes a timeout to see that a stand-in is silent too.
  if (!takes_all_since_ || was_starved_for_long) takes_all_since_ = now;
  takes_all_ = !is_clear || now <= *takes_all_since_ + std::max(takes_all_for_, timeout_);
}

void TrafficMeter::add(size_t entry_bytes, Duration queueing, Time now) {
  if (queueing >= kCongestedQueueing) entry_bytes *= kWeightWhenCongested;
  const double leaked = leak_per_s_ * Seconds(now - std::exchange(measured_at_, now)).count();
  if (leaked > level_) heavy_ = false;
  level_ = std::min(std::max(level_ - leaked, 0.0) + static_cast<double>(entry_bytes),
                    leak_per_s_ * kBucketSize.count());
  if (level_ >= leak_per_s_ * kHeavyLevel.count()) heavy_ = true;
}

}  // namespace toruscast
