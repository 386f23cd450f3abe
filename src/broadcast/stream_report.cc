// What a stream says of itself: its window to its parents, its extent to its children, and its
// status to the operator.
#include <algorithm>

#include "broadcast/stream.h"

namespace toruscast {
namespace {

// A neighbour of a source that is down speaks for its tree after this long, if it kept its disk.
constexpr Duration kSourceGrace = 1s;
// Before it is called behind retention, a stream has waited this long for one entry.
constexpr Duration kPatience = 1s;

}  // namespace

void Stream::report(Time now, bool tick) {
  mind_horizon(now);
  pull_payloads(now);
  diary_.date(now, next(), is_owed());
  news_for_tick_ = false;
  stirred_ = context_.store.congested();  // then decide() has not looked
  for (Port port : context_.ports) {
    if (context_.can_send(port)) {
      report_window(port, tick);
      report_extent(port, tick);
    } else if (context_.port_status[port.value].up) {
      stirred_ = true;
    }
  }
}

// A parent hears of the window before it has used up a quarter, so it is not kept waiting.
void Stream::report_window(Port port, bool tick) {
  Told& told = told_[port.value];
  const Window window{source(), next(), static_cast<uint32_t>(window_open_ ? lane_bytes_ : 0)};
  if (told.window && told.window->lane_bytes == window.lane_bytes) {
    if (!window_open_ || told.window->next == next()) return;
    if (!tick && next() - told.window->next < kWindowEntries / 4 &&
        decided_bytes_ - told.decided_bytes < lane_bytes_ / 4) {
      news_for_tick_ = true;
      return;
    }
  }
  context_.links.send(port, window);
  told.window = window;
  told.decided_bytes = decided_bytes_;
}

// Only a tree that is mended is urgent, so a liar's chatter goes no further than once a tick.
void Stream::report_extent(Port port, bool tick) {
  // A controller that is recovering does not yet know where its own stream ends.
  if (!relay_.child(port).is_open() || (is_own() && window_open_)) return;
  Extent extent{source(), context_.store.floor(source()), next() - 1};
  if (!is_own()) extent = horizon_.pass_on(routes_.out[port.value], extent, next());

  Extent& told = told_[port.value].extent;
  if (extent.hearsay == told.hearsay &&
      (extent.hearsay == Horizon::kUnknown || extent.fields() == told.fields())) {
    return;
  }
  if (!tick && extent.hearsay >= told.hearsay) {
    news_for_tick_ = true;
    return;
  }
  context_.links.send(port, extent);
  told = extent;
}

void Stream::mind_horizon(Time now) {
  wake_at_ = Time::max();
  if (source_port_ && !horizon_.has_heard(routes_.in[source_port_->value]) &&
      !context_.store.pledge(source()).forgot) {
    if (now < started_ + kSourceGrace) {
      wake_at_ = started_ + kSourceGrace;
    } else {
      horizon_.hear(routes_.in[source_port_->value], Extent{source()});
    }
  }

  if (!waiting_since_ && window_open_ && (horizon_.head() >= next() || tally_.bytes() > 0)) {
    waiting_since_ = now;
  }
  mind_retention(now);

  const bool was_caught_up = horizon_.caught_up();
  wake_at_ = std::min(wake_at_, horizon_.update(next(), now));
  if (horizon_.caught_up() && !was_caught_up) caught_up_at_ = context_.store.written();
  if (horizon_.caught_up() && next() > horizon_.head()) may_skip_ = false;
}

void Stream::mind_retention(Time now) {
  behind_retention_ = false;
  const Index foothold = horizon_.next_foothold(next());
  if (!window_open_ || !waiting_since_ || foothold == next()) return;

  const bool stuck = now >= *waiting_since_ + kPatience;
  const bool out_of_reach = horizon_.out_of_reach(next());
  if (!stuck) wake_at_ = std::min(wake_at_, *waiting_since_ + kPatience);
  behind_retention_ = stuck && out_of_reach;
  may_skip_ = may_skip_ || (behind_retention_ && context_.settings.skip_gaps);

  // Consent lasts until it has caught up: the floors may move on, or a liar withhold its vote.
  if (may_skip_ && (stuck || out_of_reach)) {
    context_.store.skip_to(source(), foothold);
    follow_store();
    wake_at_ = now;
  }
}

bool Stream::consent_to_skip() {
  may_skip_ = may_skip_ || behind_retention_;
  stir();
  return behind_retention_;
}

void Stream::doubt(Time now) {
  horizon_.doubt(now);
  stir();
}

SourceStatus Stream::status(Time now) const {
  const bool caught_up = horizon_.caught_up() && context_.store.durable() >= caught_up_at_;
  const Index head = horizon_.head();
  SourceStatus status{
      .source = source(),
      .node = controller_.node,
      .delivered = context_.store.delivered(source()),
      .undecided = tally_.open_tallies(),
      .lag_entries = window_open_ && head >= next() ? head - next() + 1 : 0,
      .state = behind_retention_            ? State::kBehindRetention
               : caught_up || !window_open_ ? State::kReady
                                            : State::kCatchingUp,
      .waiting_for = undecided(now),
      .alarm = alarm_,
  };
  diary_.fill_in(status, now);
  return status;
}

// More trees speak of the next entry than the fault budget, so it is no liar's invention.
bool Stream::is_owed() const {
  if (!window_open_ || !waiting_since_) return false;
  const size_t spoken = std::ranges::count_if(
      context_.ports, [this](Port port) { return tally_.find(routes_.in[port.value], next()); });
  return spoken > context_.settings.fault_budget || horizon_.head() >= next();
}

std::optional<Undecided> Stream::undecided(Time now) const {
  if (!window_open_) return std::nullopt;
  const size_t trees = context_.ports.size();
  Undecided waiting{
      .index = next(),
      .first_seq = previous_ ? previous_->header().next_seq() : Seq{next() == Index{1} ? 1u : 0u},
      .age = now - waiting_since_.value_or(now),
      .votes = std::vector<std::optional<Digest>>(trees),
      .parents = std::vector<Port>(trees)};
  for (Port port : context_.ports) {
    const Tree tree = routes_.in[port.value];
    waiting.parents[tree.value] = port;
    if (const auto* vote = tally_.find(tree, next())) waiting.votes[tree.value] = vote->digest;
  }

  size_t spoken = 0;
  size_t agreeing = 0;
  for (const auto& vote : waiting.votes) {
    if (!vote) continue;
    ++spoken;
    agreeing = std::max<size_t>(agreeing, std::ranges::count(waiting.votes, vote));
  }
  if (spoken == 0 && horizon_.head() < next()) return std::nullopt;

  const size_t majority = context_.settings.shape.majority();
  waiting.credible = spoken > context_.settings.fault_budget || horizon_.head() >= next();
  if (agreeing < majority) {
    waiting.reason = fmt::format("{} of {} trees have spoken and {} agree; it takes {}", spoken,
                                 trees, agreeing, majority);
  } else if (!objection_.empty()) {
    waiting.reason = fmt::format("{} trees agree, but {}", agreeing, objection_);
  } else if (context_.store.congested()) {
    waiting.reason = "this node's disk is behind";
  } else {
    waiting.reason = fmt::format("{} trees agree, but too few carry the true bytes", agreeing);
  }
  return waiting;
}

}  // namespace toruscast
