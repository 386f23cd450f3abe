// The questions that QuorumService answers. What it does in a step is in quorum_service.cc.
#include "quorum/quorum_service.h"

namespace toruscast::quorum {

Index QuorumService::settled(Source source) const {
  const std::optional<Stream>* stream = streams_.find(source);
  return stream ? (*stream)->tracker.settled() : Index();
}

Seq QuorumService::settled_seq(Source source) const {
  const std::optional<Stream>* stream = streams_.find(source);
  return stream ? (*stream)->tracker.settled_seq() : Seq();
}

std::optional<Time> QuorumService::quorum_time(const SentinelTimes& times) const {
  const Time time = reached_by(quorum(), times);
  return time == Time::min() ? std::nullopt : std::optional(time - suspended_);
}

std::optional<Time> QuorumService::fresh_as_of(Source source) const {
  const std::optional<Stream>* stream = streams_.find(source);
  if (!stream) return std::nullopt;
  return quorum_time(
      (*stream)->tracker.covered_as_of(store_, newest_as_of_, forced_quorum_.has_value()));
}

std::optional<Time> QuorumService::fresh_as_of(
    Source source, const std::function<bool(const EntryId&)>& has) const {
  const std::optional<Stream>* stream = streams_.find(source);
  if (!stream) return std::nullopt;
  SentinelTimes times = no_times();
  for (size_t sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    const Position& position = (*stream)->tracker.newest(static_cast<SentinelId>(sentinel));
    if (newest_as_of_[sentinel] == Time::min() || (position.in_doubt && !forced_quorum_)) continue;
    if (position.last.index == Index() || has(position.last))
      times[sentinel] = newest_as_of_[sentinel];
  }
  return quorum_time(times);
}

std::optional<Time> QuorumService::as_of(const Agreement& agreement) const {
  SentinelTimes times = agreement.earlier_as_of;
  for (size_t sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    if (agreement.newest[sentinel])
      times[sentinel] = std::max(times[sentinel], newest_as_of_[sentinel]);
  }
  return quorum_time(times);
}

std::optional<Time> QuorumService::knows_all_sources_as_of() const { return as_of(known_sources_); }

std::optional<Time> QuorumService::has_same_table_as_of() const { return as_of(same_table_); }

Index QuorumService::claimed_by(size_t count, Source source,
                                Index (*field)(const Position&)) const {
  const std::optional<Stream>* stream = streams_.find(source);
  if (!stream) return {};
  std::array<Index, kMaxSentinels> indexes{};
  for (size_t sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    indexes[sentinel] = field((*stream)->tracker.newest(static_cast<SentinelId>(sentinel)));
  }
  return reached_by(count, indexes);
}

Index QuorumService::held_by_quorum(Source source) const {
  return claimed_by(quorum(), source, [](const Position& position) { return position.held; });
}

Index QuorumService::logged_elsewhere(Source source) const {
  return claimed_by(settings_.fault_budget + 1, source,
                    [](const Position& position) { return position.last.index; });
}

size_t QuorumService::dissenters(Source source) const {
  const std::optional<Stream>* stream = streams_.find(source);
  return stream ? (*stream)->tracker.dissenters().count() : 0;
}

QuorumStatus QuorumService::status(Time now) const {
  QuorumStatus status{.quorum = settings_.sentinel_quorum,
                      .forced_quorum = forced_quorum_,
                      .signature_checks = checker_.checks()};
  for (size_t place = 0; place < remotes_.size(); ++place) {
    const auto sentinel = static_cast<SentinelId>(place);
    SentinelStatus& each = status.sentinels.emplace_back();
    each.node = settings_.sentinels[sentinel].node;
    if (gossip_.statement(sentinel).version.number == 0) continue;
    if (newest_as_of_[sentinel] > Time::min())
      each.age = now + suspended_ - newest_as_of_[sentinel];
    each.has_lost_disk = doubters_[sentinel];
    each.has_other_table = !same_table_.newest[sentinel];
    for (const auto& [source, stream] : streams_) {
      each.is_behind |= stream->tracker.newest(sentinel).held < stream->settled_before[0];
    }
  }
  return status;
}

}  // namespace toruscast::quorum
