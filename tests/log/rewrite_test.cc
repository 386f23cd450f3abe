// A node that catches up writes a quiet source's new entries before a busy source's old ones.
#include <random>

#include "log/retention.h"
#include "tests/log/fixture.h"

namespace toruscast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kLargeBytes = 30'000;
constexpr uint64_t kEntriesInLog = 16 * MiB / kLargeBytes;
constexpr SourceRate kRate{.bytes_per_s = 10 * (kLargeBytes + 1000), .entries_per_s = 10};

class CatchingUpTest : public LogTest {
 protected:
  CatchingUpTest() {
    options.limits.segment_bytes = 1 * MiB;
    options.limits.retain_bytes = 16 * MiB;
    options.rates = {{kNear, kRate}, {kFar, kRate}};
    least_time =
        Retention(options.limits).least_time({2 * kRate.bytes_per_s, 2 * kRate.entries_per_s});
    reopen();
  }

  // As the protocol would: it appends when it may, and one commit or chore runs at a time.
  void take_turn(Source source) {
    if (!log->congested(source)) log->append(entry(source, log->next(source).value));
    if (auto commit = log->begin_commit(now)) {
      ASSERT_TRUE(commit->run());
      log->finish_commit(std::move(commit));
    }
    most_used_bytes = std::max(most_used_bytes, disk.used_bytes());
    ASSERT_TRUE(do_chores(*log, now));
  }
  void fetch(Source source, uint64_t last) {
    for (uint64_t turns = 0; log->next(source).value <= last; ++turns) {
      ASSERT_LT(turns, 10 * last);
      ASSERT_NO_FATAL_FAILURE(take_turn(source));
    }
  }
  bool holds_all(Source source, uint64_t first, uint64_t last) {
    while (first <= last && holds(source, first)) ++first;
    return first > last;
  }

  std::chrono::milliseconds least_time{};
  uint64_t most_used_bytes = 0;
};

TEST_F(CatchingUpTest, AFloodAtTheDefaultRatesTakesNothingOfAModestSourcesLastTenMinutes) {
  options.limits.retain_bytes = 128 * MiB;
  options.limits.segment_bytes = 8 * MiB;
  options.rates = {{kNear, {}}, {kFar, {}}};
  reopen();
  data_bytes = 2 * kLargeBytes;
  constexpr uint64_t kPass = 5 * kEntriesInLog;
  fetch(kNear, 5);
  now += 9min;
  fetch(kFar, kPass);
  ASSERT_GT(log->floor(kFar), Index(1));
  EXPECT_TRUE(holds_all(kNear, 1, 5));
  fetch(kNear, 8);
  now += 3min;
  fetch(kFar, 2 * kPass);
  EXPECT_TRUE(holds_all(kNear, 6, 8));
  now += 9min;
  fetch(kFar, 3 * kPass);
  EXPECT_FALSE(holds(kNear, 1));
  EXPECT_LE(most_used_bytes, options.limits.retain_bytes);
}

TEST_F(CatchingUpTest, AQuietSourcesEntriesStayForTheLeastTimeAndThenGo) {
  fetch(kNear, 5);
  data_bytes = kLargeBytes;
  now += least_time - 1ms;
  fetch(kFar, 3 * kEntriesInLog);
  EXPECT_THAT(subscribe(kNear), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_GT(log->floor(kFar), Index(2 * kEntriesInLog));
  reopen();
  EXPECT_THAT(log->findings(), IsEmpty());
  EXPECT_TRUE(holds_all(kNear, 1, 5));

  now += least_time;
  fetch(kFar, 4 * kEntriesInLog);
  EXPECT_THAT(subscribe(kNear), ElementsAre(5));
  EXPECT_LE(most_used_bytes, options.limits.retain_bytes);
}

TEST_F(CatchingUpTest, SoDoSeveralSegmentsOfThemButNotThoseThatTheRateShowsToBeOlder) {
  data_bytes = kLargeBytes;
  const uint64_t young = least_time / 100ms;
  ASSERT_GT(young * kLargeBytes, 2 * options.limits.segment_bytes);
  fetch(kNear, 2 * young);
  fetch(kFar, 2 * kEntriesInLog);
  EXPECT_TRUE(holds_all(kNear, young, 2 * young));
  EXPECT_FALSE(holds(kNear, young - 10));
  EXPECT_TRUE(holds_all(kFar, 2 * kEntriesInLog - young, 2 * kEntriesInLog));
  EXPECT_LE(most_used_bytes, options.limits.retain_bytes);
}

TEST_F(CatchingUpTest, ASourcesRateInBytesCountsAsWellAsThatInEntries) {
  const SourceRate rate{.bytes_per_s = 4 * kLargeBytes, .entries_per_s = 40};
  options.rates = {{kNear, rate}, {kFar, kRate}};
  const uint64_t young =
      Retention(options.limits).least_time({rate.bytes_per_s + kRate.bytes_per_s, 50}) / 250ms;
  options.limits.scanned_bytes = 0;  // so that a start leaves the index's pages on the disk
  data_bytes = kLargeBytes;
  fetch(kNear, 3 * young);
  reopen();
  fetch(kFar, kEntriesInLog);
  EXPECT_TRUE(holds_all(kNear, 2 * young + 1, 3 * young));
  EXPECT_FALSE(holds(kNear, young));
}

TEST_F(CatchingUpTest, FullEntriesMayHaveComeFasterThanTheLimitOnEntries) {
  const SourceRate rate{.bytes_per_s = 10 * kMaxDataBytes / 2, .entries_per_s = 2};
  options.rates = {{kNear, rate}, {kFar, kRate}};
  reopen();
  data_bytes = 34'000;
  const uint64_t young = log->least_retention() / 110ms;
  fetch(kNear, young);
  fetch(kFar, 2 * kEntriesInLog);
  EXPECT_TRUE(holds_all(kNear, 1, young));
}

TEST_F(CatchingUpTest, ASmallDiskShortensTheLeastTime) {
  ASSERT_EQ(log->least_retention(), least_time);
  disk.set_capacity(12 * MiB);
  reopen();
  fetch(kNear, 1);
  EXPECT_LT(log->least_retention(), least_time);
}

TEST_F(CatchingUpTest, ACrashInAnyTurnOfARewriteLosesNoneOfThem) {
  options.limits.scanned_bytes = 0;
  data_bytes = kLargeBytes;
  fetch(kNear, 50);
  int crashes = 0;
  while (log->next(kFar).value < kEntriesInLog) {
    ASSERT_NO_FATAL_FAILURE(take_turn(kFar));
    if (!log->congested(kFar)) continue;
    ASSERT_LT(++crashes, 100);
    ASSERT_NO_FATAL_FAILURE(take_turn(kFar));
    disk.crash();
    reopen();
    ASSERT_TRUE(holds_all(kNear, 1, 50)) << crashes;
  }
  EXPECT_GT(crashes, 2);
  EXPECT_FALSE(log->has_holes());
}

TEST_F(CatchingUpTest, ADamagedEntryBecomesAHoleAndHoldsNothingUp) {
  fetch(kNear, 5);
  rot(entry(kNear, 3));
  data_bytes = kLargeBytes;
  fetch(kFar, kEntriesInLog);
  EXPECT_THAT(log->holes(kNear), ElementsAre(Hole{Index(3), Index(4)}));
  fill(kNear, 5);
  EXPECT_THAT(subscribe(kNear), ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(CatchingUpTest, ANodeThatKeepsUpRewritesNothing) {
  data_bytes = kLargeBytes;
  for (uint64_t i = 1; i <= kEntriesInLog; ++i, now += 100ms) {
    for (const Source source : {kNear, kFar}) {
      ASSERT_FALSE(log->congested(source));
      ASSERT_NO_FATAL_FAILURE(take_turn(source));
    }
  }
  EXPECT_GT(log->floor(kNear), Index(1));
}

// Three sources send within their rates. The node is often away, and then fetches all at once.
class OutagesTest : public CatchingUpTest, public testing::WithParamInterface<int> {
 protected:
  OutagesTest() {
    options.limits.scanned_bytes = 0;
    options.rates = {{kNear, {200'000, 100}}, {kFar, {2'000'000, 70}}, {Source(3), {600'000, 20}}};
    least_time = Retention(options.limits).least_time({2'800'000, 190});
    reopen();
  }

  uint64_t below(uint64_t limit) { return random() % limit; }
  void let_a_tenth_of_a_second_pass() {
    now += 100ms;
    for (const auto& [source, rate] : options.rates) {
      if (below(40) == 0) is_quiet[source] = !is_quiet[source] && source != kFar;
      for (uint64_t i = 0; i < (is_quiet[source] ? 0 : rate.entries_per_s / 10); ++i) {
        data_bytes = (rate.bytes_per_s / rate.entries_per_s - 500) >> below(2);
        published[source].push_back(now);
        entry(source, published[source].size());
      }
    }
  }
  // False once it has caught up.
  bool fetch_some() {
    bool lacks_any = false;
    for (const auto& [source, times] : published) {
      for (uint64_t left = source == kFar ? 2 : below(20); left > 0; --left) {
        const uint64_t next = log->next(source).value;
        if (next <= times.size() && !log->congested(source)) log->append(entry(source, next));
      }
      lacks_any |= log->next(source).value <= times.size();
    }
    if (auto commit = log->begin_commit(now)) {
      EXPECT_TRUE(commit->run());
      log->finish_commit(std::move(commit));
    }
    most_used_bytes = std::max(most_used_bytes, disk.used_bytes());
    EXPECT_TRUE(do_chores(*log, now));
    return lacks_any;
  }

  std::mt19937_64 random{static_cast<uint64_t>(GetParam())};
  std::map<Source, std::vector<WallTime>> published;
  std::map<Source, bool> is_quiet;
};

TEST_P(OutagesTest, NothingIsTrimmedWithinTheLeastTimeOfItsPublication) {
  const bool crashes = GetParam() % 2 == 1;
  for (int outages = 0; outages < 4; ++outages) {
    for (uint64_t left = below(200); left > 0; --left) let_a_tenth_of_a_second_pass();
    for (int ticks = 0; ticks < 30; ++ticks) {
      for (int turns = 0; fetch_some(); ++turns) {
        ASSERT_LT(turns, 10'000);
        if (!crashes || below(log->congested(kFar) ? 20 : 500) > 0) continue;
        disk.crash();
        reopen();
      }
      for (const auto& [source, times] : published) {
        const uint64_t floor = log->floor(source).value;
        ASSERT_TRUE(floor == 1 || now - times[floor - 2] >= least_time) << source.value;
      }
      let_a_tenth_of_a_second_pass();
    }
    for (const auto& [source, times] : published) {
      ASSERT_TRUE(holds_all(source, log->floor(source).value, log->next(source).value - 1));
    }
  }
  EXPECT_THAT(log->findings(), IsEmpty());
  // Large commits overrun a segment, and a crash may leave files that the next trim removes.
  const uint64_t overrun_bytes = (crashes ? 3 : 1) * options.limits.segment_bytes;
  EXPECT_LE(most_used_bytes, options.limits.retain_bytes + overrun_bytes);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OutagesTest, testing::Range(0, 6));

}  // namespace
}  // namespace toruscast
