// What a stream tells its neighbours, its window to its parents and its extent to its children, and
// what it makes of their extents: whether it has caught up, or fallen behind retention.
#include <algorithm>
#include <ranges>

#include "broadcast/claims.h"
#include "broadcast/stream.h"

namespace toruscast {
namespace {

// A neighbour of a source that is down speaks for its tree after this long, if it kept its disk.
constexpr Duration kSourceGrace = 1s;
// Trees that lack an entry may yet get it, so a stream waits this long before it does without them.
constexpr Duration kPatience = 1s;
// After this long without a majority, it takes the trees that do not vote for faults that last.
// The wait may follow one of kPatience, and the node must still be ready within 5 s.
constexpr Duration kLongPatience = 3500ms;
// A pause does not count towards that wait, and leaves at least this much of it, since the votes
// may be waiting in the sockets.
constexpr Duration kReadingTime = 300ms;
// A node that keeps up draws level with the heads that it hears of sooner than this.
constexpr Duration kOutpacedLag = 150ms;
// A node that is two ticks behind need not hear of each entry as its neighbours decide it.
constexpr Duration kLagPastTicks = 400ms;
// How often between two ticks a child may be told only that a spare's hearsay has changed.
constexpr int kMostSpareChangesPerTick = 8;
// How often it may be told a head that this node is far from reaching. News comes once a tick.
constexpr int kMostHeadChangesPerTick = 2;

int all_hearsay(const RangeAdvert& extent) {
  return extent.hearsay + std::max<int>(extent.hearsay, int(extent.firm_hearsay.value));
}

// A head that nobody vouches for is news for nodes that are just starting, and must beat their
// start.
std::pair<uint8_t, Index> urgent_part(const HeadClaim& claim) {
  return {claim.hearsay, claim.hearsay < HeadTracker::kUnknown ? Index() : claim.head};
}

}  // namespace

// Most steps follow a copy, and then there is nothing to tell unless an entry has been decided.
void Stream::report(Time now, bool tick) {
  const bool woke = now >= std::exchange(agenda_.wake_at, Time::max());
  agenda_.blocked = false;
  if (tick) long_committed_ = std::exchange(committed_at_tick_, committed_);
  track_head(now);
  stats_.date(now, next(), is_owed());
  stats_.note_lag(now, heads_.caught_up() ? 0 : lag_entries());
  lag_balancer_.track(next(), heads_.head());
  const std::pair extent_basis(context_.store.floor(source()), heads_.hearsay_version());
  const bool extent_has_moved = std::exchange(floor_and_hearsay_, extent_basis) != extent_basis;
  if (is_outpaced()) puller_.fall_behind();
  wake_by(puller_.step());
  const bool demand_has_changed = choose_demand();
  if (window_open_) wake_by(spares_.open_lanes(yields_ || puller_.awaits_bytes(), now));
  const bool in_full = std::exchange(agenda_.stirred, false) || tick || woke || extent_has_moved;
  const bool windows_have_moved = std::exchange(windows_seen_at_, next()) != next() ||
                                  demand_has_changed || !spares_.active().empty();
  agenda_.counted = yields_ || context_.store.congested(source());  // then decide() has not looked
  agenda_.news_for_tick = !in_full || committed_ >= next();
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
  heard_of_lag_ = false;
  if (tick) next_at_tick_ = next();
}

// A parent that has trimmed the start of the window can send nothing, and hears as soon as it can
// help again.
void Stream::report_windows(Port port, bool tick) {
  const Tree tree = routes().in[port.value];
  const Index start = heads_.start(tree);
  const bool urgent = tick || (own_.reported_next(port) < start && start <= next());
  if (has_room(port)) agenda_.news_for_tick |= !own_.report_window(port, urgent);
  // A node that is short of room may open the spares in vain, so it takes only their votes.
  const TreeSet for_spares = demand_.first.all() ? demand_.first : TreeSet();
  for (SpareFamily* spare : spares_.active()) {
    spare->trees().set_demand(for_spares, /*is_pulling=*/false);
    if (has_room(port)) agenda_.news_for_tick |= !spare->report_window(port, urgent);
  }
}

// Its links are full, and it has lagged for a while behind more neighbours than may lie.
bool Stream::is_outpaced() const {
  return lag_balancer_.lag() > kOutpacedLag && context_.is_congested() && puller_.trails_by(1);
}

// Returns whether the parents must hear of it.
bool Stream::choose_demand() {
  const bool needs_news = !is_outpaced() || lag_balancer_.lag() < kLagPastTicks;
  // The neighbours may have skipped too, and then none of them has the entry for a pull.
  const std::pair demand(is_after_gap() ? TreeSet().set() : puller_.wanted_shards(had_it_staged_),
                         puller_.is_pulling() && needs_news);
  own_.set_demand(demand.first, demand.second);
  return std::exchange(demand_, demand) != demand;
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
// and that of the spares a few times. Nor does a head that shows this node to lag: the nodes below
// lag too, and would otherwise learn of it only a tick later for each hop.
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
  if (!tick && !outran_child && !has_news && !heard_of_lag_) return;

  RangeAdvert extent = range_for(port);
  const int change = all_hearsay(extent) - all_hearsay(told);
  if (tick || outran_child || (change != 0 && change * since_tick.change >= 0)) {
    if (change == 0 && extent.spares == told.spares &&
        (extent.hearsay == HeadTracker::kUnknown || extent.fields() == told.fields())) {
      return;
    }
    if (!tick && since_tick.change == 0) since_tick.change = change;
    told = extent;
  } else if (heard_of_lag_ && change == 0 && extent.hearsay < HeadTracker::kUnknown &&
             since_tick.other_changes < kMostHeadChangesPerTick &&
             (extent.head != told.head || extent.spares != told.spares)) {
    ++since_tick.other_changes;
    told = extent;
  } else if (since_tick.other_changes < kMostSpareChangesPerTick &&
             !std::ranges::equal(extent.spares, told.spares, {}, urgent_part, urgent_part)) {
    ++since_tick.other_changes;
    told.source = source();
    told.spares = extent.spares;
    told.generation = extent.generation;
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
  if (controller_.generation() > Generation() && !is_past_fence())
    extent.generation = {controller_.generation().value};
  return extent;
}

// While a revocation is rolled out, nodes that lack the fence still speak of void entries. A gap
// made on their word would pass over the clean controller's entries, which have the same indexes.
bool Stream::speaks_of_void_entries(const RangeAdvert& extent) const {
  if (extent.generation.value >= controller_.generation().value) return false;
  const Index fence = controller_.fence();
  return extent.head > fence || std::max(extent.floor, extent.hole_end) > fence + 1 ||
         std::ranges::any_of(extent.spares, [=](const HeadClaim& c) { return c.head > fence; });
}

// It leaves out what a revocation has made void.
Index Stream::last_staged() const {
  for (const StagedEntry& staged : context_.store.staged(source()) | std::views::reverse) {
    if (!controller_.is_void(*staged.entry)) return staged.entry->index();
  }
  return {};
}

// An entry is acknowledged once a majority of the source's neighbours have said that it is
// committed. A neighbour that may have said so of an entry that it has not decided must not help to
// make any node ready without it. It has forgotten what it said before it started. What it knows
// now, it names as its head, which takes effect within a second. Without the source it does not
// leave it that long. On an old disk it does not even find the entry.
bool Stream::may_lack_acknowledged() {
  if (is_disk_in_doubt_) return true;
  if (unsure_up_to_ >= next()) unsure_up_to_ = std::min(unsure_up_to_, last_staged());
  if (unsure_up_to_ >= next()) return true;
  return std::min(long_committed_, committed_) >= next() &&
         !context_.port_status[source_port()->value].up;
}

// The source is the parent in all six trees, so one false claim of its own would be believed
// everywhere. Its neighbour takes only as much of the claim as its own log or other trees bear out.
// The exception is a neighbour that has lost its disk and has not caught up since. Its own log says
// nothing of the stream, and a rack of such nodes would tell each other that the stream is empty.
void Stream::weigh_source_range(Time now) {
  const bool trusts_own_log = !context_.store.acceptor_state(source()).forgot;
  if (!source_range_ && !trusts_own_log) return;
  if (!source_range_ && now < started_ + kSourceGrace) return wake_by(started_ + kSourceGrace);

  RangeAdvert range = source_range_.value_or(RangeAdvert{source()});
  if (trusts_own_log) {
    const Index confirmed = heads_.head_without(source_tree(), context_.settings.confirmations());
    // planted: controllers-range-believed
    range.head = std::min(range.head, std::max(next() - 1, confirmed));
    range.floor = std::min(range.floor, range.head + 1);
    range.hole_end = std::min(range.hole_end, range.head + 1);
  }
  // Its own tree still has what it has staged and knows to be committed, whatever the source has
  // trimmed. A skip would throw away what may be the last copies of acknowledged messages. A leap
  // keeps them, so the floor counts only as the end of a hole.
  if (range.floor > next() && std::min(committed_, last_staged()) >= next()) {
    range.hole_end = std::max(range.hole_end, range.floor);
    range.floor = next();
  }
  const Index known = std::min(long_committed_, committed_);
  // planted: committed-entries-are-no-head
  range.head = std::max(range.head, known);
  // What rests on the word of others must not confirm them in turn, or it would outlast its origin.
  range.hearsay = range.head > std::max(next() - 1, known);
  if (may_lack_acknowledged()) range.hearsay = HeadTracker::kLate;
  range.firm_hearsay = {is_source_silent_ ? HeadTracker::kUnknown : uint8_t{0}};
  heads_.hear(source_tree(), range);
}

void Stream::track_head(Time now) {
  if (source_port()) weigh_source_range(now);

  if (!waiting_since_ && window_open_ && (heads_.head() >= next() || !own_.tally().empty())) {
    waiting_since_ = now;
  }
  mind_retention(now);

  const bool was_caught_up = heads_.caught_up();
  wake_by(heads_.update(next(), now));
  if (dialled_by_ == Time::max() && (heads_.in_touch() || next() > next_at_start_))
    dialled_by_ = now + context_.settings.dial_wait;
  if (awaits_dials()) {
    logged_when_dialled_ = logged_elsewhere();
    wake_by(dialled_by_);
  }
  if (heads_.caught_up() && !was_caught_up) caught_up_at_ = context_.store.written();
  has_caught_up_ = (has_caught_up_ || is_caught_up()) && !behind_retention_;
  if (heads_.caught_up() && next() > heads_.head()) may_skip_ = false;
}

// There are two ways past entries that some trees no longer keep. A skip gives them up, so it takes
// consent, and the word of so many trees that the others are no majority. A leap leaves a hole for
// the backfill, and so gives up nothing by itself.
void Stream::mind_retention(Time now) {
  behind_retention_ = false;
  const Index nearest = heads_.nearest_start_after(next());
  if (!window_open_ || !waiting_since_ || nearest == next()) return;
  if (is_past_fence()) return;  // a gap would join the void entries to the clean ones

  if (!undecided_since_) undecided_since_ = now;
  const auto has_waited = [&](Time since, Duration patience) {
    if (now < since + patience) wake_by(since + patience);
    return now >= since + patience;
  };
  const bool stuck = has_waited(*waiting_since_, kPatience) || is_left_behind();
  // Within the budget, only an honest tree that lacks the entry keeps a majority from voting. The
  // nearest start is then no further than that tree's.
  const bool is_cornered = has_waited(*undecided_since_, kLongPatience) && heads_.in_touch() &&
                           !own_.tally().majority_for(next());
  const Index on_offer = heads_.first_on_offer();
  const Index leap_target = std::max(nearest, on_offer);
  const Index high_water_mark = context_.store.high_water_mark(source());
  behind_retention_ =
      (stuck && on_offer > high_water_mark) || (is_cornered && nearest > high_water_mark);
  // Consent lasts until it has caught up, since the floors may move on. A controller needs none for
  // its own stream, which nobody else could continue.
  may_skip_ = may_skip_ || (behind_retention_ && (context_.settings.skip_gaps || is_own()));

  if (const Index to = heads_.first_within_reach(); may_skip_ && to > high_water_mark) {
    // Committed entries that it has staged may be the last copies, whatever the trees say. If its
    // chain reaches the end of the gap, it can fill the hole of a leap by itself.
    const bool has_it_staged = committed_ >= next() && context_.store.find_staged(source(), to - 1);
    if (has_it_staged && !has_room_for_leap()) return;
    if (!is_after_gap()) leap_wait_began_ = now;
    has_it_staged ? context_.store.leap_to(source(), to) : context_.store.skip_to(source(), to);
    return resume_after_gap(now);
  }
  // A node may leap over entries that it had delivered before damage took them. With consent it may
  // also leap to where one more tree can take part, because a dead parent and two that have trimmed
  // further would stop it for good. Only a first skip puts that off, or it might never leap.
  const bool may_leap =
      leap_target <= high_water_mark || (may_skip_ && (is_cornered || is_short_leap(leap_target)));
  if (may_leap && (stuck || has_waited(std::max(*undecided_since_, leap_wait_began_), kPatience)) &&
      has_room_for_leap()) {
    context_.store.leap_to(source(), leap_target);
    leap_wait_began_ = now;
    resume_after_gap(now);
  }
}

// The floor may be a liar's, and the neighbours go on trimming during a long backfill. Leaps in a
// row count as one, or a liar could lead the node on step by step.
bool Stream::is_short_leap(Index to) const {
  const std::vector<Hole>& holes = context_.store.holes(source());
  const Index from = !holes.empty() && holes.back().to == next() ? holes.back().from : next();
  return to - from <= std::max<uint64_t>(kWindowEntries, (heads_.head() - from) / 4);
}

// The staged entries that a leap passes stay in memory until its hole is filled. Those of several
// leaps may come to no more than one chain can. But a node that has decided nothing since a gap may
// have staged a second chain after it, and may have no other way on.
bool Stream::has_room_for_leap() const {
  const auto& earlier = context_.store.leapt_over(source());
  const auto& chain = context_.store.staged(source());
  if (earlier.empty() || chain.empty()) return true;
  size_t bytes = 0;
  for (const auto& [index, entry] : earlier) bytes += entry->bytes().size();
  for (const StagedEntry& staged : chain) bytes += staged.entry->bytes().size();
  return bytes <= (is_after_gap() ? 2 : 1) * kMaxProposedBytes;
}

// So many neighbours have gone past the next entry, and no longer keep it, that the others are no
// majority. Waiting cannot change that.
bool Stream::is_left_behind() const {
  const size_t gone = std::ranges::count_if(context_.ports, [this](Port port) {
    return own_.relay().child(port).next() > next() &&
           heads_.floor(routes().in[port.value]) > next();
  });
  return context_.ports.size() - gone < context_.settings.shape.majority();
}

// The heads that the parents have named may be a tick old, and the gap may end right at them. If
// reaching them counted as catching up, the consent to skip would end while the floors still move.
void Stream::resume_after_gap(Time now) {
  follow_store();
  heads_.doubt(now);
  wake_by(now);
}

bool Stream::consent_to_skip() {
  may_skip_ = may_skip_ || behind_retention_;
  stir();
  return behind_retention_;
}

void Stream::doubt(Time now, Duration pause) {
  if (undecided_since_) {
    undecided_since_ =
        std::clamp(*undecided_since_ + pause, now + kReadingTime - kLongPatience, now);
  }
  heads_.doubt(now);
  stir();
}

}  // namespace toruscast
