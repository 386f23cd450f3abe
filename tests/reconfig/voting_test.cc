// Two drafts of one version, and what the sentinels' disks and the liars do meanwhile.
#include "lab/sim/trickster.h"
#include "manifest/encoding.h"
#include "tests/reconfig/fixture.h"

namespace toruscast::lab {
namespace {

using testing::HasSubstr;

class Voting : public ManifestWorld {
 protected:
  const ManifestChange first = driver.draft();
  const ManifestChange rival = driver.draft();
};

TEST_F(Voting, TenSentinelsCertifyNothingAndElevenDo) {
  show(some(0, 10), first);
  world.run_for(4s);
  EXPECT_TRUE(audit().votes_for(first.id()).empty());
  show(some(10, 11), first);
  world.run_for(200ms);
  EXPECT_EQ(audit().newest_adopted(), kSecond);
  EXPECT_TRUE(all_adopt_within(0s));
}

TEST_F(Voting, NobodyChoosesAChangeThatTheSiteHasNotSigned) {
  ManifestChange unsigned_change = first;
  unsigned_change.signatures.clear();
  sign_change(unsigned_change, NodeKeyBytes{7});
  show(sentinels, unsigned_change);
  world.run_for(200ms);
  // Had they chosen it, one compromised controller could keep itself from being revoked.
  EXPECT_TRUE(driver.bring_into_force(rival, kSource, 1s));
}

TEST_F(Voting, ChoicesOfSentinelsThatHaveFallenSilentDoNotCount) {
  show(some(0, 5), first);
  world.run_for(200ms);
  for (Machine* machine : some(0, 5)) machine->lose_power();
  world.run_for(3s);
  show(some(5, 15), first);
  world.run_for(2s);
  EXPECT_TRUE(audit().votes_for(first.id()).empty());
}

TEST_F(Voting, AWipedSentinelChoosesOnlyOnceItsOldChoiceHasExpired) {
  Machine& wiped = *sentinels.front();
  wiped.lose_power();
  wiped.wipe_disk();
  wiped.start();
  show(some(0, 11), first);
  world.run_for(kFreshFor);
  EXPECT_EQ(audit().newest_adopted(), kFirstManifest);
  world.run_for(1s);
  EXPECT_EQ(audit().newest_adopted(), kSecond);
}

// This is why there are two phases. Were a choice a vote, the liars would hold nine for each draft.
TEST_F(Voting, WipedSentinelsMayChooseAgainWhereNoDraftHasHadAQuorum) {
  for (const Machine* liar : some(14, 16)) world.ledger().turned_rogue(liar->id());
  show(some(0, 8), first);
  world.run_for(200ms);
  for (Machine* machine : some(0, 4)) {
    machine->lose_power();
    machine->wipe_disk();
    machine->start();
  }
  world.run_for(4s);
  show(some(8, 9), first);
  world.run_for(200ms);
  show(some(0, 4), rival);
  show(some(9, 16), rival);
  world.run_for(1s);
  EXPECT_EQ(driver.newest().digest, rival.id());
}

class SplitVote : public Voting, public testing::WithParamInterface<size_t> {};

TEST_P(SplitVote, EndsWithOneDraftInForceAndTheOtherRefused) {
  show(some(0, GetParam()), first);
  show(some(GetParam(), 16), rival);
  world.run_for(200ms);
  ASSERT_EQ(audit().newest_adopted(), kFirstManifest);
  show(sentinels, first);
  show(sentinels, rival);
  world.run_for(3s);
  ASSERT_EQ(audit().newest_adopted(), kSecond);
  const bool first_wins = GetParam() > 8 || first.id() < rival.id();
  EXPECT_EQ(driver.push(first_wins ? first : rival, kSource).value().stage, Stage::kInForce);
  const auto refusal = driver.push(first_wins ? rival : first, kSource);
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error(), HasSubstr("second draft of version 2"));
  EXPECT_TRUE(driver.bring_into_force(driver.draft(), kSource, 1s));
}

INSTANTIATE_TEST_SUITE_P(, SplitVote, testing::Values(8, 9, 10));

// Two liars have a certificate for the first draft, with the votes of nine honest sentinels, and
// keep it to themselves. They then help the other five to certify a rival.
class HiddenCertificate : public Voting {
 protected:
  void SetUp() override {
    Voting::SetUp();
    for (Machine* machine : sentinels) backups[machine] = machine->disk().snapshot();
    for (Machine* liar : liars()) {
      withhold(*liar, [](const auto& statement) { return !statement.ballot.vote.empty(); });
    }
    show(liars(), first);
    world.run_for(100ms);
    show(voters(), first);
    world.run_for(200ms);
    ASSERT_EQ(audit().votes_for(first.id()).size(), 11U);
    ASSERT_EQ(audit().newest_adopted(), kFirstManifest);
    for (Machine* liar : liars()) liar->lose_power();
    for (Machine* liar : liars()) liar->intercept({});
    restore(liars());
  }

  std::span<Machine*> liars() { return some(0, 2); }
  std::span<Machine*> voters() { return some(2, 11); }
  void restore(std::span<Machine*> machines) {
    for (Machine* machine : machines) {
      machine->lose_power();
      machine->damage_disk().restore(backups[machine]);
      machine->start();
    }
  }
  size_t votes_for_rival() {
    show(sentinels, rival);
    world.run_for(8s);
    return audit().votes_for(rival.id()).size();
  }

  std::map<Machine*, SimDisk::Snapshot> backups;
};

TEST_F(HiddenCertificate, OutlastsAPowerCutOfAllItsVoters) {
  for (Machine* voter : voters()) voter->lose_power();
  for (Machine* voter : voters()) voter->start();
  EXPECT_EQ(votes_for_rival(), 0U);
  const std::vector<quorum::HeardBallot> ballots = controller().quorum().ballots();
  EXPECT_EQ(std::ranges::count_if(ballots, [](auto& each) { return !each.ballot.vote.empty(); }),
            9);
}

TEST_F(HiddenCertificate, OutlastsTheWipingOfAllItsVoters) {
  for (Machine* voter : voters()) {
    voter->lose_power();
    voter->wipe_disk();
    voter->start();
  }
  EXPECT_EQ(votes_for_rival(), 0U);
}

TEST_F(HiddenCertificate, OutlastsRotInAllItsVotersBallots) {
  for (Machine* voter : voters()) {
    voter->lose_power();
    voter->damage_disk().flip_bit(reconfig::Voter::kFileName, 800);
    voter->start();
  }
  EXPECT_EQ(votes_for_rival(), 0U);
}

TEST_F(HiddenCertificate, OutlastsThreeRestoredDisks) {
  restore(voters().first(3));
  EXPECT_EQ(votes_for_rival(), 0U);
}

TEST_F(HiddenCertificate, IsMadeAgainOnceTheOthersHaveLoggedTheDraft) {
  show(some(11, 16), rival);
  world.run_for(200ms);
  show(some(11, 16), first);
  world.run_for(3s);
  EXPECT_EQ(controller().manifest_version(), kSecond);
}

// The bound is tight, and the audit sees it broken.
class PastTheBudget : public HiddenCertificate {
  void TearDown() override { EXPECT_THAT(world.violation(), HasSubstr("two manifests")); }
};

TEST_F(PastTheBudget, AFourthRestoredDiskLetsTheRivalThrough) {
  bystander().set_paused(true);
  restore(voters().first(4));
  EXPECT_EQ(votes_for_rival(), 11U);

  std::vector<reconfig::Vote> votes;
  for (const auto& [sentinel, signature] : audit().votes_for(first.id()))
    votes.push_back({sentinel, std::string(as_text(signature))});
  const Bytes change = encode_change(first);
  bystander().manifests().take_over(
      encode_as_frame(reconfig::CertifiedChange{kSecond, change, votes}));
  bystander().set_paused(false);
  world.run_for(1s);
}

// Drafts reach the sentinels in any order, amid faults that stay just within the budget.
class RandomVoting : public ManifestWorld, public testing::WithParamInterface<uint64_t> {
 protected:
  RandomVoting() : ManifestWorld(GetParam(), "4x4x2") {}

  void strike(Machine& machine) {
    const uint64_t kind = random.below(6);
    if (kind == 0) return machine.set_paused(true);
    if (kind == 1) {
      for (const Port port : world.ports()) world.network().set_cut(machine.id(), port, true);
      return;
    }
    machine.lose_power();
    // Either any number are wiped, or three are restored and wiped over and over.
    const bool is_one_of_three = std::ranges::count(some(2, 5), &machine) > 0;
    if (kind >= 3 && (GetParam() % 2 == 0 || is_one_of_three)) {
      GetParam() % 2 == 0 || kind == 3 ? machine.wipe_disk()
                                       : machine.damage_disk().restore(backups[&machine]);
    }
    if (!random.one_in(4)) machine.start();
  }

  Random random{GetParam()};
  std::map<Machine*, SimDisk::Snapshot> backups;
};

TEST_P(RandomVoting, NeverCertifiesTwoDraftsOfOneVersion) {
  sentinels.pop_back();
  sentinels = random.sample(sentinels, sentinels.size());
  sentinels.push_back(&controller());
  for (Machine* machine : sentinels) backups[machine] = machine->disk().snapshot();
  for (Machine* liar : some(0, 2)) liar->set_tricks(Trickster::kLyingSentinel);

  std::vector<ManifestChange> drafts;
  for (int round = 0; round < 120; ++round) {
    if (drafts.empty() || drafts.back().version <= audit().newest_adopted())
      drafts.insert(drafts.end(), {driver.draft(), driver.draft()});
    // A sentinel that has gone back is shown the drafts that follow its own version.
    const size_t side = random.below(2);
    for (const Machine* machine : random.sample(sentinels, random.spread(1, 12))) {
      const size_t place = 2 * (machine->manifest_version() - kFirstManifest) + side;
      driver.show(machine->id(), drafts.at(place));
    }
    world.run_for(random.one_in(12) ? 3s : random.spread(1ms, 40ms));
    if (random.one_in(2)) strike(*random.pick(some(2, 15)));
    if (!random.one_in(10)) continue;
    world.network().repair();
    for (Machine* machine : some(2, 15)) machine->repair();
  }
  RecordProperty("versions", static_cast<int>(audit().newest_adopted().value));
}

INSTANTIATE_TEST_SUITE_P(, RandomVoting, testing::Range<uint64_t>(0, 24));

}  // namespace
}  // namespace toruscast::lab
