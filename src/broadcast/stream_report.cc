// What a stream tells its neighbours, its window to its parents and its extent to its children, and
// what it makes of their extents: whether it has fallen behind retention.
#include <algorithm>

#include "broadcast/quorum.h"
#include "broadcast/stream.h"

namespace toruscast {
namespace {

// A node that keeps up draws level with the heads that it hears of sooner than this.
constexpr Duration kOutpacedLag = 150ms;
// A node that is two ticks behind need not hear of each entry as its neighbours decide it.
constexpr Duration kLagPastTicks = 400ms;
// How often between two ticks a child may be told a head that this node is far from reaching.
constexpr int kMostHeadChangesPerTick = 2;
// Every child that has used this part of the retention is told so, and passes that on to the
// controllers.
constexpr double kNotableRetention = 1.0 / 8;

}  // namespace

// Most steps follow a copy, and then there is nothing to tell unless an entry has been decided.
void Stream::report(Time now, bool tick) {
  bool in_full = agenda_.take(now) == Agenda::Need::kReview || tick;
  if (!waiting_since_ && window_open_ && !own_.tally().empty()) waiting_since_ = now;
  const bool is_held_up = yields_ || waits_for_disk_;  // then decide() has not looked
  agenda_.wake_by(bulk_.step({.is_allowed = window_open_ && !is_own() && !is_after_gap(),
                              .is_held_up = is_held_up || waits_for_manifest_,
                              .gets_entries_whole = had_it_staged_}));
  if (in_full || !kept_up_ || !keeps_up()) review(now, tick);
  const bool has_moved = std::exchange(next_at_report_, next()) != next();
  if (has_moved || !kept_up_) {
    const Index floor = context_.store.floor(source());
    in_full |= std::exchange(floor_at_report_, floor) != floor;
  }
  if (has_moved || in_full) bulk_sender_.reserve_cache();
  // A node whose disk hangs has time to spare, and nothing to gain by saving work.
  if (waits_for_disk_ ? has_moved_since(now - NodeLag::kMemory) : bulk_.awaits_bytes()) {
    context_.lag.note_held_up(source(), lag_balancer_.lag(), now);
  } else if (kept_up_) {
    context_.lag.note_level(source());
  }
  const bool demand_has_changed = choose_demand();
  if (is_held_up) ask_for_step();
  if (window_open_) {
    // On the bulk path the bytes come unasked, so a node that lacks them is not short of votes.
    agenda_.wake_by(spares_.open_lanes(is_held_up || waits_for_manifest_ || bulk_.awaits_bytes(),
                                       !kept_up_ && puller_.awaits_bytes(), now));
  }
  agenda_.wake_by(review_at_);
  if (!tick || committed_ >= next()) agenda_.ask_for_tick();
  if (in_full) {
    context_.store.keep_for_neighbours(source(), first_lacked_by_neighbours());
    agenda_.wake_by(backfill_.step(now));
    if (backfill_.is_busy()) stir();
  } else if (!has_moved && !demand_has_changed && spares_.active().empty()) {
    return;
  }
  for (Port port : context_.ports) {
    // planted: windows-go-to-neighbours-without-the-stream
    if (!context_.port_status[port.value].up || !is_shared_with(port)) continue;
    report_windows(port, tick);
    if (in_full) report_range(port, tick);
  }
  heard_of_lag_ = false;
  if (tick) next_at_tick_ = next();
}

// Nothing that this node could keep would help a neighbour that its floor has passed.
std::optional<Index> Stream::first_lacked_by_neighbours() const {
  const Index floor = context_.store.floor(source());
  std::optional<Index> first;
  for (Port port : context_.ports) {
    const ChildProgress& child = own_.relay().child(port);
    if (child.is_open() && child.next() >= floor)
      first = std::min(child.next(), first.value_or(child.next()));
  }
  return first;
}

// Its own trees bring all that it needs, and it lacks nothing that the extents have named.
bool Stream::keeps_up() const {
  return heads_.head() < next() && !is_after_gap() && !own_.tally().is_starved() &&
         spares_.active().empty() && !puller_.is_pulling() && !context_.is_congested();
}

void Stream::review(Time now, bool tick) {
  review_at_ = Time::max();
  if (tick) long_committed_ = std::exchange(committed_at_tick_, committed_);
  track_head(now);
  stats_.date(now, is_owed());
  lag_balancer_.track(next(), heads_.head(), heads_.retention_used());
  const bool lags = lag_balancer_.lag() >= kMaxLag || heads_.head() >= next() + kWindowEntries;
  stats_.note_lag(now, lags ? lag_entries() : 0);
  if (is_outpaced()) puller_.fall_behind();
  if (bulk_.is_active()) {
    puller_.stand_by();
  } else {
    review_by(puller_.step());
  }
  kept_up_ = keeps_up();
}

// A parent that has trimmed the start of the window can send nothing, and hears as soon as it can
// help again.
void Stream::report_windows(Port port, bool tick) {
  const Tree tree = routes().in[port.value];
  const Index start = heads_.start(tree);
  const bool is_served_again = own_.reported_next(port) < start && start <= next();
  report_window(own_, port, tick || is_served_again);
  // A node that is short of room may open the spares in vain, so it takes only their votes.
  const TreeSet for_spares = std::get<TreeSet>(demand_).all() ? TreeSet().set() : TreeSet();
  // A window that has only moved saves the parent shards, but costs as much as the vote it saves.
  const bool is_urgent = is_served_again || (tick && !bulk_.is_active());
  for (SpareFamily* spare : spares_.active()) {
    spare->trees().set_demand(for_spares, /*is_pulling=*/false, bulk_.is_active() ? 1 : 0);
    report_window(spare->trees(), port, is_urgent, spare->overdue(port));
  }
}

void Stream::report_window(TreeFamily& family, Port port, bool urgent, Index overdue) {
  if (family.owes_window(port, urgent, overdue) && has_room(port))
    family.send_window(port, overdue);
}

// Its links are full, and it has lagged for a while behind more neighbours than may lie.
bool Stream::is_outpaced() const {
  return lag_balancer_.lag() > kOutpacedLag && context_.is_congested() && puller_.trails_by(1);
}

// Returns whether the parents must hear of it.
bool Stream::choose_demand() {
  const bool needs_news = !is_outpaced() || lag_balancer_.lag() < kLagPastTicks;
  // The neighbours may have skipped too, and then none of them has the entry for a pull.
  TreeSet shards = is_after_gap() ? TreeSet().set() : puller_.wanted_shards(had_it_staged_);
  bool is_pulling = puller_.is_pulling() && needs_news;
  if (bulk_.is_active()) {
    shards.reset();
    is_pulling = bulk_.needs_positions() && needs_news;
  }
  own_.set_demand(shards, is_pulling, bulk_.vote_stride());
  const std::tuple demand(shards, is_pulling, bulk_.vote_stride());
  return std::exchange(demand_, demand) != demand;
}

// If not, it tries again at the next step.
bool Stream::has_room(Port port) {
  const bool has_room = context_.links.has_room(port);
  if (!has_room) stir();
  return has_room;
}

// Most news waits for a tick. The first extent does not, nor does this node's trimming. Nor does a
// head that shows this node to lag: the nodes below lag too, and would otherwise learn of it only a
// tick later for each hop.
void Stream::report_range(Port port, bool tick) {
  // A controller that is recovering does not yet know where its own stream ends.
  if (!relay().child(port).is_open() || (is_own() && window_open_)) return;
  auto& [told, changes_since_tick, tells_retention_from] = advertised_[port.value];
  if (tick) changes_since_tick = 0;

  // Only a child that is outpaced chooses among sources. Its window shows that: see
  // choose_demand().
  const ChildProgress& child = relay().child(port);
  if (child.wants_shards() || child.is_pulling() || child.next() >= next_at_tick_ ||
      context_.settings.controllers.size() == 1) {
    tells_retention_from = Time::max();
  } else {
    tells_retention_from = std::min(tells_retention_from,
                                    context_.now + LagBalancer::kAdvertTolerance - kLagPastTicks);
    if (context_.now < tells_retention_from) agenda_.ask_for_tick();
  }

  const bool is_due =
      tick || !told ||
      std::max(told->floor, relay().child(port).cursor()) < context_.store.floor(source());
  if (!is_due && !(heard_of_lag_ && changes_since_tick < kMostHeadChangesPerTick)) return;

  RangeAdvert extent = range_for(port);
  if (told && (is_due ? extent.fields() == told->fields() : extent.head == told->head)) return;
  if (!has_room(port)) return;
  if (!is_due) ++changes_since_tick;
  told = extent;
  context_.links.send(port, extent);
}

RangeAdvert Stream::range_for(Port port) const {
  RangeAdvert extent{source(), context_.store.floor(source()), next() - 1};
  const Index child_next = own_.relay().child(port).next();
  for (const Hole& hole : context_.store.holes(source())) {
    if (hole.from <= child_next && child_next < hole.to) extent.hole_end = hole.to;
  }
  // It has leapt over unsettled entries that it would otherwise have skipped. Its parent's floor
  // must still reach the child, or nodes that are behind together would wait a second at each hop.
  if (!is_own() && extent.hole_end > child_next &&
      child_next > context_.quorum->settled_anywhere(source())) {
    const Index parents_floor = heads_.floor(routes().out[port.value]);
    extent.floor = std::max(extent.floor, std::min(extent.hole_end, parents_floor));
  }
  if (child_next < next_at_tick_) {
    const double used =
        child_next < context_.store.floor(source())
            ? 1
            : std::min(context_.store.retention_used_since(source(), child_next), 2.0);
    if (used >= kNotableRetention || context_.now >= advertised_[port.value].tells_retention_from)
      extent.retention_used = {static_cast<uint32_t>(used * RangeAdvert::kWholeRetention)};
  }
  if (!is_own()) extent = heads_.pass_on(routes().out[port.value], extent, child_next);
  if (controller_.generation() > Generation() && !is_past_fence())
    extent.generation = {controller_.generation().value};
  return extent;
}

// While a revocation is rolled out, nodes that lack the fence still speak of void entries. A gap
// made on their word would pass over the clean controller's entries, which have the same indexes.
bool Stream::speaks_of_void_entries(const RangeAdvert& extent) const {
  if (extent.generation.value >= controller_.generation().value) return false;
  const Index fence = controller_.fence();
  return extent.head > fence || std::max(extent.floor, extent.hole_end) > fence + 1;
}

// The source is the parent in all six trees, so one false claim of its own would be believed
// everywhere. Its neighbour takes only as much of the claim as its own log or other trees bear out.
// The exception is a neighbour that has lost its disk and has not caught up since. Its own log says
// nothing of the stream, and a rack of such nodes would tell each other that the stream is empty.
void Stream::weigh_source_range() {
  const bool trusts_own_log = !context_.store.acceptor_state(source()).forgot;
  if (!source_range_ && !trusts_own_log) return;

  RangeAdvert range = source_range_.value_or(RangeAdvert{source()});
  range.retention_used = {};  // With that it could hold the other controllers back.
  const bool has_source = context_.port_status[source_port()->value].up;
  if (trusts_own_log) {
    // A source that is recovering makes no claim, and may be waiting for this node to pass a gap.
    if (has_source && !source_range_) range.head = context_.quorum->logged_elsewhere(source());
    const Index confirmed = heads_.head_without(source_tree(), context_.settings.confirmations());
    // planted: controllers-range-believed
    range.head = std::min(range.head, std::max(next() - 1, confirmed));
    range.floor = std::min(range.floor, range.head + 1);
    range.hole_end = std::min(range.hole_end, range.head + 1);
  }
  // What a dead source has left may never be decided. If that were the head, one liar's floor could
  // have every node ask to leap there.
  const Index known = has_source ? std::min(long_committed_, committed_) : Index();
  // planted: committed-entries-are-no-head
  range.head = std::max(range.head, known);
  // What rests on the word of others must not confirm them in turn, or it would outlast its origin.
  range.is_second_hand = range.head > std::max(next() - 1, known);
  heads_.hear(source_tree(), range);
}

void Stream::track_head(Time now) {
  if (source_port()) weigh_source_range();
  // Behind a plane that is off, too few trees can name the head. The sentinels then vouch that a
  // floor does not lie past the end. Their news brings no review.
  if (heads_.has_start_after(next())) {
    // After a revocation an unsettled entry may be void, so it counts only if a gap is certain.
    const Quorum& quorum = *context_.quorum;
    const bool counts_unsettled =
        controller_.generation() == Generation() || quorum.trimmed_elsewhere(source()) >= next();
    heads_.set_known_end(counts_unsettled ? quorum.logged_elsewhere(source())
                                          : quorum.settled_anywhere(source()));
    if (heads_.head() <= next()) review_by(now + kHeartbeatInterval);
  }

  const bool is_owed_more = heads_.head() >= next() || heads_.nearest_start_after(next()) > next();
  if (!waiting_since_ && window_open_ && (is_owed_more || !own_.tally().empty())) {
    waiting_since_ = now;
  }
  mind_retention(now);
  if (next() > heads_.head() && !is_after_gap()) review_by(gaps_.note_level(now));
}

void Stream::mind_retention(Time now) {
  // Past a fence, a gap would join the void entries to the clean ones.
  if (!window_open_ || !waiting_since_ || heads_.nearest_start_after(next()) == next() ||
      is_past_fence()) {
    return gaps_.rest();
  }
  const GapPolicy::Outcome outcome = gaps_.step(now, *waiting_since_, is_after_gap());
  review_by(outcome.wake_at);
  if (outcome.has_moved) follow_store();
}

bool Stream::consent_to_skip() {
  stir();
  return gaps_.consent();
}

void Stream::note_pause(Time now, Duration pause) {
  gaps_.note_pause(now, pause);
  bulk_.restart_timers();
  spares_.note_pause();
  stir();
}

}  // namespace toruscast
