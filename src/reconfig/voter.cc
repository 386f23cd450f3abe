#include "reconfig/voter.h"

#include "manifest/encoding.h"
#include "reconfig/ballot_marks.h"
#include "reconfig/checked_file.h"
#include "reconfig/tuning.h"

namespace toruscast::reconfig {

using quorum::HeardBallot;
using quorum::QuorumService;
using quorum::SentinelId;

Voter::Voter(const Settings& settings, ManifestStore& store, Disk& disk, bool has_lost_disk)
    : settings_(settings),
      store_(store),
      self_(static_cast<SentinelId>(
          std::ranges::find(settings.sentinels, settings.self, &Sentinel::node) -
          settings.sentinels.begin())) {
  // planted: a-wiped-sentinel-chooses-again
  if (has_lost_disk || !load(disk)) doubt_ = Doubt();
}

// The file holds the node's id, the change and the vote, if any. False if it cannot be trusted.
bool Voter::load(Disk& disk) {
  const auto names = disk.list();
  // planted: a-restart-forgets-the-choice
  if (names && std::ranges::count(*names, kFileName) == 0) return true;
  const std::optional<Bytes> bytes = read_checked_file(disk, kFileName);
  if (!bytes) return false;
  ByteSpan encoded, vote;
  NodeId owner;
  Reader in(*bytes);
  in(owner, encoded, vote);
  if (!in.done()) return false;
  if (encoded.empty()) return true;
  Result<ManifestChange> change = decode_change(encoded);
  if (!change) return false;
  // Root's word ends a vote. A renumbering is such a word, and may also have changed the id.
  if (change->version <= store_.installed_version()) return true;
  if (owner != settings_.self) return false;  // The directory is a copy of another sentinel's.
  const Digest id = change->id();
  const Bytes sure = read_checked_file(disk, kSureFileName).value_or(Bytes());
  saved_ = {*change, id, Bytes(vote.begin(), vote.end()), !std::ranges::equal(sure, id)};
  return true;
}

std::vector<std::pair<std::string, Bytes>> Voter::unsaved_files() const {
  if (!unsaved_) return {};
  const Bytes change = unsaved_->choice ? encode_change(*unsaved_->choice) : Bytes();
  Bytes bytes;
  Writer{bytes}(settings_.self, ByteSpan(change), ByteSpan(unsaved_->vote));
  const Digest sure = unsaved_->may_have_voted ? Digest() : unsaved_->id;
  return {{kSureFileName, Bytes(sure.begin(), sure.end())}, {kFileName, bytes}};
}

// Whatever is saved in doubt is the end of that doubt.
void Voter::note_saved() {
  saved_ = *std::exchange(unsaved_, std::nullopt);
  doubt_.reset();
}

// A choice for a later version than the next shows that the files of some versions have been lost.
quorum::Ballot Voter::ballot() const {
  if (doubt_ || (saved_.choice && saved_.choice->version > version_ + 1)) return {.in_doubt = true};
  if (!saved_.choice) return {};
  if (aside_since_) return {.choice = saved_.id, .vote = {kStandsAside}};
  if (do_others_stand_aside_ && has_never_voted() && !is_rise(*saved_.choice))
    return {.choice = saved_.id, .vote = {kHasNotVoted}};
  return {.choice = saved_.id, .vote = saved_.vote};
}

bool Voter::has_never_voted() const {
  return !doubt_ && saved_.vote.empty() && !saved_.may_have_voted &&
         (!unsaved_ || unsaved_->vote.empty());
}

Time Voter::step(QuorumService& quorum, Time now) {
  if (std::exchange(version_, settings_.manifest) != settings_.manifest) {
    votes_.clear();
    checked_.reset();
    do_others_stand_aside_ = false;
    if (doubt_ && doubt_->ends_with_version) doubt_.reset();
  }
  if (saved_.choice && saved_.choice->version <= version_) saved_ = {};
  if (doubt_ && !doubt_->began) doubt_->began = now;
  date_streams(quorum, now);

  const bool has_work = doubt_ || saved_.choice || !candidates_.is_empty();
  const bool is_level = store_.history().version() == version_;
  const Time wake = has_work && is_level ? act(quorum, now) : Time::max();
  // While its next choice is being saved, it must not go back to the rise.
  const bool is_turning = aside_since_ && unsaved_;
  const bool stands_aside =
      saved_.choice && has_never_voted() && (is_turning || !may_support(saved_.id, now));
  aside_since_ = stands_aside ? std::optional(aside_since_.value_or(now)) : std::nullopt;
  return quorum.state_ballot(ballot()) ? now : wake;
}

void Voter::date_streams(const QuorumService& quorum, Time now) {
  if (now < next_dating_) return;
  next_dating_ = now + kDateStreamsEvery;
  for (const Controller& controller : settings_.controllers) {
    if (const std::optional<Time> as_of = quorum.fresh_as_of(controller.source))
      candidates_.note_fresh(controller.source, *as_of);
  }
}

Time Voter::act(QuorumService& quorum, Time now) {
  if (saved_.choice && saved_.choice->version > version_ + 1) return Time::max();
  if (saved_.choice && !candidates_.valid().contains(saved_.id)) candidates_.add(*saved_.choice);
  const Time wake = candidates_.review(*store_.history().newest(), now);
  const std::vector<HeardBallot> ballots = quorum.ballots();
  for (const auto& [id, change] : candidates_.valid()) {
    if (certify(ballots, id)) return now;
  }
  review_rises(ballots, now);
  if (unsaved_) return wake;
  if (doubt_) return std::min(wake, end_doubt(quorum, ballots, now));
  if (candidates_.valid().empty()) return wake;
  if (!saved_.choice) {
    if (const std::optional<Digest> id = favourite(ballots, now)) choose(*id);
  } else if (saved_.vote.empty()) {
    vote_or_withdraw(quorum, ballots, now);
  }
  return wake;
}

void Voter::choose(const Digest& id) {
  unsaved_ = {candidates_.valid().at(id), id, Bytes(), /*may_have_voted=*/is_in_doubt()};
}

// Votes cannot be taken back. So a rise that has more of them than liars could give does not lapse,
// or it could be neither finished nor given up.
void Voter::review_rises(Ballots ballots, Time now) {
  const auto exceeds_liars = [&](auto test) {
    return size_t(std::ranges::count_if(ballots, [&](const HeardBallot& heard) {
             return heard.as_of >= now - kFreshFor && test(heard.ballot);
           })) > settings_.fault_budget;
  };
  do_others_stand_aside_ =
      exceeds_liars([](const auto& each) { return has_mark(each, kStandsAside); });
  for (const auto& candidate : candidates_.valid()) {
    const Digest& id = candidate.first;
    if (is_rise(candidate.second) &&
        exceeds_liars([&](const auto& each) { return each.choice == id && has_vote(each); }))
      confirmed_rise_ = id;
  }
}

// Every vote that rests on this sentinel's choice was given before that choice expired. If a quorum
// had not voted by then, those votes are too few for a certificate.
bool Voter::may_give_up_rise(Ballots ballots) const {
  if (!aside_since_) return false;
  const size_t witnesses = std::ranges::count_if(ballots, [&](const HeardBallot& heard) {
    const quorum::Ballot& ballot = heard.ballot;
    return heard.version == version_ && heard.as_of >= *aside_since_ + quorum::kWordOutlastsDisk &&
           !ballot.in_doubt &&
           (!ballot.choice || has_mark(ballot, kStandsAside) || has_mark(ballot, kHasNotVoted));
  });
  return witnesses >= settings_.sentinel_quorum;
}

size_t Voter::supporters(Ballots ballots, const Digest& id, Time now) const {
  return std::ranges::count_if(ballots, [&](const HeardBallot& heard) {
    if (has_mark(heard.ballot, kStandsAside)) return false;
    // planted: expired-choices-count
    return heard.as_of >= now - kFreshFor && heard.ballot.choice == id;
  });
}

// A rise whose push has been cut short must not come into force in the middle of a later roll. And
// a sentinel may have chosen one under a later release, and been rolled back since.
bool Voter::may_support(const Digest& id, Time now) const {
  const ManifestChange& change = id == saved_.id ? *saved_.choice : candidates_.valid().at(id);
  if (!is_rise(change)) return true;
  return check_level_is_known(change.site->level) &&
         (id == confirmed_rise_ || now < candidates_.published_since(id) + kRiseIsGoodFor);
}

// Of equals it takes the lowest id, so that an even split has one winner.
std::optional<Digest> Voter::favourite(Ballots ballots, Time now) const {
  std::optional<Digest> best;
  for (const auto& [id, change] : candidates_.valid()) {
    if (!may_support(id, now)) continue;
    if (!best || supporters(ballots, id, now) > supporters(ballots, *best, now)) best = id;
  }
  return best;
}

// To withdraw is to act as if the disk had been lost, so it needs no argument of its own. It is
// worth it only if enough sentinels to end the doubt have chosen the rival. For a rise that has
// lapsed, those that have chosen nothing count too.
void Voter::vote_or_withdraw(const QuorumService& quorum, Ballots ballots, Time now) {
  const bool has_lapsed = !may_support(saved_.id, now);
  // planted: a-choice-is-a-vote
  if (supporters(ballots, saved_.id, now) >= settings_.sentinel_quorum) {
    // The first publication may have waited for long in a controller that was paused or cut off.
    const bool is_confirmed = saved_.id == confirmed_rise_ ||
                              now < candidates_.confirmed_since(saved_.id) + kRiseIsGoodFor;
    if (has_lapsed || (is_rise(*saved_.choice) && !is_confirmed)) return;
    const Bytes text = vote_text(*store_.history().newest(), self_, saved_.id);
    unsaved_ = {saved_.choice, saved_.id, settings_.node_signer->sign(text)};
    return;
  }
  const std::optional<Digest> rival = favourite(ballots, now);
  if (has_lapsed && rival && may_give_up_rise(ballots)) return choose(*rival);
  const size_t against = std::ranges::count_if(ballots, [&](const HeardBallot& heard) {
    const auto& [in_doubt, choice, vote] = heard.ballot;
    return heard.as_of >= now - kFreshFor &&
           (choice ? choice == rival && rival != saved_.id : has_lapsed && !in_doubt);
  });
  if (against >= quorum.witnesses()) doubt_ = Doubt{.ends_with_version = true};
}

// Any witnesses() sentinels include an honest member of every quorum. So if they name either a
// given change or none, after this sentinel's old choice has expired, no other has had a quorum
// with its help. Under a forced quorum, those that are in doubt count too.
Time Voter::end_doubt(QuorumService& quorum, Ballots ballots, Time now) {
  // planted: a-new-choice-while-the-old-one-counts
  const Time expiry = *doubt_->began + quorum::kWordOutlastsDisk;
  if (now < expiry) return expiry;
  const bool must_challenge = !std::exchange(doubt_->has_challenged, true);
  if (must_challenge) quorum.challenge();  // This saves the wait for their next heartbeats.

  const size_t needed =
      quorum.is_forced() ? quorum.size() - 1 : std::min(quorum.witnesses(), ballots.size() - 1);
  const auto is_unrivalled = [&](const std::optional<Digest>& id) {
    size_t witnesses = 0;
    for (size_t sentinel = 0; sentinel < ballots.size(); ++sentinel) {
      const auto& [version, ballot, as_of] = ballots[sentinel];
      // planted: doubters-witness-for-each-other
      const bool is_sound = !ballot.in_doubt || quorum.is_forced();
      witnesses += sentinel != self_ && as_of >= expiry && is_sound &&
                   (!ballot.choice || ballot.choice == id);
    }
    return witnesses >= needed;
  };
  if (is_unrivalled(std::nullopt)) unsaved_ = Record();
  for (const auto& [id, change] : candidates_.valid()) {
    if (!unsaved_ && is_unrivalled(id)) choose(id);
  }
  return must_challenge ? now : Time::max();
}

bool Voter::certify(Ballots ballots, const Digest& id) {
  for (SentinelId sentinel = 0; sentinel < ballots.size(); ++sentinel) {
    const quorum::Ballot& ballot = ballots[sentinel].ballot;
    if (checked_[sentinel] || ballot.choice != id || !has_vote(ballot)) continue;
    checked_.set(sentinel);
    const Vote vote{sentinel, std::string(as_text(ballot.vote))};
    if (store_.checker().is_valid(vote, id)) votes_[sentinel] = {id, vote};
  }
  std::vector<Vote> votes;
  for (const auto& [sentinel, cast] : votes_) {
    if (cast.first == id && votes.size() < settings_.sentinel_quorum) votes.push_back(cast.second);
  }
  return votes.size() == settings_.sentinel_quorum &&
         store_.add(candidates_.valid().at(id), std::move(votes));
}

}  // namespace toruscast::reconfig
