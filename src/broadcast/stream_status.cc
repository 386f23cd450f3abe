// What a stream tells the operator. Nothing here steers the protocol.
#include <algorithm>

#include "broadcast/stream.h"

namespace toruscast {
namespace {

// It keeps the forecast for a lag that hardly grows within the range of a Duration.
constexpr Duration kLongestForecast = 24h * 365;

}  // namespace

SourceStatus Stream::status(Time now, bool disk_lags) const {
  const uint64_t unwritten =
      disk_lags ? next() - std::min(next(), context_.store.durable_next(source())) : 0;
  const bool caught_up = is_caught_up() && context_.store.durable() >= caught_up_at_;
  const EntryPtr newest = context_.store.newest(source());
  SourceStatus status{
      .source = source(),
      .node = controller_.node,
      .delivered = context_.store.delivered(source()),
      .last_entry = newest ? newest->id() : EntryId{},
      .undecided = own_.tally().open_tallies(),
      .lag_entries = unwritten + lag_entries(),
      .retention_left = retention_left(now),
      .state = is_past_fence()                      ? State::kForked
               : behind_retention_                  ? State::kBehindRetention
               : unwritten > 0 || is_contradicted() ? State::kCatchingUp
               : caught_up || !window_open_         ? State::kReady
                                                    : State::kCatchingUp,
      .waiting_for = undecided(now),
      .alarm = alarm_,
      .forgot = source_port() && context_.store.acceptor_state(source()).forgot,
      .signature_checks = verified_.signature_checks,
      .late_macs = macs_.late(),
      .last_mac = macs_.last(),
      .on_spares = window_open_ && (spares_.have_decided_lately(now) || heads_.is_on_spares()),
      .has_unknown_topic = objection_ == kForeignTopic,
      .has_caught_up = has_caught_up_,
      .news_is_late = heads_.is_late(),
  };
  // The trees may not know of an earlier epoch's messages: the source's neighbours may all be new.
  if (window_open_ && status.state <= State::kCatchingUp &&
      status.delivered < controller_.resume_after) {
    status.state = State::kCatchingUp;
    status.lacks_up_to = controller_.resume_after;
  }
  // Nor do they know of a later epoch's, however well they agree with each other.
  status.has_ended_epoch = controller_.has_ended(context_.settings.epoch, newest.get());
  if (status.has_ended_epoch) status.state = std::max(status.state, State::kCatchingUp);
  status.at_standstill = !status.lacks_up_to && !status.has_ended_epoch &&
                         status.state == State::kCatchingUp && status.lag_entries == 0 &&
                         is_at_standstill();
  stats_.fill_in(status, now);
  return status;
}

bool Stream::is_past_fence() const {
  const EntryPtr newest = context_.store.newest(source());
  return newest && controller_.is_void(*newest);
}

// Nodes that have none of the stream may all have lost their disks, so they prove nothing.
bool Stream::is_at_standstill() const {
  if (heads_.in_touch() || heads_.is_late() || !previous_) return false;
  if (context_.now < started_ + context_.settings.dial_wait) return false;
  size_t level = 0;
  for (Port port : context_.ports) {
    const ChildProgress& neighbour = own_.relay().child(port);
    if (neighbour.next() > next()) return false;
    level += neighbour.next() == next();
  }
  return level >= context_.settings.shape.majority();
}

uint64_t Stream::lag_entries() const {
  const Index head = std::max(heads_.head(), heads_.logged_elsewhere());
  return window_open_ && head >= next() ? head - next() + 1 : 0;
}

// The time until the lag has grown to all that the trees keep. Until they begin to trim, they are
// taken to have room for as much as this node's own log.
std::optional<Duration> Stream::retention_left(Time now) const {
  if (behind_retention_) return Duration();
  const double growth_per_s = stats_.lag_growth_per_s(now, lag_entries());
  if (growth_per_s <= 0) return std::nullopt;
  const Index floor = std::clamp(heads_.first_within_reach(), Index{1}, next());
  double margin = next() - floor;
  if (const double used = context_.store.retention_used(); floor == Index{1} && used > 0) {
    margin = std::max(margin, (next() - context_.store.floor(source())) / used - lag_entries());
  }
  return std::chrono::duration_cast<Duration>(
      std::min<std::chrono::duration<double>>(margin / growth_per_s * 1s, kLongestForecast));
}

bool Stream::is_owed() const {
  return window_open_ && waiting_since_ && !yields_ && next_is_credible();
}

// More trees speak of the next entry than the fault budget, so it is no liar's invention.
bool Stream::next_is_credible() const {
  const size_t spoken = std::ranges::count_if(context_.ports, [this](Port port) {
    return own_.tally().find(routes().in[port.value], next());
  });
  return spoken > context_.settings.fault_budget || heads_.head() >= next();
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
    const Tree tree = routes().in[port.value];
    waiting.parents[tree.value] = port;
    if (const auto* vote = own_.tally().find(tree, next()))
      waiting.votes[tree.value] = vote->digest;
  }

  size_t spoken = 0;
  size_t agreeing = 0;
  for (const auto& vote : waiting.votes) {
    if (!vote) continue;
    ++spoken;
    agreeing = std::max<size_t>(agreeing, std::ranges::count(waiting.votes, vote));
  }
  if (spoken == 0 && heads_.head() < next()) return std::nullopt;

  const size_t majority = context_.settings.shape.majority();
  waiting.credible = next_is_credible();
  if (agreeing < majority) {
    waiting.reason = fmt::format("{} of {} trees have spoken and {} agree; it takes {}", spoken,
                                 trees, agreeing, majority);
  } else if (!objection_.empty()) {
    waiting.reason = fmt::format("{} trees agree, but {}", agreeing, objection_);
  } else if (yields_) {
    waiting.reason = "this node is further behind on another source, which goes first";
  } else if (context_.store.congested(source())) {
    waiting.reason = "this node's disk is behind";
  } else {
    waiting.reason = fmt::format("{} trees agree, but too few carry the true bytes", agreeing);
  }
  return waiting;
}

}  // namespace toruscast
