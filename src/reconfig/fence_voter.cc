#include "reconfig/fence_voter.h"

#include "broadcast/drain_timer.h"

namespace toruscast::reconfig {
namespace {

using quorum::SentinelId;

// No promise about the fence rests on these times. They only keep healthy nodes from delivering
// past it. The votes of the last entry that any node has decided get this long to arrive.
constexpr Duration kLastVotesTime = 2 * DrainTimer::kRelaysLongerBy;
constexpr Duration kFirstReportAfter = DrainTimer::kDecidesFor + kLastVotesTime;
// A sentinel whose log still grows holds its report back, but only until kLastReportAfter.
constexpr Duration kQuietTime = DrainTimer::kQuietTime + kLastVotesTime;
constexpr Duration kLastReportAfter = 6s;
constexpr Duration kBetweenReports = 300ms;
// Once a quorum are in a round, the others get this long, and as much more for each earlier round.
constexpr Duration kRoundTime = 400ms;
constexpr Duration kLongestRound = 5s;

}  // namespace

FenceVoter::FenceVoter(const Settings& settings, ManifestStore& store, FenceGossip& gossip,
                       Observer observe, const FenceBallot& saved, Time now)
    : settings_(settings),
      store_(store),
      gossip_(gossip),
      observe_(std::move(observe)),
      parent_(store.history().newest()),
      checker_(store.checker()),
      self_(std::ranges::find(settings.sentinels, settings.self, &Sentinel::node) -
            settings.sentinels.begin()),
      began_(now),
      own_(saved.version == parent_->version ? saved : FenceBallot{parent_->version}),
      heard_(settings.sentinels.size()),
      report_at_(now + kFirstReportAfter) {
  for (const auto& record : parent_->controllers) {
    if (record->revocation) observed_.push_back(observe_(*record->revocation));
  }
}

Time FenceVoter::step(Time now) {
  if (!is_saved_ || store_.history().version() != parent_->version) return Time::max();
  // Its disk may be from a backup, and its neighbours may remember what it has said since.
  if (gossip_.ballot_of(self_).serial > own_.serial) own_ = gossip_.ballot_of(self_);
  gossip_.publish(self_, own_);
  listen();
  if (certify()) return now;
  const Time report_at = observe(now);
  lock_and_vote();
  return std::min(report_at, propose(now));
}

void FenceVoter::listen() {
  for (SentinelId sentinel = 0; sentinel < heard_.size(); ++sentinel) {
    if (gossip_.ballot_of(sentinel).serial == heard_[sentinel].serial) continue;
    heard_[sentinel] = gossip_.ballot_of(sentinel);
    check(sentinel, heard_[sentinel]);
  }
}

void FenceVoter::check(SentinelId sentinel, FenceBallot& ballot) const {
  const auto source_of = [](const StreamReport& report) { return report.end.source; };
  if (!std::ranges::equal(ballot.reports, observed_, {}, source_of, source_of))
    ballot.reports.clear();
  const std::vector<Vote>& signatures = ballot.proposal.signatures;
  if (signatures.size() != 1 || signatures[0].sentinel != sentinel ||
      !checker_.is_valid(signatures[0], proposal_id(ballot.proposal))) {
    ballot.proposal = {};
  }
  // planted: a-fence-lock-needs-no-proof
  if (ballot.lock.round > own_.lock.round &&
      !checker_.check_certificate(ballot.lock.signatures, proposal_id(ballot.lock))) {
    ballot.lock = {};
  }
  if (ballot.lock.round == 0 ||
      !checker_.is_valid({sentinel, ballot.vote}, step_of(ballot.lock).id())) {
    ballot.vote.clear();
  }
}

bool FenceVoter::certify() {
  std::vector<Vote> votes;
  for (SentinelId sentinel = 0; sentinel < heard_.size(); ++sentinel) {
    const FenceBallot& ballot = heard_[sentinel];
    if (!ballot.vote.empty() && ballot.lock.is_same_step(own_.lock))
      votes.push_back({sentinel, ballot.vote});
  }
  if (votes.size() < settings_.sentinel_quorum) return false;
  votes.resize(settings_.sentinel_quorum);
  return store_.add(step_of(own_.lock), std::move(votes)).has_value();
}

// A liar can take its vote out of the tally again. The entry stays committed, so the end stays.
Time FenceVoter::observe(Time now) {
  for (StreamReport& known : observed_) {
    const StreamReport seen = observe_(*parent_->controller(known.end.source)->revocation);
    if (std::exchange(known.logged, seen.logged) != seen.logged)
      report_at_ = std::max(report_at_, std::min(now + kQuietTime, began_ + kLastReportAfter));
    if (seen.end.last.index >= known.end.last.index) known.end = seen.end;
  }
  if (observed_ == own_.reports) return Time::max();
  if (now < report_at_) return report_at_;
  own_.reports = observed_;
  report_at_ = now + kBetweenReports;
  note_change();
  return Time::max();
}

// It leaves a round only after a quorum have reached it, so no honest sentinel runs ahead. And it
// joins any later round that an honest one is in.
Time FenceVoter::propose(Time now) {
  const uint64_t present = own_.proposal.round;
  const size_t reports =
      std::ranges::count_if(heard_, [](const auto& ballot) { return !ballot.reports.empty(); });
  if (reports < settings_.sentinel_quorum) return Time::max();
  if (!next_round_at_ && round_reached_by(settings_.sentinel_quorum) >= present)
    next_round_at_ = now + std::min<Duration>(kRoundTime * int64_t(present + 1), kLongestRound);
  const size_t with_keys = std::ranges::count_if(settings_.sentinels, [&](const Sentinel& each) {
    return parent_->node_keys[each.node] != kNoNodeKey;
  });
  const bool is_over =
      (next_round_at_ && now >= *next_round_at_) || (present == 0 && reports == with_keys);
  const uint64_t round =
      std::max({present + is_over, round_reached_by(settings_.fault_budget + 1), own_.lock.round});
  if (round == present) return next_round_at_.value_or(Time::max());

  // planted: a-fence-lock-does-not-bind
  const auto ends = own_.lock.round > 0 ? own_.lock.ends : choose_ends();
  if (!ends) return Time::max();
  own_.proposal = {round, *ends};
  own_.proposal.signatures = {{self_, sign(proposal_id(own_.proposal))}};
  next_round_at_.reset();
  note_change();
  return Time::max();
}

uint64_t FenceVoter::round_reached_by(size_t sentinels) const {
  std::vector<uint64_t> rounds;
  for (const FenceBallot& ballot : heard_) rounds.push_back(ballot.proposal.round);
  std::ranges::sort(rounds, std::greater());
  return rounds[sentinels - 1];
}

std::optional<std::vector<StreamEnd>> FenceVoter::choose_ends() const {
  std::vector<StreamEnd> ends;
  for (size_t stream = 0; stream < observed_.size(); ++stream) {
    const std::optional<StreamEnd> end = choose_end(stream);
    if (!end) return std::nullopt;
    ends.push_back(*end);
  }
  return ends;
}

// It takes the highest end that more sentinels name than may lie. A quorum must have logged no
// more. Any entry that has settled is in the log of an honest one of those, and so stands.
std::optional<StreamEnd> FenceVoter::choose_end(size_t stream) const {
  std::vector<StreamReport> reports;
  for (const FenceBallot& ballot : heard_) {
    if (!ballot.reports.empty()) reports.push_back(ballot.reports[stream]);
  }
  const auto count = [&](auto test) { return size_t(std::ranges::count_if(reports, test)); };
  std::optional<StreamEnd> best;
  for (const StreamReport& report : reports) {
    const auto agrees = [&](const auto& other) { return other.end.last == report.end.last; };
    // planted: one-sentinel-can-name-the-fence
    if (count(agrees) <= settings_.fault_budget) continue;
    if (!best || report.end.last.index > best->last.index) best = report.end;
  }
  const auto is_covered = [&](const auto& report) { return report.logged <= best->last.index; };
  // planted: a-fence-may-lie-below-a-settled-entry
  if (!best || count(is_covered) < settings_.sentinel_quorum) return std::nullopt;
  const auto vouches = [&](const StreamReport& report) {
    return report.end.last == best->last && report.end.has_good_state;
  };
  best->has_good_state = count(vouches) > std::max(heard_.size() / 2, settings_.fault_budget);
  return best;
}

void FenceVoter::lock_and_vote() {
  FenceProposal latest = own_.lock;
  for (const FenceBallot& ballot : heard_) {
    if (ballot.lock.round > latest.round) latest = ballot.lock;
    if (ballot.proposal.round <= latest.round) continue;
    FenceProposal gathered{ballot.proposal.round, ballot.proposal.ends};
    for (const FenceBallot& other : heard_) {
      if (other.proposal.is_same_step(gathered))
        gathered.signatures.push_back(other.proposal.signatures[0]);
    }
    if (gathered.signatures.size() >= settings_.sentinel_quorum) latest = std::move(gathered);
  }
  if (latest.round == own_.lock.round) return;
  own_.lock = std::move(latest);
  // In a later round it may already have proposed another step.
  // planted: a-sentinel-votes-in-a-round-that-it-has-left
  own_.vote = own_.lock.round >= own_.proposal.round ? sign(step_of(own_.lock).id()) : "";
  note_change();
}

void FenceVoter::note_change() {
  ++own_.serial;
  is_saved_ = false;
}

ManifestChange FenceVoter::step_of(const FenceProposal& proposal) const {
  return fence_step_after(*parent_, proposal.ends, proposal.round);
}

// It is no change's id, so a proposal can never pass for a vote.
Digest FenceVoter::proposal_id(const FenceProposal& proposal) const {
  Bytes text;
  Writer{text}(std::string_view("toruscast fence proposal"), step_of(proposal).id());
  return sha256(text);
}

std::string FenceVoter::sign(const Digest& id) const {
  return std::string(as_text(settings_.node_signer->sign(vote_text(*parent_, self_, id))));
}

}  // namespace toruscast::reconfig
