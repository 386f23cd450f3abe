// The questions that QuorumService answers. What it does in a step is in quorum_service.cc.
#include "quorum/quorum_service.h"

namespace toruscast::quorum {

const AckTally* QuorumService::acks_of(Source source) const {
  return ack_tally_ && ack_tally_->source() == source ? ack_tally_.get() : nullptr;
}

// The trackers know nothing of the acks. Only a statement can order an entry against another
// stream's, so an ack there could lose a write in a take-over.
StreamTracker::Mark QuorumService::settled_mark(Source source) const {
  const std::optional<Stream>* stream = streams_.find(source);
  if (!stream) return {};
  const StreamTracker::Mark stated{(*stream)->tracker.settled(), (*stream)->tracker.settled_seq()};
  const AckTally* acks = acks_of(source);
  return acks ? std::max(stated, acks->settled()) : stated;
}

Index QuorumService::settled(Source source) const { return settled_mark(source).index; }

Seq QuorumService::settled_seq(Source source) const { return settled_mark(source).seq; }

Seq QuorumService::settled_by_statements(Source source) const {
  const std::optional<Stream>* stream = streams_.find(source);
  return stream ? (*stream)->unforced_tracker().settled_seq() : Seq();
}

Seq QuorumService::unforced_settled_seq(Source source) const {
  const AckTally* acks = acks_of(source);
  return std::max(settled_by_statements(source), acks ? acks->settled().seq : Seq());
}

QuorumHolds QuorumService::with_acks(QuorumHolds holds, Source source) const {
  if (const AckTally* acks = acks_of(source)) holds.state = std::max(holds.state, acks->state());
  return holds;
}

QuorumHolds QuorumService::unforced_holds(Source source) const {
  const std::optional<Stream>* stream = streams_.find(source);
  return with_acks(stream ? (*stream)->unforced_tracker().holds() : QuorumHolds(), source);
}

QuorumHolds QuorumService::holds(Source source) const {
  const std::optional<Stream>* stream = streams_.find(source);
  return with_acks(stream ? (*stream)->tracker.holds() : QuorumHolds(), source);
}

bool QuorumService::has_seen_false_stamp(const Controller& controller, Index entry) const {
  const std::optional<Stream>* stream = streams_.find(controller.source);
  const Index fence = controller.fence();
  size_t witnesses = 0;
  for (SentinelId sentinel = 0; stream && sentinel < remotes_.size(); ++sentinel) {
    const Position& position = (*stream)->tracker.newest(sentinel);
    witnesses += position.saw_false_stamp && (position.last.index > fence) == (entry > fence);
  }
  return witnesses > settings_.fault_budget;
}

Seq QuorumService::acked_whole_from(Source source, Seq first) const {
  const AckTally* acks = acks_of(source);
  return acks ? acks->whole_from(first) : Seq();
}

std::optional<Time> QuorumService::quorum_time(const SentinelTimes& times) const {
  const Time time = reached_by(quorum(), times);
  return time == Time::min() ? std::nullopt : std::optional(time - suspended_);
}

std::optional<Time> QuorumService::fresh_as_of(Source source) const {
  const std::optional<Stream>* stream = streams_.find(source);
  if (!stream) return std::nullopt;
  return quorum_time(covered_as_of((*stream)->tracker, is_forced()));
}

std::optional<Time> QuorumService::fresh_as_of(
    Source source, const std::function<bool(const EntryId&)>& has) const {
  const std::optional<Stream>* stream = streams_.find(source);
  if (!stream) return std::nullopt;
  SentinelTimes times = no_times();
  const SentinelTimes has_manifest = has_manifest_times(is_forced());
  for (size_t sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    const Position& position = (*stream)->tracker.newest(static_cast<SentinelId>(sentinel));
    if (newest_as_of_[sentinel] == Time::min() || (position.in_doubt && !forced_quorum_)) continue;
    if (position.last.index == Index() || has(position.last))
      times[sentinel] = std::min(newest_as_of_[sentinel], has_manifest[sentinel]);
  }
  return quorum_time(times);
}

SentinelTimes QuorumService::times_of(const Agreement& agreement) const {
  SentinelTimes times = agreement.earlier_as_of;
  for (size_t sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    if (agreement.newest[sentinel])
      times[sentinel] = std::max(times[sentinel], newest_as_of_[sentinel]);
  }
  return times;
}

std::optional<Time> QuorumService::as_of(const Agreement& agreement) const {
  return quorum_time(times_of(agreement));
}

SentinelTimes QuorumService::has_manifest_times(bool trusting) const {
  return times_of(trusting ? has_manifest_ : has_manifest_of_sound_);
}

// For each sentinel, a time at which it had neither an entry nor a version that this node lacks.
SentinelTimes QuorumService::covered_as_of(const StreamTracker& tracker, bool trusting) const {
  SentinelTimes times = tracker.covered_as_of(store_, newest_as_of_, trusting);
  std::ranges::transform(times, has_manifest_times(trusting), times.begin(), std::ranges::min);
  return times;
}

std::optional<Time> QuorumService::has_manifest_as_of() const {
  return quorum_time(has_manifest_times(is_forced()));
}

std::optional<ManifestVersion> QuorumService::lacked_manifest() const {
  std::array<ManifestVersion, kMaxSentinels> versions{};
  for (SentinelId sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    const Statement& statement = gossip_.statement(sentinel);
    if (statement.version.number > 0 && !has_manifest(settings_, statement.manifest))
      versions[sentinel] = statement.manifest.version;
  }
  const ManifestVersion version = reached_by(settings_.fault_budget + 1, versions);
  return version > ManifestVersion() ? std::optional(version) : std::nullopt;
}

std::vector<HeardBallot> QuorumService::ballots() const {
  std::vector<HeardBallot> ballots(remotes_.size());
  for (SentinelId sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    if (!has_manifest_.newest[sentinel] || newest_as_of_[sentinel] == Time::min()) continue;
    const Statement& statement = gossip_.statement(sentinel);
    const bool is_level = statement.manifest.version == settings_.manifest;
    ballots[sentinel] = {statement.manifest.version,
                         is_level ? statement.ballot : Ballot{statement.ballot.in_doubt},
                         newest_as_of_[sentinel] - suspended_};
  }
  return ballots;
}

size_t QuorumService::heard_since(Time time) const {
  size_t count = 0;
  for (size_t sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    count +=
        newest_as_of_[sentinel] >= time + suspended_ && (forced_quorum_ || !doubters_[sentinel]);
  }
  return count;
}

size_t QuorumService::covered_since(Source source, Time time) const {
  const std::optional<Stream>* stream = streams_.find(source);
  if (!stream) return 0;
  return std::ranges::count_if(covered_as_of((*stream)->tracker, is_forced()),
                               [&](Time covered) { return covered >= time + suspended_; });
}

bool QuorumService::is_vouched_for_since(Source source, Time time) const {
  const std::optional<Stream>* stream = streams_.find(source);
  if (!stream) return false;
  const SentinelTimes covered = covered_as_of((*stream)->tracker, /*trusting=*/false);
  size_t count = 0;
  for (size_t sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    count += covered[sentinel] >= time + suspended_ &&
             gossip_.statement(static_cast<SentinelId>(sentinel)).has_caught_up;
  }
  return count >= witnesses();
}

Time QuorumService::last_heard() const {
  return as_of({SentinelSet().set(), earlier_as_of_}).value_or(started_ - suspended_);
}

bool QuorumService::has_stopped_settling(Source source) const {
  const std::optional<Stream>* stream = streams_.find(source);
  return stream && (*stream)->reviews_without_progress >= kReviewsUntilStopped &&
         (*stream)->unsettled_after == (*stream)->tracker.settled();
}

// What is settled would not do as the measure, since it stands still once too many are behind. So
// an entry also counts if no quorum is without it. Fewer holders may be a stalled stream's corner.
Index QuorumService::common_end(const StreamTracker& tracker, SentinelSet among) const {
  std::array<Index, kMaxSentinels> held{};
  for (size_t sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    if (among[sentinel]) held[sentinel] = tracker.claims()[sentinel];
  }
  const size_t holders =
      std::max(remotes_.size() - settings_.sentinel_quorum, settings_.fault_budget) + 1;
  return std::max(tracker.settled(), reached_by(holders, held));
}

Index QuorumService::held_by_quorum(Source source) const {
  const std::optional<Stream>* stream = streams_.find(source);
  return stream ? reached_by(quorum(), (*stream)->tracker.claims()) : Index();
}

Index QuorumService::settled_anywhere(Source source) const {
  const std::optional<Stream>* stream = streams_.find(source);
  return stream ? std::max((*stream)->tracker.settled(),
                           std::min((*stream)->tracker.claimed(), held_by_quorum(source)))
                : Index();
}

// The controller's word is left out, since it logs and may trim entries that no other node has
// decided.
Index QuorumService::trimmed_elsewhere(Source source) const {
  const std::optional<Stream>* stream = streams_.find(source);
  const Controller* controller = settings_.controller(source);
  if (!stream || !controller) return {};
  std::array<Index, kMaxSentinels> indexes{};
  for (size_t sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    if (settings_.sentinels[sentinel].node != controller->node)
      indexes[sentinel] = (*stream)->tracker.newest(static_cast<SentinelId>(sentinel)).trimmed;
  }
  return reached_by(settings_.fault_budget + 1, indexes);
}

Index QuorumService::logged_elsewhere(Source source) const {
  const std::optional<Stream>* stream = streams_.find(source);
  return stream ? logged_by((*stream)->tracker, SentinelSet().set()) : Index();
}

Index QuorumService::logged_elsewhere_before(Source source, Time time) const {
  const std::optional<Stream>* stream = streams_.find(source);
  if (!stream) return {};
  std::array<Index, kMaxSentinels> indexes{};
  for (size_t sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    const Time as_of = newest_as_of_[sentinel];
    if (as_of > Time::min() && as_of < time + suspended_)
      indexes[sentinel] = (*stream)->tracker.last_indexes()[sentinel];
  }
  return reached_by(settings_.fault_budget + 1, indexes);
}

// More of them than may lie have come this far.
Index QuorumService::logged_by(const StreamTracker& tracker, SentinelSet among) const {
  std::array<Index, kMaxSentinels> indexes{};
  for (size_t sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    if (among[sentinel]) indexes[sentinel] = tracker.last_indexes()[sentinel];
  }
  return reached_by(settings_.fault_budget + 1, indexes);
}

Index QuorumService::logged_beyond_plane(Source source) const {
  const std::optional<Stream>* stream = streams_.find(source);
  if (!stream) return {};
  Index least = logged_by((*stream)->tracker, SentinelSet().set());
  for (const SentinelSet plane : (*stream)->planes)
    least = std::min(least, logged_by((*stream)->tracker, ~plane));
  return least;
}

size_t QuorumService::dissenters(Source source) const {
  const std::optional<Stream>* stream = streams_.find(source);
  return stream ? (*stream)->tracker.dissenters().count() : 0;
}

QuorumStatus QuorumService::status(Time now) const {
  QuorumStatus status{.quorum = settings_.sentinel_quorum,
                      .forced_quorum = forced_quorum_,
                      .signature_checks = checker_.checks(),
                      .statements_checked = gossip_.statements_checked()};
  for (size_t place = 0; place < remotes_.size(); ++place) {
    const auto sentinel = static_cast<SentinelId>(place);
    status.challenges += remotes_[sentinel].relay.challenges();
    SentinelStatus& each = status.sentinels.emplace_back();
    each.node = settings_.sentinels[sentinel].node;
    if (gossip_.statement(sentinel).version.number == 0) continue;
    if (newest_as_of_[sentinel] > Time::min())
      each.age = now + suspended_ - newest_as_of_[sentinel];
    each.has_lost_disk = doubters_[sentinel];
    each.manifest = gossip_.statement(sentinel).manifest.version;
    each.ballot = gossip_.statement(sentinel).ballot;
    for (const auto& [source, stream] : streams_) {
      each.is_behind |= stream->tracker.newest(sentinel).held < stream->common_before[0];
    }
  }
  return status;
}

}  // namespace toruscast::quorum
