#include "reconfig/fence_voter.h"

namespace toruscast::reconfig {
namespace {

using quorum::SentinelId;

// A sentinel can judge the state only at an end that it has logged. So it holds its report back
// while its log is on the way there, and has moved within this time.
constexpr Duration kQuietTime = 500ms;
constexpr Duration kBetweenReports = 300ms;
// Once a quorum are in a round, the others get this long, and as much more for each earlier round.
constexpr Duration kRoundTime = 400ms;
constexpr Duration kLongestRound = 5s;

}  // namespace

FenceVoter::FenceVoter(const Settings& settings, ManifestStore& store, FenceGossip& gossip,
                       std::vector<Source> sources, Observer observe, const FenceBallot& saved)
    : settings_(settings),
      store_(store),
      gossip_(gossip),
      sources_(std::move(sources)),
      observe_(std::move(observe)),
      parent_(store.history().newest()),
      checker_(store.checker()),
      self_(std::ranges::find(settings.sentinels, settings.self, &Sentinel::node) -
            settings.sentinels.begin()),
      own_(saved.version == parent_->version ? saved : FenceBallot{parent_->version}),
      heard_(settings.sentinels.size()),
      observed_(sources_.size()) {}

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
  if (!std::ranges::equal(ballot.reports, sources_, {}, source_of)) ballot.reports.clear();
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

Time FenceVoter::observe(Time now) {
  for (size_t stream = 0; stream < sources_.size(); ++stream) {
    const std::optional<StreamReport> seen = observe_(stream);
    if (!seen) return Time::max();
    if (std::exchange(observed_[stream], *seen).logged != seen->logged &&
        seen->logged < seen->end.last.index) {
      report_at_ = now + kQuietTime;
    }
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
  for (size_t stream = 0; stream < sources_.size(); ++stream) {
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
  const size_t half = std::max(heard_.size() / 2, settings_.fault_budget);
  best->has_good_state = count(vouches) > half;
  best->findings = {};
  for (const StreamReport& report : reports) {
    const auto finds_the_same = [&](const StreamReport& other) {
      return other.end.last == best->last && other.end.findings == report.end.findings;
    };
    if (count(finds_the_same) > half) best->findings = report.end.findings;
  }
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
