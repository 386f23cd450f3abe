#include <gtest/gtest-spi.h>

#include "log/retention.h"

#include "tests/log/fixture.h"

namespace toruscast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using RetentionTest = LogTest;

TEST_F(RetentionTest, TheFilesStayWithinTheLimitOnBytes) {
  options.limits.retain_bytes = 512 * KiB;
  reopen();
  for (uint64_t i = 1; i <= 500; ++i) {
    fill(kFar, i);
    ASSERT_LE(disk.used_bytes(), options.limits.retain_bytes);
    ASSERT_EQ(log->disk_bytes(), disk.used_bytes());
  }
  reopen();
  EXPECT_THAT(log->findings(), IsEmpty());
  const uint64_t floor = log->floor(kFar).value;
  EXPECT_GT(floor, 370u);
  EXPECT_LT(floor, 440u);
  EXPECT_FALSE(holds(kFar, floor - 1));
  EXPECT_EQ(subscribe(kFar).size(), 501 - floor);
  EXPECT_EQ(log->damage_events(), 0u);
}

// Each entry takes three commits and is just too long for one block, which is the worst case.
TEST_F(RetentionTest, ASourceAtItsFullRateLeavesAtLeastTheLeastTimeOfHistory) {
  options.limits.retain_bytes = 16 * MiB;
  data_bytes = kBlockBytes;
  reopen();
  const SourceRate rate{.bytes_per_s = 10 * entry(kNear, 1)->bytes().size(), .entries_per_s = 10};
  const uint64_t least_entries = Retention(options.limits).least_time(rate) / 100ms;
  EXPECT_GT(least_entries, 700u);
  for (uint64_t i = 1; i <= 2000; ++i) {
    log->stage({entry(kNear, i), true});
    commit();
    log->set_certified(kNear, entry(kNear, i)->id());
    commit();
    fill(kNear, i);
    ASSERT_GE(log->next(kNear) - log->floor(kNear), std::min(i, least_entries));
  }
  EXPECT_GT(log->floor(kNear), Index(1));
}

TEST_F(RetentionTest, AnIdleSourceKeepsItsNewestEntryItsPledgeAndWhatIsStaged) {
  options.limits.retain_bytes = 128 * KiB;
  reopen();
  fill(kNear, 3);
  log->set_acceptor_state(kNear, {Incarnation(4), 5});
  log->stage({entry(kNear, 4), true});
  fill(kFar, 200);
  reopen();
  EXPECT_EQ(log->floor(kNear), Index(3));
  EXPECT_THAT(subscribe(kNear), ElementsAre(3));
  EXPECT_EQ(log->acceptor_state(kNear), (AcceptorState{Incarnation(4), 5}));
  EXPECT_EQ(log->staged(kNear).size(), 1u);
}

TEST_F(RetentionTest, OldEntriesGoEvenFromAQuietLogAndYoungOnesStay) {
  options.limits.retain_age = 100s;
  reopen();
  fill(kFar, 3);
  now += 60s;
  commit();
  fill(kFar, 5);
  now += 39s;
  commit();
  EXPECT_EQ(log->floor(kFar), Index(1));
  reopen();
  now += 1s;
  commit();
  EXPECT_THAT(subscribe(kFar), ElementsAre(4, 5));
  now += 60s;
  commit();
  EXPECT_THAT(subscribe(kFar), ElementsAre(5));
}

TEST_F(RetentionTest, AClockSetBetweenTwoRunsNeitherHastensNorStopsRetention) {
  options.limits.retain_age = 80s;
  reopen();
  for (const auto jump : {8760h, -8760h, -100h, 100h}) {
    const uint64_t first = log->next(kFar).value;
    fill(kFar, first + 1);
    now += 10s;
    commit();
    now += jump;
    reopen();
    fill(kFar, first + 2);
    now += 59s;
    commit();
    EXPECT_TRUE(holds(kFar, first)) << jump.count();
    now += 11s;
    commit();
    EXPECT_FALSE(holds(kFar, first + 1)) << jump.count();
  }
}

TEST_F(RetentionTest, RestartsInQuickSuccessionAgeTheLogOnlyByTheTimeThatPasses) {
  options.limits.retain_age = 80s;
  fill(kFar, 2);
  now += 8760h;  // this counts as 10 s
  for (int second = 0; second < 80; ++second, now += 1s) {
    reopen();
    ASSERT_TRUE(holds(kFar, 1)) << second;
  }
  now += 10s;
  reopen();
  EXPECT_FALSE(holds(kFar, 1));
}

TEST_F(RetentionTest, RestartsOfAQuietLogTakeBackNoneOfItsAge) {
  options.limits.retain_age = 80s;
  reopen();
  fill(kFar, 2);
  for (int second = 1; second <= 90; ++second) {
    now += 1s;
    commit();
    if (second % 28 == 0) reopen();
  }
  EXPECT_FALSE(holds(kFar, 1));
}

TEST_F(RetentionTest, ADiskSmallerThanTheLimitOnBytesBecomesTheLimit) {
  disk.set_capacity(1 * MiB);
  fill(kFar, 1000);
  EXPECT_TRUE(log->is_limited_by_disk());
  EXPECT_GT(subscribe(kFar).size(), 150u);

  disk.set_capacity(2 * options.limits.retain_bytes);
  fill(kFar, 1100);
  EXPECT_FALSE(log->is_limited_by_disk());
}

// As at a node that catches up. A segment takes three commits before the next can begin.
TEST_F(RetentionTest, CommitsThatAreLargerThanASegmentDoNotFillASmallDisk) {
  options.limits.segment_bytes = 2 * MiB;
  disk.set_capacity(48 * MiB);
  data_bytes = 60'000;
  reopen();
  for (int commits = 0; commits < 40; ++commits) {
    while (!log->congested(kFar)) log->append(entry(kFar, log->next(kFar).value));
    auto commit = log->begin_commit(now);
    ASSERT_TRUE(commit->run()) << commits;
    log->finish_commit(std::move(commit));
    ASSERT_TRUE(do_chores(*log, now));
  }
  EXPECT_GT(subscribe(kFar).size() * data_bytes, log->least_history_bytes() / 2);
}

TEST_F(RetentionTest, ACapHoldsEntriesBackUntilItIsLifted) {
  fill(kFar, 3);
  const uint64_t cap = log->disk_bytes() + 20 * KiB;
  log->set_cap(cap);
  for (uint64_t last = 4; last < 100 && !log->congested(kFar); ++last) fill(kFar, last);
  EXPECT_GT(log->next(kFar), Index(5));
  EXPECT_LE(log->disk_bytes(), cap + 3 * kBlockBytes);
  log->set_cap(UINT64_MAX);
  EXPECT_FALSE(log->congested(kFar));
  EXPECT_GT(log->written(), log->durable()) << "only a commit wakes those who wait";
}

class LargeCommits : public RetentionTest {
 protected:
  uint64_t most_bytes_under(uint64_t limit) {
    options.limits = {.retain_bytes = limit};
    data_bytes = 60'000;
    reopen();
    uint64_t most_bytes = 0;
    for (int commits = 0; commits < 40; ++commits) {
      while (!log->congested(kFar)) log->append(entry(kFar, log->next(kFar).value));
      auto commit = log->begin_commit(now);
      EXPECT_TRUE(commit->run());
      log->finish_commit(std::move(commit));
      most_bytes = std::max(most_bytes, log->disk_bytes());
      EXPECT_TRUE(do_chores(*log, now));
    }
    return most_bytes;
  }
};

TEST_F(LargeCommits, DoNotTakeALogPastItsLimit) {
  EXPECT_LE(most_bytes_under(12 * MiB), 12 * MiB);
  EXPECT_GT(subscribe(kFar).size() * (data_bytes + kMostEntryPaddingBytes),
            log->least_history_bytes());
}

// See journal/bugs/log-passes-retain-bytes.md.
TEST_F(LargeCommits, KnownIssueOfATinyLog) {
  const uint64_t most_bytes = most_bytes_under(MiB);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(most_bytes, MiB) << "past its limit", "past its limit");
}

// The backstop counts three blocks for each entry, and so then stays within the limit on entries.
TEST(Retention, TheHistoryIsNoMoreThanTheIndexCanHold) {
  for (const uint64_t retain_bytes : {uint64_t{0}, uint64_t{1024} * 1024 * MiB}) {
    EXPECT_LT(Retention({.retain_bytes = retain_bytes}).least_history_bytes() / (3 * kBlockBytes),
              kMaxIndexedEntries);
  }
}

class FullDiskTest : public LogTest {
 protected:
  FullDiskTest() {
    fill(kNear, 3);
    log->set_acceptor_state(kNear, kPromise);
    log->stage({entry(kNear, 4), true});
    fill(kFar, 200);
    log.reset();
    disk.set_capacity(disk.used_bytes());
  }

  void expect_nothing_irreplaceable_lost() {
    EXPECT_TRUE(holds(kNear, 3));
    EXPECT_TRUE(holds(kFar, 200));
    EXPECT_EQ(log->acceptor_state(kNear), kPromise);
    EXPECT_EQ(log->staged(kNear).size(), 1u);
  }

  static constexpr AcceptorState kPromise{Incarnation(4), 5};
};

TEST_F(FullDiskTest, AStartTrimsAndTheLogGoesOn) {
  reopen();
  EXPECT_THAT(log->findings(), IsEmpty());
  EXPECT_GT(subscribe(kFar).size(), 120u);
  EXPECT_EQ(log->disk_bytes(), disk.used_bytes());
  expect_nothing_irreplaceable_lost();
  fill(kFar, 600);
}

TEST_F(FullDiskTest, ACrashAtAnyPointOfThatStartLosesOnlyOldHistory) {
  const SimDisk::Snapshot full = disk.snapshot();
  for (uint64_t changes = 0, finished = 0; !finished; ++changes) {
    SCOPED_TRACE(changes);
    log.reset();
    disk.restore(full);
    disk.fail_after(changes);
    finished = Log::open(disk, options, now).has_value();
    disk.crash();
    reopen();
    expect_nothing_irreplaceable_lost();
    for (uint64_t index = 80; index <= 200; ++index) ASSERT_TRUE(holds(kFar, index));
  }
}

TEST_F(FullDiskTest, WhatAnInterruptedStartDeletedCountsAsTrimmedAndNotAsDamage) {
  const SimDisk::Snapshot full = disk.snapshot();
  for (uint64_t changes = 0, finished = 0; !finished; ++changes) {
    SCOPED_TRACE(changes);
    log.reset();
    disk.restore(full);
    disk.set_capacity(disk.used_bytes());
    disk.fail_after(changes);
    finished = Log::open(disk, options, now).has_value();
    disk.crash();
    disk.set_capacity({});
    for (int start = 0; start < 2; ++start) {
      reopen();
      ASSERT_THAT(log->findings(), IsEmpty());
      ASSERT_FALSE(log->has_holes());
      expect_nothing_irreplaceable_lost();
      const uint64_t floor = log->floor(kFar).value;
      EXPECT_LE(floor, 80u);
      EXPECT_EQ(subscribe(kFar).size(), 201 - floor);
      EXPECT_THAT(log->losses(), IsEmpty());
    }
  }
}

TEST_F(FullDiskTest, ASegmentThatIsLostAfterAnInterruptedStartIsStillDamage) {
  const auto segments = [&] { return list_files(disk)->segments; };
  const SimDisk::Snapshot full = disk.snapshot();
  const size_t before = segments().size();
  for (uint64_t changes = 0; segments().size() == before; ++changes) {
    disk.restore(full);
    disk.fail_after(changes);
    ASSERT_FALSE(Log::open(disk, options, now));
    disk.crash();
  }
  disk.set_capacity({});
  ASSERT_TRUE(disk.remove(std::next(segments().rbegin(), 3)->second));
  reopen();
  EXPECT_THAT(log->findings(), testing::ElementsAre(testing::HasSubstr("missing")));
  EXPECT_TRUE(log->has_holes());
}

TEST_F(FullDiskTest, ALogWithNoLimitOnBytesIsNeverTrimmedForRoom) {
  options.limits.retain_bytes = 0;
  reopen();
  log->note_full_disk();
  EXPECT_TRUE(is_lack_of_room(commit_all(*log, now)));
  disk.set_capacity({});
  reopen();
  EXPECT_EQ(subscribe(kFar).size(), 200u);
}

TEST_F(RetentionTest, ACarriedEntryIsReadableWhileItsCommitRuns) {
  options.limits.retain_age = 10s;
  fill(kFar, 1);
  reopen();
  ASSERT_TRUE(do_chores(*log, now + 20s));
  auto running = log->begin_commit(now + 20s);
  ASSERT_TRUE(running);
  log->append(entry(kFar, 2));
  EXPECT_TRUE(holds(kFar, 1));
  ASSERT_TRUE(running->run());
  log->finish_commit(std::move(running));
  EXPECT_TRUE(holds(kFar, 1));
}

TEST_F(RetentionTest, CommitsIntoSparesAllocateNothing) {
  options.limits.spare_bytes = 512 * KiB;
  reopen();
  const uint64_t written_ahead = disk.used_bytes();
  EXPECT_GE(written_ahead, options.limits.spare_bytes);
  fill(kFar, 90);
  EXPECT_EQ(disk.used_bytes(), written_ahead);
}

TEST(Retention, TooManyEntriesForTheIndexAreTrimmedWithoutAnyLimitSet) {
  const Retention retention({.retain_bytes = 0});
  Segments segments(4, Segment{.entries = kMaxIndexedEntries / 4});
  EXPECT_EQ(retention.surplus(segments, {}), 0u);
  segments.push_back({.entries = 1});
  EXPECT_EQ(retention.surplus(segments, {}), 1u);
}

TEST_F(RetentionTest, OldSegmentsAndSparesMayBeRemovedUnderARunningLog) {
  options.limits.retain_bytes = options.limits.spare_bytes = 512 * KiB;
  reopen();
  fill(kFar, 60);
  disk.lose_file(segments()[1]);
  for (const std::string& name : std::vector(*disk.list())) {
    if (name.starts_with("spare")) disk.lose_file(name);
  }
  for (uint64_t i = 61; i <= 300; ++i) ASSERT_NO_FATAL_FAILURE(fill(kFar, i));
  EXPECT_EQ(log->disk_bytes(), disk.used_bytes());
  reopen();
  EXPECT_THAT(log->findings(), IsEmpty());
}

// Somebody removes every third spare or closed segment, just as the log renames or removes it.
struct RacingDisk final : ForwardingDisk {
  using ForwardingDisk::ForwardingDisk;

  Result<> rename(const std::string& from, const std::string& to) override {
    race_for(from);
    return ForwardingDisk::rename(from, to);
  }
  Result<> remove(const std::string& name) override {
    race_for(name);
    return ForwardingDisk::remove(name);
  }
  void race_for(const std::string& name) {
    if (is_racing && !name.ends_with(".open") && !name.starts_with("publish") &&
        ++chances % 3 == 0) {
      std::ignore = ForwardingDisk::remove(name);
    }
  }

  bool is_racing = false;
  int chances = 0;
};

TEST_F(RetentionTest, AFileMayBeRemovedJustAsAChoreComesToIt) {
  options.limits.retain_bytes = 512 * KiB;
  RacingDisk racing(disk);
  log.reset();
  log = std::move(*Log::open(racing, options, now));
  racing.is_racing = true;
  for (uint64_t i = 1; i <= 400 && !HasFatalFailure(); ++i) fill(kFar, i);
  EXPECT_EQ(log->disk_bytes(), disk.used_bytes());
  reopen();
  EXPECT_THAT(log->findings(), IsEmpty());
}

// Each segment is closed one commit short of the end of its spare.
TEST_F(RetentionTest, TheUnusedEndsOfSparesDoNotTakeTheFilesPastTheLimit) {
  options.limits.segment_bytes = 512 * KiB;
  options.limits.retain_bytes = options.limits.spare_bytes = 32 * MiB;
  data_bytes = 25'000;
  reopen();
  for (uint64_t i = 1; i <= 2500; ++i) {
    fill(kFar, i);
    ASSERT_TRUE(i < 1500 || disk.used_bytes() <= options.limits.retain_bytes) << disk.used_bytes();
  }
}

TEST_F(RetentionTest, UnsavedStateThatHoldsAnOldSegmentBackDoesNotHaveNewOnesBegun) {
  Index unsaved(1);
  options.limits.retain_age = 80s;
  options.keep_from = [&](Source) { return unsaved; };
  reopen();
  fill(kFar, 30);
  const size_t before = segments().size();
  now += 100s;
  for (int turns = 0; turns < 100; ++turns) {
    ASSERT_TRUE(do_chores(*log, now));
    if (auto commit = log->begin_commit(now)) {
      ASSERT_TRUE(commit->run());
      log->finish_commit(std::move(commit));
    }
  }
  ASSERT_LE(segments().size(), before + 1);

  unsaved = Index(31);
  commit();
  EXPECT_EQ(log->floor(kFar), Index(30));
}

}  // namespace
}  // namespace toruscast
