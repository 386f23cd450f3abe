#include "reconfig/fence_agreement.h"

#include <fmt/ranges.h>

#include <set>

#include "reconfig/checked_file.h"
#include "reconfig/stop_evidence.h"

namespace toruscast::reconfig {
namespace {

// By this time every neighbour that is in reach has drained the stream, and said so.
constexpr Duration kUsualWait = 2 * kRevokedDrainTime;

}  // namespace

FenceAgreement::FenceAgreement(const Settings& settings, ManifestStore& store, Disk& disk,
                               Links& links, StoppingStreams streams)
    : settings_(settings), store_(store), links_(links), streams_(std::move(streams)) {
  if (std::ranges::count(settings.sentinels, settings.self, &Sentinel::node) == 0) return;
  const Bytes file = read_checked_file(disk, FenceVoter::kFileName).value_or(Bytes());
  // planted: a-fence-ballot-is-forgotten
  saved_ = decode_ballot<FenceBallot>(file).value_or(FenceBallot());
}

Time FenceAgreement::step(bool is_in_doubt, Time now) {
  now_ = now;
  if (std::exchange(version_, settings_.manifest) != settings_.manifest) {
    pending_.reset();
    if (store_.history().version() == version_ && store_.history().newest()->awaits_fence()) {
      pending_ = std::make_unique<Pending>(Pending{
          FenceGossip(settings_, links_), StopExchange(settings_, store_, links_, streams_), now});
    }
  }
  if (!pending_ || store_.history().version() != version_) return Time::max();
  std::optional<FenceVoter>& voter = pending_->voter;
  if (saved_ && !voter) {
    voter.emplace(settings_, store_, pending_->ballots, pending_->stops.sources(),
                  std::bind_front(&FenceAgreement::report, this), *saved_);
  }
  Time wake = pending_->stops.step(links_up_, now);
  if (voter && !is_in_doubt) wake = std::min(wake, voter->step(now));
  return std::min(wake, pending_->ballots.step(links_up_, now));
}

StreamEnd FenceAgreement::logged_end(size_t stream) const {
  const Source source = pending_->stops.sources()[stream];
  return streams_.logged_end(*store_.history().at(version_)->controller(source)->revocation);
}

std::optional<StreamReport> FenceAgreement::report(size_t stream) {
  const StreamEnd logged = logged_end(stream);
  const std::vector<StopPosition> positions = pending_->stops.positions(stream);
  std::optional<EntryId> end = proven_end(positions, logged.last, settings_);
  // A compromised controller can keep neighbours that have restarted from catching up.
  if (!end && now_ >= pending_->began + kUsualWait)
    end = end_by_locks(positions, logged.last, settings_);
  // Only more liars than the budget allows can carry the log past an end that was proven.
  const auto earlier = pending_->proven_ends.find(logged.source);
  if (earlier != pending_->proven_ends.end() && earlier->second.index >= logged.last.index &&
      (!end || earlier->second.index < end->index)) {
    end = earlier->second;
  }
  if (end) {
    pending_->proven_ends[logged.source] = *end;
  } else if (pending_->is_forced) {
    end = highest_held_end(positions, logged.last, settings_);
  } else {
    return std::nullopt;
  }
  // The entries between this log and the end may be delivered only after the fence, so their
  // holders must speak for the state there.
  const auto vouches = [&](const StopPosition& each) {
    return each.holds(*end) && each.good_state_up_to >= end->index;
  };
  const bool stays_good = *end == logged.last || size_t(std::ranges::count_if(positions, vouches)) >
                                                     settings_.fault_budget;
  StreamReport report{logged.last.index,
                      {logged.source, *end, logged.has_good_state && stays_good}};
  const size_t room = FenceBallot::most_deletions(pending_->stops.sources().size());
  if (*end == logged.last && logged.findings.deleted.size() <= room)
    report.end.findings = logged.findings;
  if (room * sizeof(uint64_t) < sizeof(Digest)) report.end.findings.true_fingerprint = {};
  return report;
}

std::string FenceAgreement::obstacle() const {
  if (!is_pending() || now_ < pending_->began + kUsualWait) return {};
  for (size_t stream = 0; stream < pending_->stops.sources().size(); ++stream) {
    const StreamEnd logged = logged_end(stream);
    const std::vector<StopPosition> positions = pending_->stops.positions(stream);
    if (proven_end(positions, logged.last, settings_) ||
        end_by_locks(positions, logged.last, settings_)) {
      continue;
    }
    const EntryId held = highest_held_end(positions, logged.last, settings_);
    std::set<NodeId> silent;
    std::set<NodeId> unsure;
    for (Port port; port.value < positions.size(); ++port) {
      const StopPosition& each = positions[port.value];
      if (has_stopped_within(each, held, logged.last, positions, settings_)) continue;
      (each == StopPosition() ? silent : unsure)
          .insert(settings_.shape.neighbour(settings_.controller(logged.source)->node, port));
    }
    const auto advise = [](std::string_view act, const std::set<NodeId>& nodes) {
      return nodes.empty() ? "" : fmt::format("{} nodes {}. ", act, fmt::join(nodes, ", "));
    };
    return fmt::format(
        "source {} is revoked, but its fence waits until {} of its controller's neighbours have "
        "shown where they stopped. {}{}To give them up, see `toruscast force-fence`",
        logged.source, settings_.shape.majority(), advise("Bring back", silent),
        advise("See the status of", unsure));
  }
  return {};
}

Result<> FenceAgreement::force() {
  if (!is_pending()) return fail("nothing to force: no revocation waits for its fence here");
  pending_->is_forced = true;
  return {};
}

std::optional<Bytes> FenceAgreement::unsaved_file() const {
  const FenceBallot* ballot = pending_ && pending_->voter ? pending_->voter->unsaved() : nullptr;
  return ballot ? std::optional(encode_ballot(*ballot)) : std::nullopt;
}

}  // namespace toruscast::reconfig
