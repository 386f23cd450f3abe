// One stream is stuck, while another's traffic passes through the log several times.
#include "log/retention.h"
#include "tests/log/fixture.h"

namespace toruscast::unsettled_test {
namespace {

constexpr size_t kLargeBytes = 30'000;
constexpr uint64_t kEntriesInLog = 16 * MiB / kLargeBytes;

class UnsettledTest : public LogTest {
 protected:
  // The rates are so high that no entry is kept for being young.
  UnsettledTest() {
    options.limits.segment_bytes = 1 * MiB;
    options.limits.retain_bytes = 16 * MiB;
    const SourceRate rate{.bytes_per_s = 1024 * MiB, .entries_per_s = 1'000'000};
    options.rates = {{kNear, rate}, {kFar, rate}};
    options.settled = [this](Source source) { return settled[source]; };
    settled[kFar] = Index(100 * kEntriesInLog);
    data_bytes = kLargeBytes;
    reopen();
  }

  // As the protocol would: it appends when it may, and one commit or chore runs at a time.
  void append(Source source, uint64_t count) {
    const Index end = log->next(source) + count;
    for (uint64_t turns = 0; log->next(source) < end; ++turns) {
      ASSERT_LT(turns, 10 * count);
      if (!log->congested(source)) log->append(entry(source, log->next(source).value));
      if (auto commit = log->begin_commit(now)) {
        ASSERT_TRUE(commit->run());
        log->finish_commit(std::move(commit));
      }
      ASSERT_LE(disk.used_bytes(), options.limits.retain_bytes);
      ASSERT_TRUE(do_chores(*log, now));
    }
  }
  bool holds_all(Source source, uint64_t first, uint64_t last) {
    while (first <= last && holds(source, first)) ++first;
    return first > last;
  }

  std::map<Source, Index> settled;
  const uint64_t entries_in_share =
      Retention({.segment_bytes = 1 * MiB, .retain_bytes = 16 * MiB}).unsettled_share_bytes(2) /
      kLargeBytes;
};

TEST_F(UnsettledTest, EntriesStayUntilTheySettleAlsoAcrossAStart) {
  append(kNear, 30);
  settled[kNear] = Index(10);
  append(kFar, 2 * kEntriesInLog);
  reopen();
  append(kFar, 2 * kEntriesInLog);
  EXPECT_GT(log->floor(kFar), Index(3 * kEntriesInLog));
  EXPECT_EQ(log->floor(kNear), Index(11));
  EXPECT_TRUE(holds_all(kNear, 11, 30));

  settled[kNear] = Index(30);
  append(kFar, 2 * kEntriesInLog);
  EXPECT_EQ(log->floor(kNear), Index(30));
}

TEST_F(UnsettledTest, ASourceKeepsOnlyTheNewestThatFitItsShare) {
  append(kNear, 3 * entries_in_share);
  append(kFar, 3 * kEntriesInLog);
  EXPECT_TRUE(holds_all(kNear, 2 * entries_in_share + 3, 3 * entries_in_share));
  EXPECT_GE(log->floor(kNear), Index(2 * entries_in_share - 1));
}

TEST_F(UnsettledTest, SettledEntriesStayWhileANeighbourLacksThemAndTheyFitTheirShare) {
  settled[kNear] = Index(kEntriesInLog);
  append(kNear, 80);
  log->keep_for_neighbours(kNear, Index(11));
  append(kFar, 3 * kEntriesInLog);
  EXPECT_EQ(log->floor(kNear), Index(11));
  EXPECT_TRUE(holds_all(kNear, 11, 80));

  append(kNear, 80);
  append(kFar, 2 * kEntriesInLog);
  EXPECT_GT(log->floor(kNear), Index(70));
  EXPECT_TRUE(holds_all(kNear, 81, 160));

  log->keep_for_neighbours(kNear, std::nullopt);
  append(kFar, 2 * kEntriesInLog);
  EXPECT_EQ(log->floor(kNear), Index(160));
}

// See journal/bugs/lacked-entries-outlive-their-age.md.
class AgeOfCopies : public UnsettledTest {
 protected:
  AgeOfCopies() {
    options.limits.retain_age = 16s;
    options.limits.scanned_bytes = 2 * MiB;
    reopen();
  }

  // The log turns over about every four seconds.
  void flood(std::chrono::seconds time) {
    for (const WallTime end = now + time; now < end; now += 100ms) append(kFar, kEntriesInLog / 40);
  }

  void expect_them_to_go_with_their_age() {
    append(kNear, 10);
    flood(8s);
    append(kNear, 10);
    flood(7s);
    EXPECT_TRUE(holds_all(kNear, 1, 20));
    flood(3s);
    for (int start = 0; start < 2; ++start, reopen()) {
      EXPECT_EQ(log->floor(kNear), Index(11));
      EXPECT_EQ(subscribe(kNear).size(), 10);
      EXPECT_TRUE(holds_all(kNear, 11, 20));
      EXPECT_FALSE(log->has_holes());
    }
  }
};

TEST_F(AgeOfCopies, IsThatOfTheEntriesWhichANeighbourLacks) {
  settled[kNear] = Index(kEntriesInLog);
  log->keep_for_neighbours(kNear, Index(1));
  expect_them_to_go_with_their_age();
}

TEST_F(AgeOfCopies, IsThatOfTheUnsettledEntries) { expect_them_to_go_with_their_age(); }

TEST_F(AgeOfCopies, OutlastsAStartAndCountsInAQuietLog) {
  append(kNear, 10);
  flood(14s);
  reopen();
  for (int second = 0; second < 6; ++second, now += 1s) commit();
  EXPECT_EQ(log->floor(kNear), Index(10));
  EXPECT_TRUE(holds(kNear, 10));
}

TEST_F(UnsettledTest, TheLogKeepsToItsLimitWhileNothingSettles) {
  settled.clear();
  for (int round = 0; round < 3; ++round) {
    append(kNear, 2 * kEntriesInLog);
    append(kFar, 2 * kEntriesInLog);
  }
  EXPECT_TRUE(holds_all(kNear, 6 * kEntriesInLog - entries_in_share + 3, 6 * kEntriesInLog));
}

}  // namespace
}  // namespace toruscast::unsettled_test
