#include "broadcast/spare_trees.h"

#include <algorithm>

namespace toruscast {
namespace {

constexpr Duration kShortestTimeout = 10ms;
// A node that has no copy at all learns of an entry only from a child. Relaying for that child
// nearly always brings it the entry, so it waits longer before it opens everything.
constexpr Duration kShortestTimeoutWithoutCopy = 200ms;

}  // namespace

SpareTrees::SpareTrees(Context& context, const Controller& controller, const TreeFamily& own)
    : context_(context),
      source_(controller.source),
      own_(own),
      timers_(context.ports.size(), OverdueTimer(kShortestTimeout)) {
  timers_.emplace_back(kShortestTimeoutWithoutCopy);
  const std::vector<NodeId> roots = family_roots(context.settings.shape, controller.node);
  for (Family family = kOwnFamily + 1; family.value < roots.size(); ++family) {
    families_.emplace_back(context, source_, family, roots[family.value]);
  }
}

SpareFamily* SpareTrees::find(Family family) {
  for (SpareFamily& spare : families_) {
    if (spare.trees().id() == family) return &spare;
  }
  return nullptr;
}

void SpareTrees::decided(const Entry& entry, Family by, Time now) {
  for (OverdueTimer& timer : timers_) timer.advance(entry.index() + 1, now);
  for (SpareFamily& spare : families_) {
    spare.decided(entry, spare.trees().id() == by, own_.tally().lane_bytes(), now);
  }
}

void SpareTrees::pass_gap(Index next, Time now) {
  for (OverdueTimer& timer : timers_) timer.advance(next, now);
  for (SpareFamily& spare : families_) spare.pass_gap(next, now);
}

void SpareTrees::close_all() {
  for (OverdueTimer& timer : timers_) timer.rearm();
  for (SpareFamily& spare : families_) spare.close_all();
}

// One copy must be enough to start a timer: at the edge of a stalled slab, a node may have no more.
Time SpareTrees::open_lanes(Time now) {
  const Tally& tally = own_.tally();
  for (Port port : context_.ports) {
    if (const auto newest = tally.newest(own_.routes().in[port.value])) {
      timers_[port.value].watch(*newest, now);
    }
  }
  for (const SpareFamily& spare : families_) {
    if (spare.is_in_use() && spare.asked_for() >= tally.next()) {
      timers_.back().watch(tally.next(), now);
    }
  }

  Time wake = Time::max();
  const bool waits_for_disk = context_.store.congested(source_);
  for (OverdueTimer& timer : timers_) {
    if (waits_for_disk) timer.stop();
    if (const auto overdue = timer.fire(now)) {
      for (SpareFamily& spare : families_) spare.open_all(*overdue, now);
    }
    wake = std::min(wake, timer.deadline());
  }
  for (SpareFamily& spare : families_) {
    if (spare.is_in_use()) wake = std::min(wake, spare.serve_children(now));
  }
  return wake;
}

bool SpareTrees::send_round() {
  bool sent = false;
  for (SpareFamily& spare : families_) {
    if (spare.is_in_use()) sent |= spare.trees().send_round();
  }
  return sent;
}

bool SpareTrees::is_blocked() const {
  return std::ranges::any_of(families_, [](const SpareFamily& spare) {
    return spare.is_in_use() && spare.trees().relay().is_blocked();
  });
}

bool SpareTrees::have_decided_lately(Time now) const {
  return std::ranges::any_of(
      families_, [now](const SpareFamily& spare) { return spare.has_decided_lately(now); });
}

size_t SpareTrees::tally_bytes() const {
  size_t total = 0;
  for (const SpareFamily& spare : families_) total += spare.trees().tally().bytes();
  return total;
}

}  // namespace toruscast
