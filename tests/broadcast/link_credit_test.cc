#include "broadcast/link_credit.h"

#include <gtest/gtest.h>

#include <deque>

namespace toruscast {
namespace {

constexpr size_t kFrameBytes = 1000;

// On a slow link even the least window takes longer than the target.
Duration short_queue(uint64_t bytes_per_s) {
  return std::max<Duration>(3 * LinkCredit::kTargetQueueing,
                            Duration(2s) * LinkCredit::kLeastWindowBytes / bytes_per_s);
}

struct LinkCreditTest : testing::Test {
  // Sends as the scheduler does, until the credit is used up. Returns the numbers of the marks.
  std::vector<uint32_t> fill() {
    std::vector<uint32_t> marks;
    for (;; credit.note_sent(kFrameBytes)) {
      if (credit.needs_mark()) marks.push_back(credit.mark(now));
      if (!credit.has_credit()) return marks;
    }
  }

  void answer(uint32_t number, Time at) { credit.acknowledge(number, /*step_gaps=*/0s, at); }

  struct Outcome {
    double share_of_rate;
    Duration queueing;  // the longest that a frame waited for the link
  };

  // A sender that always has more, on a link with this rate and this round trip when it is empty.
  Outcome saturate(uint64_t bytes_per_s, Duration round_trip, Duration length) {
    const Duration frame_time = Duration(1s) * kFrameBytes / bytes_per_s;
    Duration busy{};
    Duration queueing{};
    for (const Time end = now + length; now < end;) {
      for (;; credit.note_sent(kFrameBytes)) {
        link_free_at = std::max(link_free_at, now);
        if (credit.needs_mark()) answers.emplace_back(link_free_at + round_trip, credit.mark(now));
        if (!credit.has_credit()) break;
        queueing = std::max<Duration>(queueing, link_free_at - now);
        link_free_at += frame_time;
        busy += frame_time;
      }
      credit.note_blocked();
      if (answers.empty()) {
        ADD_FAILURE() << "The link has no credit, and no mark that could return it.";
        break;
      }
      now = std::max(now, answers.front().first);
      answer(answers.front().second, now);
      answers.pop_front();
    }
    return {1.0 * busy / length, queueing};
  }

  LinkCredit credit;
  Time now{1h};
  Time link_free_at;
  std::deque<std::pair<Time, uint32_t>> answers;
};

TEST_F(LinkCreditTest, RunsOutAfterAWindowAndComesBackWithAnAnswer) {
  credit.note_sent(credit.window_bytes() - 1);
  EXPECT_TRUE(credit.has_credit());
  credit.note_sent(1);
  EXPECT_FALSE(credit.has_credit());
  ASSERT_TRUE(credit.needs_mark());
  const uint32_t mark = credit.mark(now);
  EXPECT_FALSE(credit.needs_mark());
  EXPECT_FALSE(credit.is_acknowledged(mark));
  answer(mark, now + 1ms);
  EXPECT_TRUE(credit.is_acknowledged(mark));
  EXPECT_TRUE(credit.has_credit());
}

TEST_F(LinkCreditTest, AnAnswerCoversTheMarksBeforeItAndNoneAfter) {
  const std::vector<uint32_t> marks = fill();
  ASSERT_GE(marks.size(), 3u);
  answer(marks[1], now + 1ms);
  EXPECT_TRUE(credit.is_acknowledged(marks[0]));
  EXPECT_FALSE(credit.is_acknowledged(marks[2]));
}

TEST_F(LinkCreditTest, AnswersToOldMarksOrToOnesNeverSentGrantNothing) {
  const uint32_t old = fill().back();
  answer(old, now += 1ms);
  const uint32_t last = fill().back();
  const size_t window = credit.window_bytes();
  for (const uint32_t number : {0u, old - 1, old, last + 1, last + (1u << 31), UINT32_MAX}) {
    credit.note_blocked();
    answer(number, now += 1ms);
    EXPECT_FALSE(credit.has_credit()) << number;
    EXPECT_EQ(credit.window_bytes(), window) << number;
  }
}

TEST_F(LinkCreditTest, ANeighbourThatNeverAnswersIsOwedFewMarksAndMayStillAnswerTheLast) {
  uint32_t last = 0;
  for (int frame = 0; frame < 10'000; ++frame) {
    credit.note_sent(credit.window_bytes());
    last = credit.mark(now += 1ms);
  }
  EXPECT_LT(last, 100u);
  EXPECT_FALSE(credit.needs_mark());

  answer(last, now);
  ASSERT_TRUE(credit.needs_mark());
  answer(credit.mark(now), now + 1ms);
  EXPECT_TRUE(credit.has_credit());
}

TEST_F(LinkCreditTest, ALiarsTimingKeepsTheWindowWithinItsBounds) {
  for (const Duration delay : {Duration(0s), Duration(1h)}) {
    for (int round = 0; round < 50; ++round) {
      for (const uint32_t mark : fill()) {
        credit.note_blocked();
        answer(mark, now += delay);
        ASSERT_GE(credit.window_bytes(), LinkCredit::kLeastWindowBytes);
        ASSERT_LE(credit.window_bytes(), LinkCredit::kMostWindowBytes);
      }
    }
  }
}

TEST_F(LinkCreditTest, TheWindowGrowsOnlyWhileSomethingWaitsForIt) {
  for (int round = 0; round < 50; ++round) answer(fill().back(), now += 100us);
  EXPECT_EQ(credit.window_bytes(), LinkCredit::kFirstWindowBytes);
}

TEST_F(LinkCreditTest, KeepsALinkBusyWithAShortQueue) {
  for (const uint64_t bytes_per_s : {2'000'000, 12'500'000, 100'000'000}) {
    for (const Duration round_trip : {100us, 2000us, 10'000us}) {
      SCOPED_TRACE(testing::Message() << bytes_per_s << " B/s, " << round_trip / 1us << " us");
      credit = {};
      answers.clear();
      now += 1s;
      answer(credit.mark(now - round_trip), now);  // a ping on the idle link
      saturate(bytes_per_s, round_trip, 1s);
      const Outcome outcome = saturate(bytes_per_s, round_trip, 1s);
      EXPECT_GT(outcome.share_of_rate, 0.9);
      EXPECT_LT(outcome.queueing, round_trip + short_queue(bytes_per_s));
    }
  }
}

TEST_F(LinkCreditTest, FollowsALinkThatSlowsDownAndSpeedsUp) {
  saturate(100'000'000, 200us, 1s);
  saturate(2'000'000, 200us, 2s);
  EXPECT_LT(saturate(2'000'000, 200us, 1s).queueing, short_queue(2'000'000));
  saturate(100'000'000, 200us, 100ms);
  EXPECT_GT(saturate(100'000'000, 200us, 1s).share_of_rate, 0.9);
}

TEST_F(LinkCreditTest, ASlowLinkDoesNotTakeItsOwnQueueForThePath) {
  constexpr uint64_t kBytesPerS = 2'000'000;
  const Duration least_window = Duration(1s) * LinkCredit::kLeastWindowBytes / kBytesPerS;
  saturate(100'000'000, 200us, 1s);
  saturate(kBytesPerS, 200us, 2s);
  const Duration queueing = saturate(kBytesPerS, 200us, 1s).queueing;
  EXPECT_LT(queueing, least_window + LinkCredit::kTargetQueueing);
}

TEST_F(LinkCreditTest, FollowsAPathThatGrowsLonger) {
  saturate(12'500'000, 200us, 1s);
  saturate(12'500'000, 50ms, 10s);
  EXPECT_GT(saturate(12'500'000, 50ms, 1s).share_of_rate, 0.9);
}

TEST_F(LinkCreditTest, ALinkThatSendsLittleTellsALongerPathFromAQueue) {
  const auto ping = [this](Duration round_trip) {
    const uint32_t mark = credit.mark(now);
    answer(mark, now += round_trip);
    return credit.has_long_queue();
  };
  ping(200us);
  for (const int ms : {400, 380, 420, 390, 440, 400, 370, 410}) EXPECT_TRUE(ping(ms * 1ms));
  for (const int ms : {401, 400, 403}) ping(ms * 1ms);
  EXPECT_FALSE(ping(402ms));
  EXPECT_EQ(credit.least_round_trip(), 400ms);
}

TEST_F(LinkCreditTest, TheQueueStaysShortThroughALongOverload) {
  saturate(12'500'000, 200us, 120s);
  EXPECT_LT(saturate(12'500'000, 200us, 1s).queueing, 3 * LinkCredit::kTargetQueueing);
}

}  // namespace
}  // namespace toruscast
