// What a stream tells the operator. Nothing here steers the protocol.
#include <algorithm>

#include "broadcast/stream.h"

namespace toruscast {

SourceStatus Stream::status(Time now) const {
  const bool caught_up = heads_.caught_up() && context_.store.durable() >= caught_up_at_;
  const Index head = heads_.head();
  const EntryPtr newest = context_.store.newest(source());
  SourceStatus status{
      .source = source(),
      .node = controller_.node,
      .delivered = context_.store.delivered(source()),
      .last_entry = newest ? newest->id() : EntryId{},
      .undecided = own_.tally().open_tallies(),
      .lag_entries = window_open_ && head >= next() ? head - next() + 1 : 0,
      .state = is_past_fence()              ? State::kForked
               : behind_retention_          ? State::kBehindRetention
               : caught_up || !window_open_ ? State::kReady
                                            : State::kCatchingUp,
      .waiting_for = undecided(now),
      .alarm = alarm_,
      .signature_checks = verified_.signature_checks,
      .on_spares = window_open_ && (spares_.have_decided_lately(now) || heads_.is_on_spares()),
  };
  stats_.fill_in(status, now);
  return status;
}

bool Stream::is_past_fence() const {
  const EntryPtr newest = context_.store.newest(source());
  return newest && controller_.is_void(*newest);
}

bool Stream::is_owed() const { return window_open_ && waiting_since_ && next_is_credible(); }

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
  } else if (context_.store.congested(source())) {
    waiting.reason = "this node's disk is behind";
  } else {
    waiting.reason = fmt::format("{} trees agree, but too few carry the true bytes", agreeing);
  }
  return waiting;
}

}  // namespace toruscast
