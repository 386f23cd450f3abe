// Going on to the next segment: what it costs a commit, and each step at which it can be hurt.
#include "log/segment.h"
#include "tests/log/fixture.h"

namespace toruscast {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class RollTest : public LogTest {
 protected:
  RollTest() {
    options.limits.retain_bytes = 512 * KiB;
    reopen();
    log->set_acceptor_state(kNear, kAcceptorState);
    log->stage({entry(kNear, 1), true});
    log->set_certified(kNear, entry(kNear, 1)->id());
    fill(kFar, 200);  // by now it trims and recycles
  }

  void add_one() { fill(kFar, ++last); }
  bool last_file_is_begun() { return decode_header(contents(segments().back()))->opening_bytes; }
  void go_until_prepared() {
    while (last_file_is_begun()) add_one();
  }
  // The last commit is then the one that carried an opening.
  void go_until_begun() {
    go_until_prepared();
    while (!last_file_is_begun()) add_one();
  }
  void expect_nothing_lost_up_to(uint64_t index) {
    EXPECT_EQ(log->next(kFar), Index(index + 1));
    EXPECT_FALSE(log->has_holes());
    EXPECT_EQ(log->acceptor_state(kNear), kAcceptorState);
    EXPECT_EQ(log->staged(kNear).size(), 1u);
    EXPECT_EQ(log->certified(kNear), entry(kNear, 1)->id());
  }

  static constexpr AcceptorState kAcceptorState{Incarnation(3), 4};
  uint64_t last = 200;
};

TEST_F(RollTest, EveryEntryCostsOneWriteAndOneSyncThroughRollsAndTrims) {
  const Index floor = log->floor(kFar);
  while (last < 400) {
    const uint64_t before = disk.changes();
    log->append(entry(kFar, ++last));
    auto running = log->begin_commit(now);
    ASSERT_TRUE(running->run());
    log->finish_commit(std::move(running));
    ASSERT_EQ(disk.changes() - before, 2u);
    ASSERT_EQ(log->delivered(kFar), Seq(last));
    ASSERT_TRUE(do_chores(*log, now));
    ASSERT_FALSE(log->begin_commit(now));
  }
  EXPECT_GT(log->floor(kFar), floor + 180);
}

TEST_F(RollTest, TheFilesAreFoundInPlaceAtEveryStepOfARoll) {
  while (last < 400) {
    log->append(entry(kFar, ++last));
    auto running = log->begin_commit(now);
    ASSERT_TRUE(log->check_files());
    auto chore = log->begin_chore(now);
    ASSERT_TRUE(!chore || chore->run());
    ASSERT_TRUE(log->check_files());
    ASSERT_TRUE(running->run());
    log->finish_commit(std::move(running));
    if (chore) log->finish_chore(std::move(chore));
    ASSERT_TRUE(log->check_files());
  }
}

TEST_F(RollTest, ThePreparedSegmentIsMissedBeforeItIsNeeded) {
  go_until_prepared();
  disk.lose_file(segments().back());
  EXPECT_FALSE(log->check_files());
}

TEST_F(RollTest, TheSegmentBeingWrittenIsMissedAfterItHasBeenClosed) {
  go_until_prepared();
  disk.lose_file(segments().end()[-2]);
  EXPECT_FALSE(log->check_files());
  log->append(entry(kFar, ++last));
  EXPECT_FALSE(commit_all(*log, now));
  EXPECT_EQ(log->delivered(kFar), Seq(last - 1));
}

TEST_F(RollTest, CommitsGoOnWhileAChoreIsStuck) {
  go_until_begun();
  std::unique_ptr<Commit> stuck;
  while (last < 300) {
    log->append(entry(kFar, ++last));
    auto running = log->begin_commit(now);
    ASSERT_TRUE(running && running->run());
    log->finish_commit(std::move(running));
    if (!stuck) stuck = log->begin_chore(now);
  }
  ASSERT_TRUE(stuck && stuck->run());
  log->finish_chore(std::move(stuck));
  go_until_begun();
  disk.crash();
  reopen();
  EXPECT_THAT(log->findings(), IsEmpty());
  expect_nothing_lost_up_to(last);
}

TEST_F(RollTest, AnOpeningTornInAnyWayIsDroppedWholeAndIsNoDamage) {
  go_until_begun();
  const SimDisk::Snapshot whole = disk.snapshot();
  const std::string name = segments().back();
  for (uint64_t block : {1, 2}) {
    disk.restore(whole);
    disk.flip_bit(name, 8 * (block == 1 ? kFirstRecordOffset : block * kBlockBytes));
    reopen();
    EXPECT_THAT(log->findings(), ElementsAre(HasSubstr("torn")));
    expect_nothing_lost_up_to(last - 1);
    reopen();
    EXPECT_THAT(log->findings(), IsEmpty());
    expect_nothing_lost_up_to(last - 1);
  }
}

TEST_F(RollTest, RotInAnOpeningIsDamageOnceAGroupFollowsIt) {
  go_until_begun();
  add_one();
  disk.flip_bit(segments().back(), 8 * 2 * kBlockBytes);
  reopen();
  EXPECT_THAT(log->findings(), ElementsAre(HasSubstr("damaged")));
  EXPECT_TRUE(holds(kFar, last) && holds(kFar, last - 1));
}

TEST_F(RollTest, AJustBegunSegmentIsMissedIfItOrBothItsHeadersAreLost) {
  go_until_begun();
  const SimDisk::Snapshot whole = disk.snapshot();
  disk.lose_file(segments().back());
  reopen();
  EXPECT_THAT(log->findings(), ElementsAre(HasSubstr("missing")));
  EXPECT_TRUE(log->acceptor_state(kNear).forgot);

  disk.restore(whole);
  for (uint64_t block : {0, 1}) zero_block(segments().back(), block);
  reopen();
  EXPECT_THAT(log->findings(), ElementsAre(HasSubstr("Both headers")));
  EXPECT_TRUE(log->acceptor_state(kNear).forgot);
}

TEST_F(RollTest, APreparedSegmentDoesNotHideTheLossOfTheOneBeingWritten) {
  go_until_prepared();
  const SimDisk::Snapshot whole = disk.snapshot();
  std::vector<std::string> names = segments();
  names.pop_back();
  while (!names.empty()) {
    disk.restore(whole);
    for (const std::string& name : segments()) {
      if (name >= names.back() && !name.ends_with(".open")) disk.lose_file(name);
    }
    names.pop_back();
    reopen();
    EXPECT_THAT(log->findings(), Contains(HasSubstr("missing")));
    EXPECT_TRUE(log->acceptor_state(kNear).forgot);
  }
}

TEST_F(RollTest, ACleanStopAtAnyPointLeavesTheLastEntryProven) {
  for (int commits = 1; commits <= 30; ++commits) {
    for (int i = 0; i < commits; ++i) add_one();
    stop_cleanly();
    const SimDisk::Snapshot whole = disk.snapshot();
    rot(entry(kFar, last));
    reopen();
    EXPECT_THAT(log->findings(), ElementsAre(HasSubstr("damaged"))) << commits;
    disk.restore(whole);
    reopen();
    EXPECT_EQ(log->disk_bytes(), disk.used_bytes());
  }
}

}  // namespace
}  // namespace toruscast
