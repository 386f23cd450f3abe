// What a disk can do to a log, one kind at a time.
#include "log/payloads.h"
#include "log/record.h"
#include "tests/log/fixture.h"

namespace toruscast {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using DamageTest = LogTest;

TEST(Checkpoint, ThatBeginsAStreamBeforeEntryOneIsMalformed) {
  Checkpoint checkpoint(1);
  EXPECT_TRUE(parse_checkpoint(checkpoint_record(checkpoint).fields));
  checkpoint[0].facts.first = Index(0);
  EXPECT_FALSE(parse_checkpoint(checkpoint_record(checkpoint).fields));
}

TEST_F(DamageTest, ATornTailIsCutAtItsFirstBadRecordAndIsNoDamage) {
  fill(kFar, 1);
  for (int i = 2; i <= 5; ++i) log->append(entry(kFar, i));
  commit();
  rot(entry(kFar, 3));  // and 4 and 5 reached the disk before it
  reopen();
  EXPECT_THAT(log->findings(), ElementsAre(HasSubstr("torn")));
  EXPECT_EQ(log->next(kFar), Index(3));
  EXPECT_FALSE(holds(kFar, 4));
  EXPECT_FALSE(log->acceptor_state(kNear).forgot);
  reopen();
  EXPECT_THAT(log->findings(), IsEmpty());
  EXPECT_EQ(log->next(kFar), Index(3));
}

TEST_F(DamageTest, RotInTheLastGroupIsDamageAfterACleanStop) {
  fill(kFar, 2);
  stop_cleanly();
  rot(entry(kFar, 2));
  reopen();
  EXPECT_THAT(log->findings(), ElementsAre(HasSubstr("damaged")));
  EXPECT_TRUE(log->acceptor_state(kNear).forgot);
}

TEST_F(DamageTest, RotInTheLastGroupIsDamageAfterAQuietSecond) {
  fill(kFar, 2);
  now += 1s;
  commit();
  rot(entry(kFar, 2));
  reopen();
  EXPECT_THAT(log->findings(), ElementsAre(HasSubstr("damaged")));
}

TEST_F(DamageTest, RotFurtherInLeavesHolesThatCanBeFilled) {
  fill(kFar, 6);
  rot(entry(kFar, 2));
  rot(entry(kFar, 4));
  reopen();
  EXPECT_TRUE(log->has_holes());
  EXPECT_THAT(log->holes(kFar), ElementsAre(Hole{Index(2), Index(3)}, Hole{Index(4), Index(5)}));
  EXPECT_EQ(log->next(kFar), Index(7));
  EXPECT_TRUE(same(log->newest(kFar), entry(kFar, 6)));
  EXPECT_THAT(subscribe(kFar), ElementsAre(1));
  EXPECT_THAT(subscribe(kFar, Seq(5)), ElementsAre(5, 6));

  log->restore({entry(kFar, 2)});
  EXPECT_THAT(subscribe(kFar), ElementsAre(1));
  commit();
  EXPECT_THAT(subscribe(kFar), ElementsAre(1, 2, 3));
  log->restore({entry(kFar, 4)});
  commit();
  for (int restarts = 0; restarts < 2; ++restarts, reopen()) {
    EXPECT_FALSE(log->has_holes());
    EXPECT_THAT(subscribe(kFar), ElementsAre(1, 2, 3, 4, 5, 6));
  }
}

TEST_F(DamageTest, AHoleThatIsGivenUpIsAGapUntilTheNextStart) {
  fill(kFar, 5);
  rot(entry(kFar, 2));
  reopen();
  log->give_up(kFar, Index(2));
  commit();
  EXPECT_EQ(log->floor(kFar), Index(3));
  EXPECT_THAT(subscribe(kFar), ElementsAre(1, 3, 4, 5));
  EXPECT_FALSE(log->has_holes());
  EXPECT_THAT(log->losses(), ElementsAre(testing::FieldsAre(kFar, Seq(2), Seq(2))));
  reopen();
  EXPECT_THAT(log->holes(kFar), ElementsAre(Hole{Index(2), Index(3)}));
}

TEST_F(DamageTest, AHoleBeforeASkipIsLostSinceNoEntryNamesItsHash) {
  fill(kFar, 3);
  log->skip_to(kFar, Index(10));
  fill(kFar, 11);
  rot(entry(kFar, 3));
  reopen();
  EXPECT_THAT(log->holes(kFar), ElementsAre(Hole{Index(3), Index(4), true}));
  EXPECT_THAT(subscribe(kFar), ElementsAre(1, 2, 10, 11));
}

TEST_F(DamageTest, TellsASkipFromWhatDamageHasTaken) {
  fill(kFar, 3);
  log->skip_to(kFar, Index(10));
  fill(kFar, 12);
  rot(entry(kFar, 11));
  reopen();
  EXPECT_TRUE(log->has_skip_between(kFar, Index(3), Index(10)));
  EXPECT_FALSE(log->has_skip_between(kFar, Index(2), Index(3)));
  EXPECT_FALSE(log->has_skip_between(kFar, Index(10), Index(12)));
}

TEST_F(DamageTest, ALeapThatIsGivenUpRightAfterASkipIsPartOfTheSkipAndNoDamage) {
  log->skip_to(kFar, Index(5));
  log->leap_to(kFar, Index(8));
  for (uint64_t index : {8, 9}) log->append(entry(kFar, index));
  log->give_up(kFar, Index(5));
  commit();
  reopen();
  EXPECT_FALSE(log->has_holes());
  EXPECT_TRUE(log->losses().empty());
  EXPECT_THAT(subscribe(kFar), ElementsAre(8, 9));
}

TEST_F(DamageTest, ALeapLeavesAHoleThatOutlastsARestart) {
  fill(kFar, 1);
  log->leap_to(kFar, Index(3));
  log->leap_to(kFar, Index(4));
  log->append(entry(kFar, 4));
  commit();
  for (int restarts = 0; restarts < 2; ++restarts, reopen()) {
    EXPECT_THAT(log->holes(kFar), ElementsAre(Hole{Index(2), Index(4)}));
    EXPECT_THAT(subscribe(kFar), ElementsAre(1));
  }
}

TEST_F(DamageTest, RotAfterOpeningIsNeverServedAndHoldsUpNoOtherSource) {
  fill(kFar, 2);
  fill(kNear, 1);
  reopen();
  rot(entry(kFar, 1));
  EXPECT_TRUE(same(log->read_next(std::array{Cursor{kFar}, Cursor{kNear}}), entry(kNear, 1)));
  EXPECT_FALSE(log->read(kFar, Index(1)));
  EXPECT_GT(log->damage_events(), 0u);
}

TEST_F(DamageTest, OwnsUpToTheStagedEntriesOfAControllerThatOneStartDidNotKnow) {
  log->stage({entry(kNear, 1), true});
  commit();
  const auto staging_for = std::exchange(options.staging_for, {});
  reopen();
  options.staging_for = staging_for;
  reopen();
  EXPECT_THAT(log->staged(kNear), IsEmpty());
  EXPECT_TRUE(log->acceptor_state(kNear).forgot);
}

TEST_F(DamageTest, KeepsStagedEntriesThatFollowedALeap) {
  fill(kNear, 1);
  log->stage({entry(kNear, 2), true});
  log->leap_to(kNear, Index(4));
  log->stage({entry(kNear, 4), true});
  commit();
  for (int start = 0; start < 2; ++start) {
    reopen_in_a_new_segment();
    ASSERT_EQ(log->staged(kNear).size(), 1u);
    EXPECT_TRUE(same(log->staged(kNear)[0].entry, entry(kNear, 4)));
    EXPECT_TRUE(log->staged(kNear)[0].vouched);
    EXPECT_EQ(log->next(kNear), Index(4));
    EXPECT_EQ(log->holes(kNear), std::vector({Hole{Index(2), Index(4)}}));
    EXPECT_TRUE(log->leapt_over(kNear).contains(Index(2)));
    EXPECT_FALSE(log->acceptor_state(kNear).forgot);
  }
}

TEST_F(DamageTest, OwnsUpToAChainWithoutItsFirstEntryAndTakesThatForNoLeap) {
  fill(kNear, 1);
  for (uint64_t index : {2, 3}) {
    log->stage({entry(kNear, index), true});
    commit();
  }
  rot(entry(kNear, 2));
  for (int start = 0; start < 2; ++start) {
    reopen();
    EXPECT_THAT(log->staged(kNear), IsEmpty());
    EXPECT_EQ(log->next(kNear), Index(2));
    EXPECT_TRUE(log->acceptor_state(kNear).forgot);
  }
}

TEST_F(DamageTest, KeepsStagedEntriesInAHoleUntilItIsFilled) {
  fill(kNear, 1);
  for (uint64_t index : {2, 3}) log->stage({entry(kNear, index), true});
  log->leap_to(kNear, Index(6));
  log->append(entry(kNear, 6));
  log->stage({entry(kNear, 7), true});
  commit();
  options.limits.scanned_bytes = 0;
  for (int start = 0; start < 4; ++start) {
    start == 0 ? reopen() : reopen_in_a_new_segment();
    ASSERT_EQ(log->leapt_over(kNear).size(), 2u);
    EXPECT_TRUE(same(log->leapt_over(kNear).at(Index(3)), entry(kNear, 3)));
    EXPECT_EQ(log->staged(kNear).size(), 1u);
    EXPECT_FALSE(log->acceptor_state(kNear).forgot);
  }
  fill(kNear, 6);
  EXPECT_THAT(log->leapt_over(kNear), IsEmpty());
  reopen();
  EXPECT_THAT(log->leapt_over(kNear), IsEmpty());
}

TEST_F(DamageTest, KnownDamageIsForgottenOnlyOnce) {
  fill(kFar, 3);
  rot(entry(kFar, 1));
  reopen();
  reopen();
  EXPECT_TRUE(log->acceptor_state(kNear).forgot);
  log->set_acceptor_state(kNear, {Incarnation(2)});
  commit();
  reopen();
  EXPECT_FALSE(log->acceptor_state(kNear).forgot);
}

TEST_F(DamageTest, RotBeforeACheckpointIsForgottenOnlyIfItTookTheNewestEntry) {
  fill(kNear, 3);
  reopen();
  rot(entry(kNear, 2));
  reopen();
  EXPECT_FALSE(log->acceptor_state(kNear).forgot);
  rot(entry(kNear, 3));
  reopen();
  EXPECT_TRUE(log->acceptor_state(kNear).forgot);
  fill(kNear, 2);
  EXPECT_TRUE(log->has_holes());
}

TEST_F(DamageTest, RotInAStagedEntryKeepsThePromiseAndOwnsUp) {
  log->set_acceptor_state(kNear, {Incarnation(3), 9});
  for (int i = 1; i <= 3; ++i) log->stage({entry(kNear, i), true});
  stop_cleanly();
  rot(entry(kNear, 2));
  reopen();
  EXPECT_EQ(log->acceptor_state(kNear), (AcceptorState{Incarnation(3), 9, true}));
  EXPECT_THAT(log->staged(kNear), IsEmpty());
}

TEST_F(DamageTest, AnEmptyDiskIsNeverTakenForANewCluster) {
  disk.wipe();
  reopen();
  EXPECT_THAT(log->findings(), ElementsAre(HasSubstr("empty")));
  disk.crash();
  reopen();
  EXPECT_TRUE(log->acceptor_state(kNear).forgot);
}

// Once while the last file is only prepared, and once while it is the one being written.
TEST_F(DamageTest, AMissingFirstMiddleOrLastSegmentIsNoticedAndTheRestKept) {
  for (const bool prepared : {true, false}) {
    disk.wipe();
    ASSERT_TRUE(Log::found(disk, options.cluster, options.self, now));
    reopen();
    options.limits.retain_bytes = 512 * KiB;
    reopen();
    uint64_t last = 200;
    const auto file_of_last = [&] { return locate(entry(kFar, last)->bytes()).first; };
    fill(kFar, last);
    while ((file_of_last() != segments().back()) != prepared) fill(kFar, ++last);
    fill(kFar, last += !prepared);  // so that what the opening trimmed is gone
    const Index floor = log->floor(kFar);
    const SimDisk::Snapshot whole = disk.snapshot();
    const std::vector<std::string> names = segments();
    const std::string written = file_of_last();
    options.limits.retain_bytes = 0;
    for (const std::string& name : names) {
      SCOPED_TRACE(name);
      disk.restore(whole);
      disk.lose_file(name);
      reopen();
      EXPECT_THAT(log->findings(), Contains(HasSubstr("missing")));
      EXPECT_EQ(log->acceptor_state(kNear).forgot, name >= written);
      EXPECT_EQ(holds(kFar, last), name != written);
      fill(kFar, last);
      reopen();
      EXPECT_FALSE(log->has_holes());
      for (uint64_t i = floor.value; i <= last; ++i) ASSERT_TRUE(holds(kFar, i)) << i;
    }
  }
}

TEST_F(DamageTest, ASegmentCutShortIsDamage) {
  fill(kFar, 5);
  const auto [name, offset] = locate(entry(kFar, 4)->bytes());
  reopen_in_a_new_segment();
  ASSERT_TRUE((*disk.open(segments()[0]))->resize(offset));
  reopen();
  EXPECT_THAT(log->findings(), ElementsAre(HasSubstr("damaged")));
  EXPECT_EQ(log->next(kFar), Index(4));
  EXPECT_TRUE(log->has_holes());
}

TEST_F(DamageTest, ALostBlockOfHeaderOrCheckpointLosesNothingElse) {
  fill(kFar, 3);
  log->set_acceptor_state(kNear, {Incarnation(3)});
  commit();
  options.limits.retain_age = 1s;
  reopen();
  now += 1s;
  commit();
  ASSERT_EQ(segments().size(), 1u);
  fill(kFar, 5);
  const SimDisk::Snapshot whole = disk.snapshot();
  for (uint64_t block = 0; block < 3; ++block) {
    disk.restore(whole);
    zero_block(segments()[0], block);
    reopen();
    EXPECT_EQ(log->floor(kFar), Index(3));
    EXPECT_EQ(log->acceptor_state(kNear).promised, Incarnation(3));
    EXPECT_TRUE(holds(kFar, 4) && holds(kFar, 5));
  }
}

TEST_F(DamageTest, LosingBothHeadersLosesThatSegmentOnly) {
  reopen_in_a_new_segment();
  fill(kFar, 30);
  zero_block(segments()[1], 0);
  zero_block(segments()[1], 1);
  reopen();
  EXPECT_THAT(log->findings(), ElementsAre(HasSubstr("Both headers")));
  EXPECT_EQ(log->holes(kFar).at(0).from, Index(1));
  EXPECT_TRUE(holds(kFar, 20));
}

TEST_F(DamageTest, AMisdirectedWriteIsNotTakenForARecord) {
  fill(kFar, 3);
  const auto [name, offset] = locate(entry(kFar, 1)->bytes());
  alignas(kBlockBytes) std::array<uint8_t, kBlockBytes> block;
  const auto file = *disk.open(name);
  ASSERT_TRUE(file->read(offset / kBlockBytes * kBlockBytes, block));
  ASSERT_TRUE(file->write(round_up_to_block(offset), block));
  reopen();
  EXPECT_THAT(log->findings(), ElementsAre(HasSubstr("damaged")));
  EXPECT_THAT(log->holes(kFar), ElementsAre(Hole{Index(2), Index(3)}));
}

// A kill leaves the last start's renames unsynced, and the power fails during the next start.
TEST_F(DamageTest, AnUnsyncedDirectoryEntryIsNeverTakenForAMissingSegment) {
  fill(kFar, 2);
  const SimDisk::Snapshot whole = disk.snapshot();
  constexpr uint64_t kRounds = 10 * 10 * 16;
  for (uint64_t round = 0; round < 2 * kRounds && !HasFailure(); ++round) {
    disk.restore(whole);
    // With spares each start begins a segment. Without them it resumes the last.
    options.limits.spare_bytes = round < kRounds ? 1 : 0;
    for (uint64_t operations : {round % 10, round / 10 % 10}) {
      disk.revive();
      disk.fail_after(operations);
      std::ignore = Log::open(disk, options, now);
    }
    disk.crash();
    reopen();
    EXPECT_THAT(log->findings(), IsEmpty()) << round;
    EXPECT_EQ(log->next(kFar), Index(3));
  }
}

TEST_F(DamageTest, AFailedSyncIsAnErrorAndIsNotTriedAgain) {
  fill(kFar, 1);
  log->append(entry(kFar, 2));
  disk.fail_next_sync();
  const uint64_t before = disk.changes();
  EXPECT_THAT(commit_all(*log, now).error(), HasSubstr("replace the disk"));
  EXPECT_EQ(disk.changes() - before, 2u);
  EXPECT_EQ(log->delivered(kFar), Seq(1));
  EXPECT_FALSE(log->begin_commit(now));
}

TEST_F(DamageTest, AFullDiskIsAnErrorAndLosesNothingDelivered) {
  disk.set_capacity(100 * KiB);
  Result<> committed;
  while (committed) {
    log->append(entry(kFar, log->next(kFar).value));
    committed = commit_all(*log, now);
  }
  EXPECT_THAT(committed.error(), HasSubstr("No space left"));
  const Seq delivered = log->delivered(kFar);
  reopen();
  EXPECT_GE(log->delivered(kFar), delivered);
  EXPECT_TRUE(is_lack_of_room(commit_all(*log, now)));
  disk.set_capacity({});
  reopen();
  EXPECT_GE(log->delivered(kFar), delivered);
  EXPECT_FALSE(log->acceptor_state(kNear).forgot);
}

// The parameter says whether the restart resumes the last segment, or begins a new one.
class DamageAroundARestart : public DamageTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Resumed, DamageAroundARestart, testing::Bool());

// One bit of every byte. Whatever it takes is reported, and nothing but its own record is taken.
TEST_P(DamageAroundARestart, AFlippedBitAnywhereCostsOneRecordAtMost) {
  const AcceptorState pledge{Incarnation(2), 3};
  log->stage({entry(kNear, 1), true});
  fill(kNear, 2);
  log->set_acceptor_state(kNear, {Incarnation(1)});
  fill(kFar, 1);
  GetParam() ? reopen() : reopen_in_a_new_segment();
  log->set_acceptor_state(kNear, pledge);
  log->stage({entry(kNear, 3), true});
  fill(kFar, 3);
  stop_cleanly();

  const SimDisk::Snapshot whole = disk.snapshot();
  for (const auto& [name, content] : whole) {
    for (uint64_t byte = 0; byte < content.size && !HasFailure(); ++byte) {
      SCOPED_TRACE(fmt::format("byte {} of {}", byte, name));
      disk.restore(whole);
      disk.flip_bit(name, byte * 8 + (byte + byte / 8) % 8);
      reopen();
      const int held =
          holds(kNear, 1) + holds(kNear, 2) + holds(kFar, 1) + holds(kFar, 2) + holds(kFar, 3);
      EXPECT_GE(held, log->findings().empty() ? 5 : 4);
      EXPECT_EQ(log->damage_events(), 0u);
      const bool remembers =
          log->acceptor_state(kNear) == pledge && log->staged(kNear).size() == 1 && holds(kNear, 2);
      EXPECT_TRUE(remembers || (log->acceptor_state(kNear).forgot && !log->findings().empty()));
    }
  }
}

TEST_F(DamageTest, ABackupIsRefusedOnTopOfALogThatHasTrimmedAllItsSegments) {
  options.limits.retain_bytes = 512 * KiB;
  reopen();
  fill(kFar, 2);
  const std::string stale = segments().back();
  SimDisk::Snapshot mixed = disk.snapshot();
  fill(kFar, 300);
  log.reset();
  for (const auto& [name, content] : disk.snapshot()) mixed[name] = content;
  disk.restore(mixed);

  const uint64_t changes = disk.changes();
  const auto opened = Log::open(disk, options, now);
  ASSERT_FALSE(opened);
  EXPECT_THAT(opened.error(), HasSubstr(stale));
  EXPECT_EQ(disk.changes(), changes);
}

// Each start may trim all the segments before its own, and a cut undoes any unsynced names.
TEST_F(DamageTest, PowerCutsNeverLeaveWhatLooksLikeSuchAMixture) {
  options.limits.retain_age = 8s;
  std::mt19937 random(1);
  for (int start = 0; start < 3000; ++start) {
    log.reset();
    disk.crash();
    disk.fail_after(random() % (start % 16 == 0 ? 60 : 12));
    ++options.salt;
    auto opened = Log::open(disk, options, now += 10s);
    if (!opened) {
      ASSERT_THAT(opened.error(), testing::Not(HasSubstr("mixed")));
      continue;
    }
    log = std::move(*opened);
    do {
      log->append(entry(kFar, log->next(kFar).value));
    } while (commit_all(*log, now += 10s));
  }
}

// One copy is made while the node runs, and a second on top of it, which deletes nothing.
TEST_F(DamageTest, TwoCopiesOfALogInOneFolderAreRefusedAndLeftAlone) {
  fill(kFar, 2);
  const std::string stale = segments().back();
  SimDisk::Snapshot mixed = disk.snapshot();
  uint64_t last = 2;
  while (std::ranges::count(segments(), stale) > 0) fill(kFar, ++last);
  stop_cleanly();
  log.reset();
  for (const auto& [name, content] : disk.snapshot()) mixed[name] = content;
  disk.restore(mixed);

  const uint64_t changes = disk.changes();
  for (const auto& opened : {Log::open(disk, options, now), Log::inspect(disk)}) {
    ASSERT_FALSE(opened);
    EXPECT_THAT(opened.error(), HasSubstr(stale));
  }
  EXPECT_EQ(disk.changes(), changes);

  disk.lose_file(stale);
  reopen();
  EXPECT_THAT(log->findings(), IsEmpty());
  EXPECT_EQ(subscribe(kFar).size(), last);
}

// Each block of each file in turn, with the last segment prepared, just begun, and part full.
TEST_F(DamageTest, AStartTakesAnyUnreadableBlockForDamageAndHidesNoLoss) {
  for (uint64_t last = 10; last <= 26; ++last) {
    fill(kFar, last);
    const SimDisk::Snapshot whole = disk.snapshot();
    for (const std::string& name : segments()) {
      for (uint64_t block = 0; block * kBlockBytes < whole.at(name).size; ++block) {
        SCOPED_TRACE(fmt::format("{} entries, block {} of {}", last, block, name));
        log.reset();
        disk.restore(whole);
        disk.spoil_block(name, block);
        reopen();
        uint64_t held = 0;
        for (uint64_t index = 1; index <= last; ++index) held += holds(kFar, index);
        ASSERT_GE(held, last - 1);
        ASSERT_TRUE(holds(kFar, last) || log->acceptor_state(kNear).forgot);
        fill(kFar, last);
        disk.crash();
        reopen();
        ASSERT_EQ(subscribe(kFar).size(), last);
      }
    }
    log.reset();
    disk.restore(whole);
    reopen();
  }
}

// The index rounds an entry's length up, so a read of it may reach into the next block.
TEST_F(DamageTest, AnUnreadableBlockJustAfterTheNewestEntryDoesNotStopAStart) {
  for (size_t bytes = 3000; bytes < 3000 + kBlockBytes; bytes += 100) {
    disk.wipe();
    reopen();
    const EntryPtr first = entry_after(kFar, nullptr);
    const EntryPtr newest = entry_after(kFar, first, 1, bytes);
    log->append(first);
    log->append(newest);
    commit();
    stop_cleanly();
    const auto [name, offset] = locate(newest->bytes());
    disk.spoil_block(name, (offset + newest->bytes().size() - 1) / kBlockBytes + 1);
    reopen();
    ASSERT_TRUE(same(log->newest(kFar), newest)) << bytes;
  }
}

TEST_F(DamageTest, ADiskOnWhichNoHeaderCanBeReadIsNotTakenForAnEmptyOne) {
  fill(kFar, 30);
  log.reset();
  for (const std::string& name : segments()) {
    for (const uint64_t block : {0, 1}) disk.spoil_block(name, block);
  }
  const uint64_t changes = disk.changes();
  EXPECT_FALSE(Log::open(disk, options, now));
  EXPECT_EQ(disk.changes(), changes);
}

}  // namespace
}  // namespace toruscast
