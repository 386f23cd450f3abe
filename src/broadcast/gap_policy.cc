#include "broadcast/gap_policy.h"

#include <algorithm>

#include "broadcast/quorum.h"

namespace toruscast {
namespace {

// Trees that lack an entry may yet get it, so a stream waits this long before it does without them.
constexpr Duration kGapPatience = 1s;
// After this long without a majority, it takes the trees that do not vote for faults that last.
// The wait may follow one of kGapPatience, and the node must still be ready within 5 s.
constexpr Duration kLongPatience = 3500ms;
// A pause does not count towards that wait, and leaves at least this much of it, since the votes
// may be waiting in the sockets.
constexpr Duration kReadingTime = 300ms;
// The heads that the parents have named may be this old, and a gap may end right at them. If
// reaching them ended the consent, it would end while the floors still move.
constexpr Duration kHeadsRenewal = 300ms;

}  // namespace

GapPolicy::Outcome GapPolicy::step(Time now, Time waiting_since, bool is_after_gap) {
  const Index nearest = heads_.nearest_start_after(next());
  Time wake_at = Time::max();
  if (!undecided_since_) undecided_since_ = now;
  const auto has_waited = [&](Time since, Duration patience) {
    if (now < since + patience) wake_at = std::min(wake_at, since + patience);
    return now >= since + patience;
  };
  const bool stuck = has_waited(waiting_since, kGapPatience) || is_left_behind();
  // Within the budget, only an honest tree that lacks the entry keeps a majority from voting. The
  // nearest start is then no further than that tree's.
  const bool is_cornered = has_waited(*undecided_since_, kLongPatience) && is_in_touch() &&
                           !trees_.tally().majority_for(next());
  const Index on_offer = heads_.first_on_offer();
  const Index leap_target = std::max(nearest, on_offer);
  const Index high_water_mark = context_.store.high_water_mark(controller_.source);
  is_behind_retention_ =
      (stuck && on_offer > high_water_mark) || (is_cornered && nearest > high_water_mark);
  // A controller needs no consent for its own stream, which nobody else could continue. A removed
  // one's stream does not go on, and after a renumbering its root is any node.
  const bool is_own = controller_.node == context_.settings.self && !controller_.is_removed();
  may_skip_ = may_skip_ || (is_behind_retention_ && (context_.settings.skip_gaps || is_own));

  if (const Index to = heads_.first_within_reach(); may_skip_ && to > high_water_mark) {
    // An entry that is not settled may be acknowledged, and yet be held only by a few neighbours of
    // the controller, whatever the trees say. So it leaps over those.
    // planted: unsettled-entries-are-skipped
    const Index settled_end =
        std::min(to, context_.quorum->settled_anywhere(controller_.source) + 1);
    // A node that has just started hears the sentinels a round trip before it can date them.
    const bool may_soon_settle =
        settled_end < to && context_.quorum->held_by_quorum(controller_.source) >= settled_end;
    if (may_soon_settle && !has_waited(*undecided_since_, kGapPatience)) return {false, wake_at};
    if (settled_end < to && !has_room_for_leap(is_after_gap)) return {false, wake_at};
    if (!is_after_gap) leap_wait_began_ = now;
    if (settled_end > high_water_mark) context_.store.skip_to(controller_.source, settled_end);
    if (settled_end < to) context_.store.leap_to(controller_.source, to);
    keeps_consent_until_ = now + kHeadsRenewal;
    return {true, now};
  }
  // A node may leap over entries that it had delivered before damage took them. With consent it may
  // also leap to where one more tree can take part, because a dead parent and two that have trimmed
  // further would stop it for good. Only a first skip puts that off, or it might never leap.
  const bool may_leap =
      leap_target <= high_water_mark || (may_skip_ && (is_cornered || is_short_leap(leap_target)));
  if (may_leap &&
      (stuck || has_waited(std::max(*undecided_since_, leap_wait_began_), kGapPatience)) &&
      has_room_for_leap(is_after_gap)) {
    context_.store.leap_to(controller_.source, leap_target);
    leap_wait_began_ = now;
    keeps_consent_until_ = now + kHeadsRenewal;
    return {true, now};
  }
  return {false, wake_at};
}

// The floor may be a liar's, and the neighbours go on trimming during a long backfill. Leaps in a
// row count as one, or a liar could lead the node on step by step.
bool GapPolicy::is_short_leap(Index to) const {
  const std::vector<Hole>& holes = context_.store.holes(controller_.source);
  const Index from = !holes.empty() && holes.back().to == next() ? holes.back().from : next();
  return to - from <= std::max<uint64_t>(kWindowEntries, (heads_.head() - from) / 4);
}

// The staged entries that a leap passes stay in memory until its hole is filled. Those of several
// leaps may come to no more than one chain can. But a node that has decided nothing since a gap may
// have staged a second chain after it, and may have no other way on.
bool GapPolicy::has_room_for_leap(bool is_after_gap) const {
  const auto& earlier = context_.store.leapt_over(controller_.source);
  const auto& chain = context_.store.staged(controller_.source);
  if (earlier.empty() || chain.empty()) return true;
  size_t bytes = 0;
  for (const auto& [index, entry] : earlier) bytes += entry->bytes().size();
  for (const StagedEntry& staged : chain) bytes += staged.entry->bytes().size();
  return bytes <= (is_after_gap ? 2 : 1) * kMaxProposedBytes;
}

// So many neighbours have gone past the next entry, and no longer keep it, that the others are no
// majority. Waiting cannot change that.
bool GapPolicy::is_left_behind() const {
  const size_t gone = std::ranges::count_if(context_.ports, [this](Port port) {
    return trees_.relay().child(port).next() > next() &&
           heads_.floor(trees_.routes().in[port.value]) > next();
  });
  return context_.ports.size() - gone < context_.settings.shape.majority();
}

// Whether a majority of the trees are heard from, over links that are not slow.
bool GapPolicy::is_in_touch() const {
  const size_t heard = std::ranges::count_if(context_.ports, [this](Port port) {
    return heads_.is_heard(trees_.routes().in[port.value]) &&
           (port == trees_.root_port() || context_.round_trips.delay(port) < kMaxLag);
  });
  return heard >= context_.settings.shape.majority();
}

Time GapPolicy::note_level(Time now) {
  if (!may_skip_ || !is_in_touch()) return Time::max();
  may_skip_ = now < keeps_consent_until_;
  return may_skip_ ? keeps_consent_until_ : Time::max();
}

bool GapPolicy::consent() {
  may_skip_ = may_skip_ || is_behind_retention_;
  return is_behind_retention_;
}

void GapPolicy::note_pause(Time now, Duration pause) {
  keeps_consent_until_ = now + kHeadsRenewal;
  if (undecided_since_) {
    undecided_since_ =
        std::clamp(*undecided_since_ + pause, now + kReadingTime - kLongPatience, now);
  }
}

}  // namespace toruscast
