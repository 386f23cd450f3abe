// Damage that a read or the scrub finds while the log is in use.
#include "tests/log/fixture.h"

namespace toruscast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Hole hole(uint64_t from, uint64_t to, bool lost = false) { return {Index(from), Index(to), lost}; }

// Several segments of kFar, none of it in memory. A start scans only the last.
class RepairTest : public LogTest {
 protected:
  static constexpr uint64_t kEntries = 60;

  RepairTest() {
    options.limits.scanned_bytes = 0;
    reopen();
    fill(kFar, kEntries);
    reopen();
  }

  void scrub() { ASSERT_TRUE(toruscast::scrub(*log, now)); }
  std::string file_of(uint64_t index) { return locate(entry(kFar, index)->bytes()).first; }

  void expect_whole_now_and_after_a_power_cut() {
    for (int starts = 0; starts < 2; ++starts, disk.crash(), reopen()) {
      for (uint64_t index = 1; index <= kEntries; ++index) ASSERT_TRUE(holds(kFar, index)) << index;
      EXPECT_EQ(subscribe(kFar).size(), log->next(kFar).value - 1);
      EXPECT_FALSE(log->has_holes());
      EXPECT_FALSE(log->acceptor_state(kNear).forgot);
    }
  }
};

TEST_F(RepairTest, AnEntryThatAReadFindsDamagedBecomesAHole) {
  rot(entry(kFar, 3));
  EXPECT_THAT(subscribe(kFar), ElementsAre(1, 2));
  EXPECT_THAT(log->holes(kFar), ElementsAre(hole(3, 4)));
  EXPECT_THAT(log->findings(), ElementsAre(HasSubstr("Damage")));
  EXPECT_EQ(log->health().damaged_entries, 1u);
  EXPECT_EQ(log->health().damaged_segments, 1u);
  EXPECT_EQ(subscribe(kFar, Seq(4)).size(), kEntries - 3);
  fill(kFar, kEntries + 1);
  expect_whole_now_and_after_a_power_cut();
}

TEST_F(RepairTest, TheRepairedCopyIsUsedOnceItsOwnSegmentIsOnlySummarized) {
  rot(entry(kFar, 3));
  subscribe(kFar);
  fill(kFar, 2 * kEntries);
  expect_whole_now_and_after_a_power_cut();
}

TEST_F(RepairTest, ARepairedCopyInTheLastCommitOfASegmentIsInItsSummary) {
  rot(entry(kFar, 3));
  subscribe(kFar);
  commit();
  const auto append = [&](size_t bytes) {
    data_bytes = bytes;
    log->append(entry(kFar, log->next(kFar).value));
    commit();
  };
  // Until the next segment is prepared.
  for (append(100); file_of(log->next(kFar).value - 1) == segments().back();) append(100);
  log->restore({entry(kFar, 3)});
  append(60'000);
  append(100);
  expect_whole_now_and_after_a_power_cut();
}

TEST_F(RepairTest, OneFailedReadHasTheRestOfItsSegmentCheckedAtOnce) {
  for (const uint64_t index : {2, 5, 6}) rot(entry(kFar, index));
  EXPECT_FALSE(holds(kFar, 2));
  commit();
  EXPECT_THAT(log->holes(kFar), ElementsAre(hole(2, 3), hole(5, 7)));
}

TEST_F(RepairTest, HolesThatTouchAreJoinedEvenWhileOneIsBeingFilled) {
  for (const uint64_t index : {4, 5, 6}) rot(entry(kFar, index));
  EXPECT_FALSE(holds(kFar, 5));
  log->restore({entry(kFar, 5)});
  EXPECT_FALSE(holds(kFar, 4) || holds(kFar, 6));
  EXPECT_THAT(log->holes(kFar), ElementsAre(hole(4, 7)));
  commit();
  EXPECT_THAT(log->holes(kFar), ElementsAre(hole(4, 5), hole(6, 7)));
}

TEST_F(RepairTest, AnEntryJustBeforeALostHoleIsLostToo) {
  for (const uint64_t index : {4, 5}) rot(entry(kFar, index));
  EXPECT_FALSE(holds(kFar, 5));
  log->give_up(kFar, Index(5));
  EXPECT_FALSE(holds(kFar, 4));
  EXPECT_THAT(log->holes(kFar), ElementsAre(hole(4, 6, /*lost=*/true)));
  EXPECT_THAT(log->losses(), ElementsAre(testing::FieldsAre(kFar, Seq(4), Seq(5))));
  EXPECT_EQ(subscribe(kFar).size(), kEntries - 2);
}

TEST_F(RepairTest, TheScrubFindsWhatNobodyReads) {
  for (const uint64_t index : {1, 30, 31, 59}) rot(entry(kFar, index));
  scrub();
  EXPECT_THAT(log->holes(kFar), ElementsAre(hole(1, 2), hole(30, 32), hole(59, 60)));
  fill(kFar, kEntries);
  scrub();
  EXPECT_EQ(log->health().damaged_entries, 4u);
  expect_whole_now_and_after_a_power_cut();
}

TEST_F(RepairTest, TheScrubGivesWayToCommitsThatAreSlowOrLargeAndThenGoesOn) {
  constexpr uint64_t kRate = 64 * KiB;
  options.limits = {.scrub_bytes_per_s = kRate, .scrub_interval = 0s};
  data_bytes = 1000;
  reopen();
  const auto scrubbed_in = [&](Duration time) {
    const uint64_t before = log->health().scrubbed_bytes;
    now += time;
    EXPECT_TRUE(do_chores(*log, now));
    return log->health().scrubbed_bytes - before;
  };
  const uint64_t last = log->next(kFar).value + 200;
  fill(kFar, last);
  EXPECT_THAT(scrubbed_in(1s), testing::AllOf(testing::Gt(0), testing::Lt(kRate / 4)));
  EXPECT_GT(scrubbed_in(10s), kRate / 2);

  log->append(entry(kFar, last + 1));
  auto slow = log->begin_commit(now);
  EXPECT_THAT(scrubbed_in(1s), testing::AllOf(testing::Gt(0), testing::Lt(kRate / 4)));
  ASSERT_TRUE(slow->run());
  log->finish_commit(std::move(slow));
  EXPECT_GT(scrubbed_in(10s), kRate / 2);
}

TEST_F(RepairTest, TheScrubKeepsToItsRateAndCanBeTurnedOff) {
  options.limits.scrub_bytes_per_s = 16 * KiB;
  reopen();
  now += options.limits.scrub_interval;
  for (int tenths = 0; tenths < 50; ++tenths, now += 100ms) commit();
  EXPECT_GE(log->health().scrubbed_bytes, 3 * 16 * KiB);
  EXPECT_LE(log->health().scrubbed_bytes, 5 * (16 * KiB + 2 * kBlockBytes));

  options.limits.scrub_bytes_per_s = 0;
  reopen();
  now += 1h;
  EXPECT_FALSE(log->begin_chore(now));
}

TEST_F(RepairTest, TheNewestEntryIsWrittenAgainFromMemory) {
  fill(kNear, 2);
  fill(kFar, 2 * kEntries);
  rot(entry(kNear, 2));
  rot(entry(kFar, 2 * kEntries));
  scrub();
  EXPECT_EQ(log->health().damaged_entries, 2u);
  expect_whole_now_and_after_a_power_cut();
  EXPECT_TRUE(same(log->newest(kNear), entry(kNear, 2)));
  EXPECT_TRUE(same(log->newest(kFar), entry(kFar, 2 * kEntries)));
}

TEST_F(RepairTest, AStagedEntryIsWrittenAgainFromMemoryAndNothingIsForgotten) {
  const AcceptorState promise{Incarnation(3), 9};
  log->set_acceptor_state(kNear, promise);
  for (int i = 1; i <= 3; ++i) log->stage({entry(kNear, i), true});
  commit();
  rot(entry(kNear, 2));
  scrub();
  disk.crash();
  reopen();
  EXPECT_EQ(log->acceptor_state(kNear), promise);
  EXPECT_EQ(log->staged(kNear).size(), 3u);
}

TEST_F(RepairTest, ABlockThatCannotBeReadCostsOnlyItsOwnEntries) {
  const auto [name, offset] = locate(entry(kFar, 5)->bytes());
  disk.spoil_block(name, offset / kBlockBytes);
  scrub();
  EXPECT_THAT(log->holes(kFar), ElementsAre(hole(5, 6)));
  fill(kFar, kEntries);
  expect_whole_now_and_after_a_power_cut();
}

// The entries before it are found again, although their pages were in the file that is gone.
TEST_F(RepairTest, ARemovedSegmentCostsOnlyItsOwnEntries) {
  const std::string name = file_of(30);
  uint64_t first = 30, end = 30;
  while (file_of(first - 1) == name) --first;
  while (file_of(end) == name) ++end;
  disk.lose_file(name);
  for (int attempts = 0; attempts < 3; ++attempts, commit()) subscribe(kFar);
  EXPECT_EQ(subscribe(kFar).size(), first - 1);
  EXPECT_THAT(log->holes(kFar), ElementsAre(hole(first, end)));
  fill(kFar, kEntries);
  expect_whole_now_and_after_a_power_cut();
}

TEST_F(RepairTest, RunningOutOfDescriptorsIsNoDamage) {
  uint64_t in_second = 1;
  while (file_of(in_second) == file_of(1)) ++in_second;
  ASSERT_TRUE(holds(kFar, in_second));  // that file stays open, and has the page for entry 1
  disk.set_out_of_descriptors(true);
  EXPECT_FALSE(holds(kFar, 1));
  EXPECT_FALSE(holds(kFar, 35));
  for (int seconds = 0; seconds < 100; ++seconds, now += 1s) {
    if (auto chore = log->begin_chore(now)) {
      ASSERT_TRUE(chore->run());
      log->finish_chore(std::move(chore));
    }
  }
  disk.set_out_of_descriptors(false);
  scrub();
  EXPECT_THAT(log->findings(), IsEmpty());
  expect_whole_now_and_after_a_power_cut();
}

TEST_F(RepairTest, TheLastMessagesAreMissingOnlyOnceTheirHoleIsLost) {
  log->append(entry_after(kFar, entry(kFar, kEntries), /*messages=*/0));
  commit();
  reopen();
  const Cursor at_last{kFar, Seq(kEntries)};
  EXPECT_FALSE(log->lacks_all_from({kFar, Seq(1)}));
  EXPECT_FALSE(log->lacks_all_from(at_last));
  rot(entry(kFar, kEntries));
  EXPECT_THAT(subscribe(kFar, at_last.next), IsEmpty());
  EXPECT_FALSE(log->lacks_all_from(at_last));
  log->give_up(kFar, Index(kEntries));
  EXPECT_TRUE(log->lacks_all_from(at_last));
  EXPECT_FALSE(log->lacks_all_from({kFar, Seq(kEntries - 1)}));
  EXPECT_FALSE(log->lacks_all_from({kFar, Seq(kEntries + 1)}));
}

}  // namespace
}  // namespace toruscast
