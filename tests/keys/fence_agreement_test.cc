// The sentinels' agreement by itself, on a network that an adversary schedules. Their views of the
// stream differ and keep changing, they restart, and two of them tell each what it wants to hear.
#include "reconfig/fence_agreement.h"

#include <gtest/gtest.h>

#include <deque>

#include "lab/disk/sim_disk.h"
#include "lab/sim/random.h"
#include "lab/sim/site.h"
#include "reconfig/checked_file.h"

namespace toruscast::lab {
namespace {

using namespace reconfig;
using quorum::SentinelId;

constexpr Source kSource{21};
constexpr SentinelId kHonest = 14;
constexpr SentinelId kSentinels = 16;
constexpr size_t kHonestInAQuorum = 9;

StreamEnd end_at(Index index) { return {kSource, {index, {uint8_t(index.value)}}}; }
const StreamEnd kInvented{kSource, {Index(1'000'000), {1}}};

struct Participant final : Links {
  void send(Port, const Frame& frame) override {
    const ByteSpan bytes = std::get<ServiceFrame>(frame).bytes;
    const SignedFenceBallot said = *decode_as<SignedFenceBallot>(bytes);
    if (settings.sentinels[said.author].node != settings.self) return;
    last_frame.assign(bytes.begin(), bytes.end());
    last_ballot = *decode_ballot<FenceBallot>(said.ballot);
  }
  bool has_room(Port) const override { return true; }

  void start() {
    agreement.emplace(settings, *store, disk, *this,
                      StoppingStreams{[this](const Revocation&) { return end_at(logged); },
                                      [](Source) { return nullptr; }});
    agreement->set_link(Port(0), true);
  }

  Settings settings;
  Index logged;
  SimDisk disk{1};
  std::optional<ManifestStore> store;
  std::optional<FenceAgreement> agreement;
  Bytes last_frame;
  FenceBallot last_ballot;
  std::bitset<kSentinels> hears;
};

class Adversary {
 public:
  explicit Adversary(uint64_t seed) : random_(seed) {
    ManifestHistory history = site_.installed();
    ManifestChange change = change_after(*history.newest());
    change.revoked = {{kSource}};
    INVARIANT(history.append(SimSite::sign(change)));
    parent_ = history.newest();
    std::vector<Index> logged;
    for (SentinelId each = 0; each < kSentinels; ++each) {
      Participant& sentinel = sentinels_.emplace_back();
      sentinel.settings = common_;
      add_authenticators(sentinel.settings);
      sentinel.settings.self = sentinel.settings.sentinels[each].node;
      apply_manifest(sentinel.settings, history, history.version(), site_.verifiers());
      site_.add_secrets(sentinel.settings, *parent_);
      if (each >= kHonest) continue;
      sentinel.logged = logged.emplace_back(random_.between(1, backs_the_last_ ? 40
                                                               : hides_locks_  ? 2
                                                                               : 4));
      sentinel.store.emplace(history, sentinel.disk, site_.verifiers());
      sentinel.start();
    }
    std::ranges::sort(logged, std::greater());
    settled_ = logged[kHonestInAQuorum - 1];
  }

  void run() {
    const uint64_t percent_heard = random_.between(45, 90);
    for (int tick = 0; tick < 150 && !testing::Test::HasFailure(); ++tick) {
      for (SentinelId each = 0; each < kHonest; ++each) {
        Participant& sentinel = sentinels_[each];
        if (hides_locks_ ? tick % 30 == 29 : random_.one_in(25)) ++sentinel.logged;
        if (random_.one_in(60)) sentinel.start();
        for (SentinelId other = 0; tick % 8 == each % 8 && other < kSentinels; ++other)
          sentinel.hears[other] = other != each && random_.below(100) < percent_heard;
      }
      step(/*with_liars=*/true);
    }
    // The stream stops, the network heals, and the liars fall silent.
    const Index end = std::ranges::max_element(sentinels_, {}, &Participant::logged)->logged;
    for (Participant& sentinel : sentinels_) {
      sentinel.logged = end;
      sentinel.hears.set();
    }
    for (int tick = 0; tick < 150 && !is_certified(); ++tick) step(/*with_liars=*/false);
    EXPECT_TRUE(is_certified());
  }

  uint64_t rounds() const { return votes_.empty() ? 0 : votes_.rbegin()->first.first; }

 private:
  static Settings common_settings() {
    Settings settings{
        .shape = *Shape::parse("4x4x4"), .cluster = cluster_id("c"), .fault_budget = 2};
    const NodeId node(kSource.value);
    settings.controllers.push_back(
        {kSource, node, {"routes"}, {{make_key({}, node, {}).verifier}}});
    return settings;
  }

  bool is_certified() const {
    return std::ranges::any_of(sentinels_, [&](const Participant& each) {
      return each.store && each.store->history().version() > parent_->version;
    });
  }

  void step(bool with_liars) {
    now_ += 200ms;
    for (SentinelId each = 0; each < kHonest; ++each) {
      Participant& sentinel = sentinels_[each];
      for (SentinelId other = 0; other < (with_liars ? kSentinels : kHonest); ++other) {
        if (!sentinel.hears[other] || (with_liars && is_hidden(other, each))) continue;
        const Bytes frame = other < kHonest ? sentinels_[other].last_frame : lie(other, sentinel);
        if (const auto said = decode_as<SignedFenceBallot>(frame))
          sentinel.agreement->receive(Port(0), *said);
      }
      // There are no neighbours here, so each sentinel reports the end of its own log.
      sentinel.agreement->step(/*is_in_doubt=*/true, now_);
      INVARIANT(sentinel.agreement->force() || is_certified());
      sentinel.agreement->step(/*is_in_doubt=*/false, now_);
      if (const std::optional<Bytes> file = sentinel.agreement->unsaved_file()) {
        INVARIANT(write_checked_file(sentinel.disk, FenceVoter::kFileName, *file));
        sentinel.agreement->note_saved();
      }
      if (const FenceProposal& made = sentinel.last_ballot.proposal; made.round > 0)
        proposals_[{made.round, made.ends[0].last.index}][each] = made.signatures[0];
      if (!sentinel.last_ballot.vote.empty()) count_vote(each, sentinel.last_ballot.lock);
    }
  }

  // Each sentinel hears just a quorum, of which the liars are two. They propose what no other does.
  bool is_hidden(SentinelId other, SentinelId reader) const {
    return hides_locks_ && other < kHonest &&
           size_t(other + kHonest - reader) % kHonest >= kHonestInAQuorum;
  }

  Bytes lie(SentinelId liar, const Participant& victim) {
    FenceBallot ballot = victim.last_ballot;
    ballot.version = parent_->version;
    ballot.serial = ++lies_;
    if (backs_the_last_) {
      const Index lowest =
          std::ranges::min_element(sentinels_.begin(), sentinels_.begin() + kHonest, {},
                                   &Participant::logged)
              ->logged;
      ballot.reports = {{lowest, end_at(lowest)}};
    }
    if (random_.one_in(4)) ballot.reports = {{Index(), kInvented}};
    if (random_.one_in(20))
      ballot.lock = {ballot.proposal.round + 1, {kInvented}, ballot.lock.signatures};
    if (hides_locks_) ballot.proposal.ends = {kInvented};
    ballot.proposal.signatures = {sign_proposal(liar, ballot.proposal)};
    if (now_ > reveal_at_) reveal_next_lock(ballot.lock, victim.last_ballot.lock.round);
    Participant& self = sentinels_[liar];
    FenceGossip gossip(self.settings, self);
    gossip.publish(liar, ballot);
    gossip.step(PortSet(1), now_);
    return self.last_frame;
  }

  Vote sign_proposal(SentinelId liar, const FenceProposal& proposal) const {
    Bytes text;
    Writer{text}(std::string_view("toruscast fence proposal"),
                 fence_step_after(*parent_, proposal.ends, proposal.round).id());
    const Bytes signature =
        sentinels_[liar].settings.node_signer->sign(vote_text(*parent_, liar, sha256(text)));
    return {liar, std::string(as_text(signature))};
  }

  // The liars have heard every proposal, and so may hold locks that no honest sentinel has seen.
  void reveal_next_lock(FenceProposal& lock, uint64_t after) const {
    for (const auto& [step, signatures] : proposals_) {
      if (step.first <= after || signatures.size() < kHonestInAQuorum) continue;
      lock = {step.first, {end_at(step.second)}};
      for (const auto& [sentinel, signature] : signatures) lock.signatures.push_back(signature);
      for (SentinelId liar = kHonest; liar < kSentinels; ++liar)
        lock.signatures.push_back(sign_proposal(liar, lock));
      return;
    }
  }

  // The liars keep every vote, and can add their own at any time.
  void count_vote(SentinelId voter, const FenceProposal& step) {
    const StreamEnd& end = step.ends.at(0);
    auto& voters = votes_[{step.round, end.last.index}];
    if (voters.set(voter).count() < kHonestInAQuorum) return;
    fence_ = fence_.value_or(end.last.index);
    EXPECT_EQ(end.last.index.value, fence_->value) << "two fences can be certified";
    EXPECT_GE(end.last.index.value, settled_.value) << "the fence voids a settled entry";
    EXPECT_TRUE(end == end_at(end.last.index)) << "the fence names an entry that no node has";
  }

  Random random_;
  // The logs are far apart, and the liars back the sentinel that is furthest behind.
  const bool backs_the_last_ = random_.one_in(5);
  const bool hides_locks_ = random_.one_in(3);
  Settings common_ = common_settings();
  SimSite site_{"c", common_};
  ManifestPtr parent_;
  std::deque<Participant> sentinels_;
  Time now_ = Time() + 1h;
  const Time reveal_at_ = now_ + 20s;
  std::map<std::pair<uint64_t, Index>, std::map<SentinelId, Vote>> proposals_;
  Index settled_;
  uint64_t lies_ = 0;
  std::map<std::pair<uint64_t, Index>, std::bitset<kSentinels>> votes_;  // by round and fence
  std::optional<Index> fence_;
};

TEST(FenceAgreement, ABallotIsReadWithOrWithoutFindings) {
  FenceBallot ballot{.reports = {{Index(1), end_at(Index(1))}}, .proposal = {1, {kInvented}}};
  EXPECT_TRUE(decode_ballot<FenceBallot>(encode_ballot(ballot)));
  ballot.proposal.ends[0].findings = {.knows_deletions = true, .deleted = {7}};
  EXPECT_TRUE(decode_ballot<FenceBallot>(encode_ballot(ballot))
                  .value()
                  .proposal.is_same_step(ballot.proposal));
}

TEST(FenceAgreement, TheLongestListsOfDeletionsFitABallot) {
  const std::string signature(64, 's');
  for (size_t streams = 1; streams <= kMaxRevocationsPerChange; ++streams) {
    StreamEnd end = kInvented;
    end.findings = {false, true, std::vector<uint64_t>(FenceBallot::most_deletions(streams))};
    const std::vector<StreamEnd> ends(streams, end);
    const FenceBallot ballot{.reports = std::vector<StreamReport>(streams, {Index(1), end}),
                             .proposal = {1, ends, {{0, signature}}},
                             .lock = {1, ends, std::vector<Vote>(24, {0, signature})},
                             .vote = signature};
    EXPECT_LE(encode_ballot(ballot).size(), FenceBallot::kMaxBytes) << streams;
  }
}

TEST(FenceAgreement, CertifiesOneTrueFenceThatIsNotBelowASettledEntry) {
  size_t contested = 0;
  for (uint64_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Adversary adversary(seed);
    adversary.run();
    contested += adversary.rounds() > 1;
  }
  EXPECT_GT(contested, 100u);
}

}  // namespace
}  // namespace toruscast::lab
