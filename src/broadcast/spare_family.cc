#include "broadcast/spare_family.h"

#include <algorithm>

namespace toruscast {
namespace {

// Long enough for a request to go up a path and a copy to come down, while late copies still
// arrive by the source's own trees.
constexpr Duration kTrial = 50ms;
// An entry earns one credit or costs two. What is needed is of use to every entry, and what only
// wins a race now and then runs out.
constexpr int kMostCredit = 16;
constexpr int kCostOfAMiss = 2;
// The child has already waited. This only gives the timer something to double.
constexpr Duration kShortestTimeoutForChild = 500us;

}  // namespace

void SpareFamily::Lease::begin_trial(Time now) {
  held_ = true;
  trial_ends_ = now + kTrial;
}

void SpareFamily::Lease::note_entry(bool was_of_use, Time now) {
  credit_ = std::clamp(credit_ + (was_of_use ? 1 : -kCostOfAMiss), 0, kMostCredit);
  held_ = credit_ > 0 || now < trial_ends_;
}

SpareFamily::SpareFamily(Context& context, Source source, Family family, NodeId root)
    : context_(context),
      trees_(context, source, family, root, context.settings.narrowest_lane_bytes()),
      lanes_(context.ports.size()) {}

bool SpareFamily::is_idle() const {
  return std::ranges::none_of(context_.ports, [this](Port port) {
    const ChildProgress& child = trees_.relay().child(port);
    return child.is_open() || child.owes_retraction() || trees_.is_open(port) ||
           trees_.is_reported_open(port);
  });
}

SpareFamily::Below SpareFamily::below(Port parent) const {
  Below below;
  for (Port port : context_.ports) {
    const ChildProgress& child = trees_.relay().child(port);
    if (child.is_open() && trees_.routes().out[port.value] == trees_.routes().in[parent.value]) {
      below = {std::max(below.asked, asked_[port.value]), std::max(below.cursor, child.cursor())};
    }
  }
  return below;
}

void SpareFamily::receive(Port port, const Window& window) {
  trees_.relay().child(port).move_window(window);
  asked_[port.value] = trees_.relay().child(port).is_open() ? window.overdue : Index();
}

void SpareFamily::link_down(Port port) {
  trees_.link_down(port);
  asked_[port.value] = {};
}

void SpareFamily::open(Port port, Index overdue) {
  if (!listens_to(port)) return;
  trees_.set_open(port, true);
  lanes_[port.value].overdue = std::max(lanes_[port.value].overdue, overdue);
}

void SpareFamily::close(Port port) {
  trees_.set_open(port, false);
  lanes_[port.value].for_children = {};
  lanes_[port.value].overdue = {};
}

void SpareFamily::open_all(Index overdue, Time now) {
  for_itself_.begin_trial(now);
  for (Port port : context_.ports) open(port, overdue);
}

void SpareFamily::close_all() {
  for_itself_ = {};
  for (Port port : context_.ports) {
    close(port);
    lanes_[port.value].timer.rearm();
  }
  trees_.set_lane_bytes(context_.settings.narrowest_lane_bytes());
}

void SpareFamily::decided(const Entry& entry, bool won, size_t wide_bytes, Time now) {
  // planted: spares-close-although-they-help
  for_itself_.note_entry(won, now);
  bool was_of_use = won;
  bool any_open = false;
  for (Port port : context_.ports) {
    Lane& lane = lanes_[port.value];
    const bool was_passed_on = trees_.tally().find(trees_.routes().in[port.value], entry.index()) &&
                               below(port).cursor > entry.index();
    lane.for_children.note_entry(was_passed_on, now);
    lane.timer.advance(entry.index() + 1, was_passed_on, now);
    // planted: spares-never-close
    if (!for_itself_.is_held() && !lane.for_children.is_held()) close(port);
    was_of_use = was_of_use || was_passed_on;
    any_open = any_open || trees_.is_open(port);
  }
  trees_.decided(entry);
  if (was_of_use) trees_.set_lane_bytes(wide_bytes);
  if (!any_open) close_all();
}

void SpareFamily::pass_gap(Index next, Time now) {
  trees_.pass_gap(next);
  for (Lane& lane : lanes_) lane.timer.advance(next, /*was_needed=*/false, now);
}

Time SpareFamily::serve_children(Time now) {
  Time wake = Time::max();
  for (Port port : context_.ports) {
    Lane& lane = lanes_[port.value];
    const Index asked = below(port).asked;
    if (asked < trees_.tally().next() || !listens_to(port)) {
      lane.timer.stop();
      continue;
    }
    // The nodes above may have closed their lanes, if they have the entry that they last heard of.
    if (asked > lane.overdue) lane.timer.rearm();
    lane.timer.watch(asked, kShortestTimeoutForChild, now);
    // The next turn may be half a round trip away, and a request would lose that at each hop.
    if (lane.timer.fire(now, /*early=*/context_.round_trips.round_trip() / 2)) {
      lane.for_children.begin_trial(now);
      // planted: requests-for-spares-are-not-passed-up
      // planted: a-request-opens-every-lane
      open(port, asked);
    }
    wake = std::min(wake, lane.timer.deadline());
  }
  return wake;
}

}  // namespace toruscast
