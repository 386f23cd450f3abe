// What a stream tells the operator. Nothing here steers the protocol.
#include <algorithm>

#include "broadcast/quorum.h"
#include "broadcast/stream.h"

namespace toruscast {
namespace {

// It keeps the forecast for a lag that hardly grows within the range of a Duration.
constexpr Duration kLongestForecast = 24h * 365;

}  // namespace

SourceStatus Stream::status(Time now, bool disk_lags) const {
  const uint64_t unwritten =
      disk_lags ? next() - std::min(next(), context_.store.durable_next(source())) : 0;
  const EntryPtr newest = context_.store.newest(source());
  SourceStatus status{
      .source = source(),
      .node = controller_.node,
      .delivered = context_.store.delivered(source()),
      .last_entry = newest ? newest->id() : EntryId{},
      .undecided = own_.tally().open_tallies(),
      .lag_entries = unwritten + lag_entries(),
      .retention_left = retention_left(now),
      .waiting_for = undecided(now),
      .alarm = alarm_,
      .port = source_port(),
      .forgot = source_port() && context_.store.acceptor_state(source()).forgot,
      .signature_checks = validator_.signature_checks(),
      .seals = validator_.seals(),
      .chained_seals = validator_.chained_seals(),
      .late_macs = macs_.late(),
      .last_mac = macs_.last(),
      .on_spares = window_open_ && spares_.have_decided_lately(now),
      .resume_after = window_open_ ? controller_.resume_after : Seq(),
      .manifest = newest ? newest->header().manifest : kFirstManifest,
  };
  stats_.fill_in(status, now);
  return status;
}

bool Stream::is_past_fence() const {
  const EntryPtr newest = context_.store.newest(source());
  return newest && controller_.is_void(*newest);
}

uint64_t Stream::lag_entries() const {
  const Index head = std::max(heads_.head(), context_.quorum->logged_elsewhere(source()));
  return window_open_ && head >= next() ? head - next() + 1 : 0;
}

// The time until the lag has grown to all that the trees keep. Until they begin to trim, they are
// taken to have room for as much as this node's own log.
std::optional<Duration> Stream::retention_left(Time now) const {
  if (is_behind_retention()) return Duration();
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

// More trees speak of the next entry than the fault budget, or this node knows it to be committed.
// So it is no liar's invention.
bool Stream::next_is_credible() const {
  const size_t spoken = std::ranges::count_if(context_.ports, [this](Port port) {
    return own_.tally().find(routes().in[port.value], next());
  });
  return spoken > context_.settings.fault_budget || std::max(heads_.head(), committed_) >= next();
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
