#include "reconfig/stop_evidence.h"

#include <gtest/gtest.h>

namespace toruscast::reconfig {
namespace {

using Positions = std::vector<StopPosition>;

EntryId entry(uint64_t index, uint8_t chain = 0) { return {Index(index), {uint8_t(index), chain}}; }

StopPosition stopped_at(std::optional<EntryId> vote, const std::vector<EntryId>& locked = {},
                        uint64_t logged = 5) {
  StopPosition position{vote.has_value(), vote.value_or(EntryId()), /*has_kept_disk=*/true,
                        entry(logged), Index(logged + 1)};
  for (const EntryId& each : locked) position.locked.push_back(each.digest);
  return position;
}

// Both are for a sentinel that has logged entry 5.
Settings settings() { return {.shape = *Shape::parse("4x4x4"), .fault_budget = 2}; }
std::optional<EntryId> by_votes(const Positions& all) {
  return proven_end(all, entry(5), settings());
}
std::optional<EntryId> by_locks(const Positions& all) {
  return end_by_locks(all, entry(5), settings());
}

const StopPosition kLevel = stopped_at(entry(5));

TEST(StopEvidence, TakesFourNeighboursThatKnowTheirLastVote) {
  EXPECT_EQ(by_votes({kLevel, kLevel, kLevel, stopped_at(std::nullopt), {}, {}}), std::nullopt);
  EXPECT_EQ(by_votes({kLevel, kLevel, kLevel, stopped_at(entry(2), {}, 2), {}, {}}), entry(5));
}

TEST(StopEvidence, TwoLiarsCanNeitherInventAnEndNorHoldOneUp) {
  const StopPosition liar = stopped_at(entry(6, 1), {entry(6, 1)});
  EXPECT_EQ(by_votes({liar, liar, kLevel, kLevel, kLevel, {}}), std::nullopt);
  EXPECT_EQ(by_locks({liar, liar, kLevel, kLevel, kLevel, {}}), std::nullopt);
  EXPECT_EQ(by_votes({liar, liar, kLevel, kLevel, kLevel, kLevel}), entry(5));
}

// The two that are silent may have voted too, and one of the others may lie.
TEST(StopEvidence, CoversOneVoteAmongFourButNotAmongFive) {
  const StopPosition voter = stopped_at(entry(6), {entry(6)});
  const StopPosition holder = stopped_at(entry(5), {entry(6)});
  EXPECT_EQ(by_votes({voter, holder, kLevel, kLevel, {}, {}}), std::nullopt);
  EXPECT_EQ(by_votes({voter, holder, holder, kLevel, {}, {}}), entry(6));
  EXPECT_EQ(by_votes({voter, holder, holder, kLevel, kLevel, {}}), entry(5));
}

TEST(StopEvidence, ALongerRivalChainCoversNoVote) {
  const std::vector rival{entry(6, 1), entry(7, 1)};
  const StopPosition voter = stopped_at(entry(6), {entry(6)});
  const StopPosition holder = stopped_at(entry(5), rival);
  EXPECT_EQ(by_votes({voter, holder, holder, stopped_at(entry(7, 1), rival), {}, {}}),
            std::nullopt);
}

TEST(StopEvidence, CountsANeighbourThatIsBetweenTheSentinelAndTheOthers) {
  const StopPosition ahead = stopped_at(entry(900), {}, 900);
  const Positions all{ahead, ahead, ahead, stopped_at(entry(70), {}, 70), {}, {}};
  EXPECT_EQ(by_votes(all), entry(900));
  EXPECT_EQ(by_locks(all), entry(900));
}

TEST(StopEvidence, LocksProveAnEndOnlyIfNoRivalCanHaveHadACertificate) {
  const StopPosition none = stopped_at(std::nullopt);
  const StopPosition one = stopped_at(std::nullopt, {entry(6)});
  const StopPosition rival = stopped_at(std::nullopt, {entry(6, 1), entry(7, 1)});
  EXPECT_EQ(by_locks({none, none, none, {}, {}, {}}), std::nullopt);
  EXPECT_EQ(by_locks({one, one, rival, rival, none, none}), entry(5));
  EXPECT_EQ(by_locks({one, one, one, rival, rival, none}), entry(6));
  EXPECT_EQ(by_locks({one, one, one, rival, rival, {}}), std::nullopt);
  EXPECT_EQ(by_locks({one, one, one, rival, rival, rival}), std::nullopt);
}

}  // namespace
}  // namespace toruscast::reconfig
