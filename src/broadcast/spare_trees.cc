#include "broadcast/spare_trees.h"

#include <algorithm>

namespace toruscast {
namespace {

// A block that has grown slow by degrees, or during an overload, has been learned as the usual
// wait. So however patient the timers are, a long wait tries the spares now and then.
constexpr Duration kLongWait = 100ms;
constexpr Duration kProbeInterval = 4s;
// The votes of two trees are seldom further apart than this, unless they always are.
constexpr int kRoundTripsForVotes = 4;
constexpr Duration kShortestWaitForVotes = 40ms;
// For the operator, a node is on spares for this long after one has decided an entry.
constexpr Duration kOnSparesFor = 1s;

}  // namespace

SpareTrees::SpareTrees(Context& context, const Controller& controller, const TreeFamily& own)
    : context_(context), source_(controller.source), own_(own) {
  const std::vector<NodeId> roots = family_roots(context.settings.shape, controller.node);
  for (Family family = kOwnFamily + 1; family.value < roots.size(); ++family) {
    families_.emplace_back(context, source_, family, roots[family.value]);
  }
}

// No healthy neighbour names a family that does not exist.
SpareFamily* SpareTrees::find(Port port, Family family) {
  for (SpareFamily& spare : families_) {
    // planted: unknown-family-taken-for-a-spare
    if (spare.trees().id() == family) return &spare;
  }
  ++context_.port_status[port.value].bad_frames;
  return nullptr;
}

void SpareTrees::activate(SpareFamily& spare) {
  if (std::ranges::count(active_, &spare) > 0) return;
  spare.pass_gap(own_.tally().next(), context_.now);
  active_.push_back(&spare);
}

bool SpareTrees::receive(Port port, const Copy& copy) {
  ++context_.port_status[port.value].spare_copies;
  SpareFamily* spare = find(port, copy.family);
  return spare && spare->trees().receive(port, copy);
}

void SpareTrees::receive(Port port, const Retract& retract) {
  if (SpareFamily* spare = find(port, retract.family)) {
    spare->trees().retract(port, retract.from);
    if (!spare->is_idle()) activate(*spare);
  }
}

void SpareTrees::receive(Port port, const Window& window) {
  if (SpareFamily* spare = find(port, window.family)) {
    activate(*spare);
    spare->receive(port, window);
  }
}

void SpareTrees::link_down(Port port) {
  for (SpareFamily& spare : families_) {
    spare.link_down(port);
    if (!spare.is_idle()) activate(spare);
  }
}

void SpareTrees::decided(const Entry& entry, Family by, Time now) {
  if (by != kOwnFamily) lately_until_ = now + kOnSparesFor;
  if (opened_for_ && (by != kOwnFamily || opened_for_->entry.index <= entry.index())) {
    // A liar can make any wait long with a copy that it has invented, so only a true one counts.
    if (by == kOwnFamily && opened_for_->entry == entry.id()) {
      const Duration wait = std::min(now - opened_for_->since, OverdueTimer::kLongestTimeout / 2);
      context_.spare_backoff.note_vain_opening(wait, now);
    }
    opened_for_.reset();
  }
  for (OverdueTimer& timer : timers_) timer.advance(entry.index() + 1, by != kOwnFamily, now);
  std::erase_if(active_, [](const SpareFamily* spare) { return spare->is_idle(); });
  for (SpareFamily* spare : active_) {
    spare->decided(entry, spare->trees().id() == by, own_.tally().lane_bytes(), now);
  }
}

void SpareTrees::pass_gap(Index next, Time now) {
  for (OverdueTimer& timer : timers_) timer.advance(next, /*was_needed=*/false, now);
  for (SpareFamily* spare : active_) spare->pass_gap(next, now);
}

void SpareTrees::close_all() {
  for (OverdueTimer& timer : timers_) timer.rearm();
  for (SpareFamily* spare : active_) spare->close_all();
}

// One copy must be enough to start a timer: at the edge of a stalled slab, a node may have no more.
void SpareTrees::start_timer(Port port, Duration usual, Duration shortest, Time now) {
  const Tree tree = own_.routes().in[port.value];
  const std::optional<Index> newest = own_.tally().newest(tree);
  if (!newest) return;
  timers_[port.value].watch(*newest, usual, shortest, now);
  if (const Tally::Vote* vote = own_.tally().find(tree, *newest))
    timed_digests_[port.value] = vote->digest;
}

// Where the node or the torus is late, the spares are late too, and only add to the load. So the
// bulk path's timeouts stay below the `usual` one only while they do not fire in vain. Liars cannot
// raise the usual one, so it bounds what a slow source can do to the others.
void SpareTrees::open_if_overdue(Port port, Duration usual, Time now) {
  OverdueTimer& timer = timers_[port.value];
  const SpareBackoff& backoff = context_.spare_backoff;
  const Time since = timer.watched_since();
  if (now >= next_probe_ && backoff.allows_probe(now)) timer.hasten(std::max(kLongWait, usual));
  if (now < timer.deadline()) return;
  if (own_.vote_stride() == 1) timer.prolong(std::min(usual, backoff.timeout(now)));
  const std::optional<Index> overdue = timer.fire(now);
  if (!overdue) return;
  if (!opened_for_ || *overdue < opened_for_->entry.index)
    opened_for_ = {{*overdue, timed_digests_[port.value]}, since};
  next_probe_ = now + kProbeInterval;
  for (SpareFamily& spare : families_) {
    activate(spare);
    spare.open_all(*overdue, now);
  }
}

Time SpareTrees::open_lanes(bool is_held_up, bool awaits_bytes, Time now) {
  const Tally& tally = own_.tally();
  // Each timer would learn of an overload by firing, so all of them also follow the round trips.
  const Duration timeout = context_.round_trips.spare_timeout();
  // On the bulk path the spares bring only votes, so it costs little to open them in vain. A node
  // that keeps up there goes by its own usual wait, and not by the time to cross the torus.
  const Duration shortest =
      own_.vote_stride() == 1
          ? std::max(kShortestWaitForVotes, kRoundTripsForVotes * context_.round_trips.round_trip())
          : timeout;
  Time wake = Time::max();
  for (Port port : context_.ports) {
    OverdueTimer& timer = timers_[port.value];
    if (is_held_up) {
      timer.stop();
    } else if (awaits_bytes) {
      // A slow parent brings its votes in bursts, and each ends in a short wait for bytes. If that
      // reset the timer of a later entry, this node would follow the slow one for good.
      if (timer.watched() && (context_.is_congested() || tally.majority_for(*timer.watched())))
        timer.stop();
    } else if (!timer.watched()) {
      start_timer(port, timeout, shortest, now);
    }
    if (timer.watched()) open_if_overdue(port, timeout, now);
    wake = std::min(wake, timer.deadline());
  }
  for (SpareFamily* spare : active_) wake = std::min(wake, spare->serve_children(now));
  return wake;
}

size_t SpareTrees::tally_bytes() const {
  size_t total = 0;
  for (const SpareFamily* spare : active_) total += spare->trees().tally().bytes();
  return total;
}

}  // namespace toruscast
