// What a stream tells its neighbours, its window to its parents and its extent to its children, and
// what it makes of their extents: whether it has caught up, or fallen behind retention.
#include <algorithm>

#include "broadcast/claims.h"
#include "broadcast/stream.h"

namespace toruscast {
namespace {

// A neighbour of a source that is down speaks for its tree after this long, if it kept its disk.
constexpr Duration kSourceGrace = 1s;
// Before it is called behind retention, a stream has waited this long for one entry.
constexpr Duration kPatience = 1s;
// If it has only just passed a gap, it waits this long before it leaps further.
constexpr Duration kPatienceAfterGap = 250ms;
// How often between two ticks a child may be told only that a spare's hearsay has changed.
constexpr int kMostSpareChangesPerTick = 8;
// Parity is much cheaper than the spares, so they wait at least for a request to go up a tree and
// the shards to come down.
constexpr Duration kParityRoundTrip = 32ms;

}  // namespace

// Most steps follow a copy, and then there is nothing to tell unless an entry has been decided.
void Stream::report(Time now, bool tick) {
  const bool woke = now >= std::exchange(agenda_.wake_at, Time::max());
  track_head(now);
  stats_.date(now, next(), is_owed());
  const std::pair extent_basis(context_.store.floor(source()), heads_.hearsay_version());
  const bool extent_has_moved = std::exchange(floor_and_hearsay_, extent_basis) != extent_basis;
  const TreeSet wanted = parity_.wanted();
  if (window_open_) wake_by(spares_.open_lanes(mind_parity(now), now));
  const bool in_full = std::exchange(agenda_.stirred, false) || tick || woke || extent_has_moved;
  const bool windows_have_moved = std::exchange(windows_seen_at_, next()) != next() ||
                                  wanted != parity_.wanted() || !spares_.active().empty();
  agenda_.counted = context_.store.congested(source());  // then decide() has not looked
  agenda_.news_for_tick = !in_full;
  if (in_full) {
    wake_by(backfill_.step(now));
    agenda_.stirred = backfill_.is_busy();
  } else if (!windows_have_moved) {
    return;
  }
  for (Port port : context_.ports) {
    if (!context_.port_status[port.value].up) continue;
    report_windows(port, tick);
    if (in_full && has_room(port)) report_range(port, tick);
  }
}

// A parent that has trimmed the start of the window can send nothing, and hears as soon as it can
// help again.
void Stream::report_windows(Port port, bool tick) {
  const Tree tree = routes().in[port.value];
  const Index start = heads_.start(tree);
  const bool urgent = tick || (own_.reported_next(port) < start && start <= next());
  if (has_room(port)) agenda_.news_for_tick |= !own_.report_window(port, urgent);
  parity_.note_window(tree, own_.reported_next(port), context_.now);
  for (SpareFamily* spare : spares_.active()) {
    if (has_room(port)) agenda_.news_for_tick |= !spare->report_window(port, urgent);
  }
}

// Returns the time until which parity alone should be tried.
Time Stream::mind_parity(Time now) {
  const bool is_heavy = context_.traffic.is_heavy();
  Time spares_wait_until = now;
  if (is_heavy && own_.tally().is_starved()) {
    const auto votes = own_.tally().next_votes();
    TreeSet with_shard;
    Claims<Index> newest;
    for (Tree tree; tree.value < context_.ports.size(); ++tree) {
      with_shard[tree.value] = votes[tree.value] && !votes[tree.value]->shard().empty();
      newest.add(own_.tally().newest(tree).value_or(Index()));
    }
    const Index voted = newest.reached_by(context_.settings.shape.majority());
    const RoundTrips& round_trips = context_.round_trips;
    wake_by(parity_.starve(with_shard, voted, round_trips.parity_timeout(), now));
    spares_wait_until =
        *parity_.starved_since() + std::max(round_trips.spare_timeout(), kParityRoundTrip);
  } else {
    parity_.stop_starving();
  }
  parity_.choose(is_heavy, had_it_staged_);
  own_.take_shards_of(parity_.wanted());
  relay().set_broken(parity_.broken());
  return spares_wait_until;
}

// If not, it tries again at the next step.
bool Stream::has_room(Port port) {
  const bool has_room = context_.links.has_room(port);
  agenda_.stirred |= !has_room;
  return has_room;
}

// Most news waits for a tick. This node's trimming does not, nor does a change of hearsay, which
// nodes that are cut off must count up along whole paths before they stop being ready. A liar's
// chatter soon ends: between two ticks, the hearsay of the source's own tree moves one way only,
// and that of the spares a few times.
void Stream::report_range(Port port, bool tick) {
  // A controller that is recovering does not yet know where its own stream ends.
  if (!relay().child(port).is_open() || (is_own() && window_open_)) return;
  auto& [told, since_tick, version] = advertised_[port.value];
  if (tick) since_tick = {};
  agenda_.news_for_tick |= !tick;

  const bool outran_child =
      std::max(told.floor, relay().child(port).cursor()) < context_.store.floor(source());
  const bool has_news =
      std::exchange(version, heads_.hearsay_version()) != heads_.hearsay_version();
  if (!tick && !outran_child && !has_news) return;

  RangeAdvert extent = range_for(port);
  const int change = extent.hearsay - told.hearsay;
  if (tick || outran_child || (change != 0 && change * since_tick.change >= 0)) {
    if (change == 0 && extent.spares == told.spares &&
        (extent.hearsay == HeadTracker::kUnknown || extent.fields() == told.fields())) {
      return;
    }
    if (!tick && since_tick.change == 0) since_tick.change = change;
    told = extent;
  } else if (since_tick.spare_changes < kMostSpareChangesPerTick &&
             !std::ranges::equal(extent.spares, told.spares, {}, &HeadClaim::hearsay,
                                 &HeadClaim::hearsay)) {
    ++since_tick.spare_changes;
    told.source = source();
    told.spares = extent.spares;
  } else {
    return;
  }
  context_.links.send(port, told);
}

RangeAdvert Stream::range_for(Port port) const {
  RangeAdvert extent{source(), context_.store.floor(source()), next() - 1};
  const Index child_next = own_.relay().child(port).next();
  for (const Hole& hole : context_.store.holes(source())) {
    if (hole.from <= child_next && child_next < hole.to) extent.hole_end = hole.to;
  }
  if (!is_own()) extent = heads_.pass_on(routes().out[port.value], extent, child_next);
  for (const SpareFamily& spare : spares_.families()) {
    const TreeFamily& trees = spare.trees();
    extent.spares[trees.id().value - 1] =
        is_own() ? HeadClaim{next() - 1, 1}
                 : heads_.pass_on(trees.id(), trees.routes().out[port.value], next() - 1);
  }
  return extent;
}

// The source is the parent in all six trees, so one false claim of its own would be believed
// everywhere. Its neighbour takes only as much of the claim as its own log or other trees bear out.
void Stream::weigh_source_range(Time now) {
  const bool forgot = context_.store.acceptor_state(source()).forgot;
  if (source_range_) {
    RangeAdvert range = *source_range_;
    if (!forgot) {
      const Index confirmed = heads_.head_without(source_tree(), context_.settings.confirmations());
      range.head = std::min(range.head, std::max(next() - 1, confirmed));
      // What rests on other trees must not confirm them in turn, or it would outlast its origin.
      range.hearsay = range.head >= next();
      range.floor = std::min(range.floor, range.head + 1);
      range.hole_end = std::min(range.hole_end, range.head + 1);
    }
    heads_.hear(source_tree(), range);
  } else if (!forgot && now >= started_ + kSourceGrace) {
    heads_.hear(source_tree(), RangeAdvert{source()});
  } else if (!forgot) {
    wake_by(started_ + kSourceGrace);
  }
}

void Stream::track_head(Time now) {
  if (source_port()) weigh_source_range(now);

  if (!waiting_since_ && window_open_ && (heads_.head() >= next() || !own_.tally().empty())) {
    waiting_since_ = now;
  }
  mind_retention(now);

  const bool was_caught_up = heads_.caught_up();
  wake_by(heads_.update(next(), now));
  if (heads_.caught_up() && !was_caught_up) caught_up_at_ = context_.store.written();
  if (heads_.caught_up() && next() > heads_.head()) may_skip_ = false;
}

// There are two ways past entries that some trees no longer keep. A skip gives them up, so it takes
// consent, and the word of so many trees that the others are no majority. A leap leaves a hole for
// the backfill, and so gives up nothing by itself.
void Stream::mind_retention(Time now) {
  behind_retention_ = false;
  const Index nearest = heads_.nearest_start_after(next());
  if (!window_open_ || !waiting_since_ || nearest == next()) return;

  const bool after_gap = may_skip_ && !previous_;
  const Time stuck_at = *waiting_since_ + (after_gap ? kPatienceAfterGap : kPatience);
  const bool stuck = now >= stuck_at;
  if (!stuck) wake_by(stuck_at);
  const Index reachable = heads_.first_within_reach();
  const Index on_offer = heads_.first_on_offer();
  const Index high_water_mark = context_.store.high_water_mark(source());
  behind_retention_ = stuck && on_offer > high_water_mark;
  // Consent lasts until it has caught up, since the floors may move on. A controller needs none for
  // its own stream, which nobody else could continue.
  may_skip_ = may_skip_ || (behind_retention_ && (context_.settings.skip_gaps || is_own()));

  if (may_skip_ && reachable > high_water_mark) {
    context_.store.skip_to(source(), reachable);
    resume_after_gap(now);
  } else if (const Index target = std::max(nearest, on_offer); stuck && may_leap_to(target)) {
    context_.store.leap_to(source(), target);
    resume_after_gap(now);
  }
}

// A node may leap over entries that it had delivered before damage took them. While it skips, it
// may also leap to where one more tree can take part, because a dead parent and two that have
// trimmed a little further would stop it for good. That floor may be a liar's, and the neighbours
// go on trimming during the backfill, so such a leap must be short.
bool Stream::may_leap_to(Index index) const {
  // Leaps in a row count as one, or a liar could lead it on step by step.
  const std::vector<Hole>& holes = context_.store.holes(source());
  const Index from = !holes.empty() && holes.back().to == next() ? holes.back().from : next();
  const uint64_t longest = std::max<uint64_t>(kWindowEntries, (heads_.head() - from) / 4);
  return index <= context_.store.high_water_mark(source()) ||
         (may_skip_ && index - from <= longest);
}

void Stream::resume_after_gap(Time now) {
  follow_store();
  wake_by(now);
}

bool Stream::consent_to_skip() {
  may_skip_ = may_skip_ || behind_retention_;
  stir();
  return behind_retention_;
}

void Stream::doubt(Time now) {
  heads_.doubt(now);
  stir();
}

}  // namespace toruscast
