#include "broadcast/spare_family.h"

#include <algorithm>

namespace toruscast {
namespace {

// Long enough for a request to go up a path and a copy to come down, while late copies still
// arrive by the source's own trees.
constexpr Duration kTrial = 50ms;
constexpr Duration kHold = 1s;
// The child has already waited. This only gives the timer something to double.
constexpr Duration kShortestTimeoutForChild = 500us;

}  // namespace

SpareFamily::SpareFamily(Context& context, Source source, Family family, NodeId root)
    : context_(context),
      trees_(context, source, family, root, context.settings.narrowest_lane_bytes()),
      lanes_(context.ports.size(), Lane{OverdueTimer(kShortestTimeoutForChild)}) {}

Index SpareFamily::asked_for() const { return std::ranges::max(asked_); }

std::optional<Index> SpareFamily::asked_below(Port port) const {
  std::optional<Index> asked;
  for (Port child : context_.ports) {
    if (trees_.routes().out[child.value] == trees_.routes().in[port.value] &&
        trees_.relay().child(child).is_open()) {
      asked = std::max(asked.value_or(Index()), asked_[child.value]);
    }
  }
  return asked;
}

void SpareFamily::receive(Port port, const Window& window) {
  trees_.relay().child(port).move_window(window);
  asked_[port.value] = trees_.relay().child(port).is_open() ? window.overdue : Index();
  in_use_ = true;
}

void SpareFamily::link_down(Port port) {
  trees_.link_down(port);
  asked_[port.value] = {};
}

void SpareFamily::open(Port port, Index overdue) {
  if (!listens_to(port)) return;
  trees_.set_open(port, true);
  lanes_[port.value].overdue = std::max(lanes_[port.value].overdue, overdue);
  in_use_ = true;
}

void SpareFamily::close(Port port) {
  trees_.set_open(port, false);
  lanes_[port.value].relayed_until = {};
  lanes_[port.value].overdue = {};
}

void SpareFamily::open_all(Index overdue, Time now) {
  wanted_until_ = std::max(wanted_until_, now + kTrial);
  for (Port port : context_.ports) open(port, overdue);
}

void SpareFamily::close_all() {
  wanted_until_ = helped_until_ = {};
  for (Port port : context_.ports) {
    close(port);
    lanes_[port.value].timer.rearm();
  }
  trees_.set_lane_bytes(context_.settings.narrowest_lane_bytes());
}

void SpareFamily::decided(const Entry& entry, bool won, size_t wide_bytes, Time now) {
  trees_.decided(entry);
  if (!in_use_) return;
  if (won) wanted_until_ = won_until_ = helped_until_ = now + kHold;
  const TreeSet relayed = trees_.relay().take_trees_passed_on();
  for (Port port : context_.ports) {
    Lane& lane = lanes_[port.value];
    lane.timer.advance(entry.index() + 1, now);
    if (relayed[trees_.routes().in[port.value].value]) {
      lane.relayed_until = helped_until_ = now + kHold;
    }
    if (now >= wanted_until_ && (now >= lane.relayed_until || !asked_below(port))) close(port);
  }
  trees_.set_lane_bytes(now < helped_until_ ? wide_bytes
                                            : context_.settings.narrowest_lane_bytes());
}

void SpareFamily::pass_gap(Index next, Time now) {
  trees_.pass_gap(next);
  for (Lane& lane : lanes_) lane.timer.advance(next, now);
}

Time SpareFamily::serve_children(Time now) {
  Time wake = Time::max();
  in_use_ = false;
  for (Port port : context_.ports) {
    Lane& lane = lanes_[port.value];
    const std::optional<Index> asked = asked_below(port);
    if (asked >= trees_.tally().next() && listens_to(port)) {
      // The nodes above may have closed their lanes, if they have the entry that they last heard
      // of.
      if (asked > lane.overdue) lane.timer.rearm();
      lane.timer.watch(*asked, now);
      if (lane.timer.fire(now)) {
        lane.relayed_until = std::max(lane.relayed_until, now + kTrial);
        open(port, *asked);
      }
      wake = std::min(wake, lane.timer.deadline());
    } else {
      lane.timer.stop();
    }
    in_use_ = in_use_ || trees_.relay().child(port).is_open() || trees_.is_open(port) ||
              trees_.is_reported_open(port);
  }
  return wake;
}

}  // namespace toruscast
