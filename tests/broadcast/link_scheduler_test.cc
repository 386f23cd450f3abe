#include "broadcast/link_scheduler.h"

#include <gtest/gtest.h>

#include <deque>

namespace toruscast {
namespace {

constexpr Port kPort{0};
constexpr Port kOtherPort{1};
constexpr size_t kEndless = SIZE_MAX;

// Two links. Each flow sends Pulled frames with its own number as their source.
struct RecordingLinks final : Links {
  void send(Port port, const Frame& frame) override {
    if (const Ping* ping = std::get_if<Ping>(&frame)) {
      last_ping[port.value] = ping->number;
      ++pings;
    } else if (const Pulled* pulled = std::get_if<Pulled>(&frame)) {
      senders[port.value].push_back(pulled->source.value);
    } else {
      if (const Pong* pong = std::get_if<Pong>(&frame)) last_pong = *pong;
      ++control_frames;
    }
  }
  bool has_room(Port port) const override { return !full[port.value]; }

  std::array<std::vector<uint32_t>, 2> senders;
  std::array<uint32_t, 2> last_ping{};
  Pong last_pong;
  size_t pings = 0;
  size_t control_frames = 0;
  PortSet full;
};

struct TestFlow final : Flow {
  TestFlow(LinkScheduler& through, uint32_t number, uint32_t weight, size_t frame_bytes)
      : Flow(weight), scheduler(through), source(number), payload(frame_bytes) {}

  bool has_next(Port port) const override { return frames_left[port.value] > 0; }
  bool send_next(Port port) override {
    if (is_stuck) return false;
    scheduler.send(port, Pulled{source, Index(), 0, payload});
    --frames_left[port.value];
    bytes_sent[port.value] += payload.size();
    return true;
  }

  LinkScheduler& scheduler;
  const Source source;
  const Bytes payload;
  std::array<size_t, 2> frames_left{};
  std::array<size_t, 2> bytes_sent{};
  bool is_stuck = false;
};

struct LinkSchedulerTest : testing::Test {
  LinkSchedulerTest() {
    scheduler.link_up(kPort);
    scheduler.link_up(kOtherPort);
  }

  void offer(TestFlow& flow, size_t frames, Port port = kPort) {
    flow.frames_left[port.value] = frames;
    scheduler.wake(flow);
  }

  void step() {
    scheduler.collect_credit(now += 1ms);
    scheduler.run({}, now);
  }

  // The neighbour reads all that it has been sent, so many times.
  void drain(int rounds, Port port = kPort) {
    for (; rounds > 0; --rounds) {
      scheduler.receive(port, Pong{links.last_ping[port.value]});
      step();
    }
  }

  RecordingLinks links;
  LinkScheduler scheduler{links, 2, 0};
  Time now{1h};
  TestFlow storm{scheduler, 1, 1, 8000};
  TestFlow quiet{scheduler, 2, 1, 200};
};

TEST_F(LinkSchedulerTest, SendsOneWindowAndThenWaitsForCredit) {
  offer(storm, kEndless);
  step();
  const size_t first = storm.bytes_sent[0];
  EXPECT_NEAR(first, LinkCredit::kFirstWindowBytes, storm.payload.size());
  step();
  EXPECT_EQ(storm.bytes_sent[0], first);
  drain(1);
  EXPECT_GT(storm.bytes_sent[0], first);
}

TEST_F(LinkSchedulerTest, FlowsShareALinkInBytesWhateverTheSizeOfTheirFrames) {
  TestFlow small{scheduler, 3, 1, 1000};
  offer(storm, kEndless);
  offer(small, kEndless);
  drain(10);
  EXPECT_NEAR(1.0 * small.bytes_sent[0] / storm.bytes_sent[0], 1, 0.05);
}

TEST_F(LinkSchedulerTest, FlowsShareALinkByTheirWeights) {
  TestFlow heavier{scheduler, 3, 3, 8000};
  TestFlow heaviest{scheduler, 4, kMostWeight, 8000};
  for (TestFlow* flow : {&storm, &heavier, &heaviest}) offer(*flow, kEndless);
  while (storm.bytes_sent[0] < 50 * storm.payload.size()) drain(1);
  EXPECT_NEAR(1.0 * heavier.bytes_sent[0] / storm.bytes_sent[0], 3, 0.15);
  EXPECT_NEAR(1.0 * heaviest.bytes_sent[0] / storm.bytes_sent[0], kMostWeight, kMostWeight / 20);
}

TEST_F(LinkSchedulerTest, AFlowThatWasIdleGoesFirst) {
  offer(storm, kEndless);
  drain(5);
  links.senders[0].clear();
  offer(quiet, 1);
  drain(1);
  EXPECT_EQ(links.senders[0].front(), quiet.source.value);
}

TEST_F(LinkSchedulerTest, AFlowSavesNothingUpWhileItIsIdle) {
  TestFlow late{scheduler, 3, 1, 8000};
  offer(storm, kEndless);
  drain(10);
  storm.bytes_sent = {};
  offer(late, kEndless);
  drain(1);
  EXPECT_NEAR(late.bytes_sent[0], storm.bytes_sent[0], 2 * storm.payload.size());
}

TEST_F(LinkSchedulerTest, WeightsHoldOnALinkWhoseWindowIsSmallerThanAFrame) {
  TestFlow storm{scheduler, 1, 1, 60000};
  TestFlow heavier{scheduler, 3, 3, 60000};
  offer(storm, kEndless);
  offer(heavier, kEndless);
  drain(2);
  const auto drain_slowly = [this](int rounds) {
    for (; rounds > 0; --rounds) {
      for (int steps = 0; steps < 14; ++steps) step();
      drain(1);
    }
  };
  drain_slowly(20);
  ASSERT_LT(scheduler.credit(kPort).window_bytes(), storm.payload.size());
  storm.bytes_sent = heavier.bytes_sent = {};
  drain_slowly(100);
  EXPECT_NEAR(1.0 * heavier.bytes_sent[0] / storm.bytes_sent[0], 3, 0.5);
}

TEST_F(LinkSchedulerTest, ManyQuietFlowsTogetherStayWithinTheWindow) {
  std::deque<TestFlow> others;
  for (uint32_t number = 3; number < 100; ++number) {
    offer(others.emplace_back(scheduler, number, 1, 4000), 1);
    step();
  }
  EXPECT_NEAR(scheduler.credit(kPort).sent(), LinkCredit::kFirstWindowBytes, 4100);
}

TEST_F(LinkSchedulerTest, AFlowThatCannotSendHoldsUpNoOtherAndIsAskedAgainWhenWoken) {
  quiet.is_stuck = true;
  offer(quiet, 1);
  offer(storm, 1);
  step();
  EXPECT_EQ(links.senders[0], std::vector{storm.source.value});
  quiet.is_stuck = false;
  scheduler.wake(quiet);
  step();
  EXPECT_EQ(links.senders[0].back(), quiet.source.value);
}

TEST_F(LinkSchedulerTest, ControlFramesNeedNoCreditAndMakeForFewMarks) {
  offer(storm, kEndless);
  for (int frame = 0; frame < 100'000; ++frame) {
    scheduler.send(kPort, Window{});
    step();
  }
  EXPECT_EQ(links.control_frames, 100'000u);
  EXPECT_LT(links.pings, 100u);
}

TEST_F(LinkSchedulerTest, RepairWaitsForCreditAndTakesAllOfAnIdleLink) {
  const Bytes entry(8000);
  const auto repair = [&] {
    size_t bytes = 0;
    for (; bytes < MiB && scheduler.has_room_for_repair(kPort); bytes += entry.size()) {
      scheduler.send(kPort, Fetched{entry});
    }
    return bytes;
  };
  step();
  EXPECT_NEAR(repair(), LinkCredit::kFirstWindowBytes, entry.size());
  EXPECT_EQ(repair(), 0u);
  drain(1);
  EXPECT_GT(repair(), LinkCredit::kFirstWindowBytes);
}

TEST_F(LinkSchedulerTest, RepairGetsAQuarterOfALinkOnWhichNoCreditIsEverLeft) {
  const Bytes entry(60'000);
  size_t repaired = 0;
  for (int frame = 0; frame < 1000; ++frame) {
    scheduler.send(kPort, Pulled{storm.source, Index(), 0, storm.payload});
    if (!scheduler.has_room_for_repair(kPort)) continue;
    scheduler.send(kPort, Fetched{entry});
    repaired += entry.size();
  }
  EXPECT_NEAR(1.0 * repaired / scheduler.credit(kPort).sent(), 0.25, 0.03);
}

TEST_F(LinkSchedulerTest, ANeighbourThatGrantsNoCreditHoldsUpOnlyItsOwnLink) {
  offer(storm, kEndless, kPort);
  offer(storm, 1000, kOtherPort);
  drain(100, kOtherPort);
  EXPECT_EQ(storm.frames_left[kOtherPort.value], 0u);
  EXPECT_LT(storm.bytes_sent[kPort.value], 2 * LinkCredit::kFirstWindowBytes);
}

TEST_F(LinkSchedulerTest, ANodeIsCongestedOnlyIfMoreLinksAreFullThanMayLie) {
  LinkScheduler wary{links, 2, /*fault_budget=*/1};
  TestFlow flow{wary, 3, 1, 8000};
  for (const Port port : {kPort, kOtherPort}) wary.link_up(port);
  const auto answer_after = [&](Duration delay, std::vector<Port> ports) {
    for (const Port port : ports) flow.frames_left[port.value] = kEndless;
    wary.wake(flow);
    for (int round = 0; round < 8; ++round) {
      for (const Time end = now + delay; now < end; wary.run({}, now))
        wary.collect_credit(now += 1ms);
      for (const Port port : ports) wary.receive(port, Pong{links.last_ping[port.value]});
    }
  };
  answer_after(2ms, {kPort, kOtherPort});
  flow.frames_left = {};
  answer_after(100ms, {kPort});
  EXPECT_FALSE(wary.is_congested(now));
  answer_after(100ms, {kPort, kOtherPort});
  EXPECT_TRUE(wary.is_congested(now));
}

TEST_F(LinkSchedulerTest, LongRestsAreNotTakenForAQueue) {
  offer(storm, kEndless);
  drain(3);
  const size_t window_bytes = scheduler.credit(kPort).window_bytes();
  for (int turn = 0; turn < 30; ++turn) {
    scheduler.receive(kPort, Pong{links.last_ping[kPort.value], /*step_gap_us=*/15'000});
    now += 14ms;
    step();
  }
  EXPECT_FALSE(scheduler.is_congested(now));
  EXPECT_GT(scheduler.credit(kPort).window_bytes(), window_bytes);
}

TEST_F(LinkSchedulerTest, PacketsThatWaitForACoreDoNotShrinkTheWindowButALongerQueueDoes) {
  const auto answer_after = [&](Duration delay) {
    for (int round = 0; round < 30; ++round) {
      const uint32_t number = links.last_ping[kPort.value];
      // A steady delay would be taken for the path's own.
      for (const Time end = now + delay - round % 2 * 3ms; now < end;) step();
      scheduler.receive(kPort, Pong{number});
      step();
    }
  };
  offer(storm, kEndless);
  drain(3);
  const size_t window_bytes = scheduler.credit(kPort).window_bytes();
  scheduler.set_packet_wait(20ms);
  answer_after(18ms);
  EXPECT_FALSE(scheduler.is_congested(now));
  EXPECT_GT(scheduler.credit(kPort).window_bytes(), window_bytes);

  answer_after(60ms);
  EXPECT_TRUE(scheduler.is_congested(now));
  EXPECT_EQ(scheduler.credit(kPort).window_bytes(), LinkCredit::kLeastWindowBytes);
}

TEST_F(LinkSchedulerTest, PacketsMayAlsoWaitForTheCoresOfANeighbourWithLongTurns) {
  offer(storm, kEndless);
  drain(3);
  const size_t window_bytes = scheduler.credit(kPort).window_bytes();
  for (int round = 0; round < 30; ++round) {
    const uint32_t number = links.last_ping[kPort.value];
    for (const Time end = now + 28ms - round % 2 * 3ms; now < end;) step();
    scheduler.receive(kPort, Pong{number, 10'000, {10'000}});
    step();
  }
  EXPECT_FALSE(scheduler.is_congested(now));
  EXPECT_GT(scheduler.credit(kPort).window_bytes(), window_bytes);
}

TEST_F(LinkSchedulerTest, ANeighboursIntervalIsBoundedAndCountsOnlyForItsOwnConnection) {
  scheduler.receive(kPort, Pong{0, 0, {UINT32_MAX}});
  step();
  EXPECT_EQ(scheduler.neighbours_interval(kPort), 100ms);
  EXPECT_EQ(scheduler.neighbours_interval(kOtherPort), 0s);
  scheduler.link_down(kPort);
  EXPECT_EQ(scheduler.neighbours_interval(kPort), 0s);
}

TEST_F(LinkSchedulerTest, AnAnswerOwnsUpToTheWholeRestAlthoughThatWasInterrupted) {
  for (int i = 0; i < 100; ++i) scheduler.collect_credit(now += 5ms);
  for (int i = 0; i < 4; ++i) scheduler.collect_credit(now += 100us);
  scheduler.pong(kPort, 1);
  EXPECT_NEAR(links.last_pong.step_gap_us, 5000, 500);
}

TEST_F(LinkSchedulerTest, CreditForWhatWasNeverReadDoesNotOverfillTheSocket) {
  offer(storm, kEndless);
  step();
  const size_t sent = storm.bytes_sent[0];
  links.full.set(kPort.value);
  drain(5);
  EXPECT_EQ(storm.bytes_sent[0], sent);
  links.full.reset();
  step();
  EXPECT_GT(storm.bytes_sent[0], sent);
}

TEST_F(LinkSchedulerTest, ALinkThatComesBackHasFreshCreditAndFairShares) {
  TestFlow late{scheduler, 3, 1, 8000};
  offer(storm, kEndless);
  drain(10);
  scheduler.link_down(kPort);
  storm.bytes_sent = {};
  offer(storm, kEndless);
  step();
  EXPECT_EQ(storm.bytes_sent[0], 0u);

  scheduler.link_up(kPort);
  offer(storm, kEndless);
  offer(late, kEndless);
  step();
  EXPECT_GT(storm.bytes_sent[0], 0u);
  EXPECT_NEAR(late.bytes_sent[0], storm.bytes_sent[0], 2 * storm.payload.size());
}

}  // namespace
}  // namespace toruscast
