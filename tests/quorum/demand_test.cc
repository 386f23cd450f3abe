// A stream of state costs a node prompt statements only while a reader waits on it or behind it.
#include "tests/quorum/rig.h"

namespace toruscast::quorum {
namespace {

class Demand : public testing::Test, public Rig {
 protected:
  static constexpr uint64_t kSentinels = 16;

  Demand() : Rig("5x5x5") {
    for (Node& node : nodes) node.settings.level = kFourthLevel;
  }
  void SetUp() override { run_for(3100ms); }
  void TearDown() override {
    for (const Node& node : nodes) EXPECT_EQ(node.bad_frames, 0U);
  }

  // The `waiting` nodes each have a reader for every change.
  void stream(Duration length, Duration gap = 16ms) {
    for (const Time end = now + length; now < end; run_for(gap)) {
      log_everywhere(last = entry_after(last));
      for (Node* node : waiting) node->await(last->index());
    }
  }
  // What each node checks during that, in rising order.
  std::vector<uint64_t> checks_during(const std::function<void()>& work) {
    std::vector<uint64_t> checks;
    for (const Node& node : nodes) checks.push_back(node.service->status(now).signature_checks);
    work();
    for (size_t place = 0; place < nodes.size(); ++place)
      checks[place] = nodes[place].service->status(now).signature_checks - checks[place];
    std::ranges::sort(checks);
    return checks;
  }
  Duration wait_of(Node& node) {
    const Time began = now;
    for (; node.service->settled(kSource) < last->index() && now < began + 3s; run_for(kHop))
      node.await(last->index());
    return now - began;
  }
  static bool withhold(Port /*port*/, Bytes& frame) { return !is_frame<SignedStatement>(frame); }
  Duration round_trip() const { return 2 * shape.diameter() * link_delay; }

  Node& reader = *others[20];
  std::vector<Node*> waiting;
  EntryPtr last;
};

TEST_F(Demand, WithoutReadersALightStreamCostsOneStatementOfEachSentinelASecond) {
  stream(3s);
  EXPECT_LE(checks_during([this] { stream(2s); }).back(), 2 * kSentinels + 2);
  run_for(kHeartbeatInterval);
  for (const Node& node : nodes) EXPECT_EQ(node.service->settled(kSource), last->index());
}

TEST_F(Demand, ThePeakCostsNoMore) {
  stream(3s);
  EXPECT_LE(checks_during([this] { stream(1s, kHop); }).back(), kSentinels + 2);
}

TEST_F(Demand, SentinelsTakeTurnsOnceAStreamHasBegun) {
  stream(3s);
  for (int tenth = 0; tenth < 10; ++tenth)
    EXPECT_LE(checks_during([this] { stream(100ms, 20ms); }).back(), 3U);
}

TEST_F(Demand, ALoneChangeAfterAStreamSettlesEverywhereAtOnce) {
  stream(1s);
  run_for(400ms);
  log_everywhere(last = entry_after(last));
  run_for(round_trip());
  for (const Node& node : nodes) EXPECT_EQ(node.service->settled(kSource), last->index());
}

// The nodes of release 0.4.0 never ask.
TEST_F(Demand, AtLevelThreeEveryNodeIsToldOfAStreamPromptly) {
  for (Node& node : nodes) node.settings.level = kThirdLevel;
  stream(1500ms);
  run_for(kPipelinedInterval);
  for (const Node& node : nodes) EXPECT_EQ(node.service->settled(kSource), last->index());
}

TEST_F(Demand, AReaderThatComesDuringAStreamWaitsForOneRoundTrip) {
  for (int round = 0; round < 4; ++round) {
    stream(730ms);
    EXPECT_LE(wait_of(reader), round_trip() + 2 * kHop);
  }
}

TEST_F(Demand, AReaderOnASentinelWaitsNoLonger) {
  stream(730ms);
  EXPECT_LE(wait_of(*sentinels[3]), round_trip() + 2 * kHop);
}

TEST_F(Demand, AReaderCostsOnlyItsPathsAndOnlyWhileItWaits) {
  stream(3s);
  waiting = {&reader};
  const std::vector<uint64_t> checks = checks_during([this] { stream(1s); });
  EXPECT_LE(checks[checks.size() / 2], kSentinels + 2);
  EXPECT_LE(wait_of(reader), kPipelinedInterval);
  waiting.clear();
  stream(kInterimLease + 100ms);
  EXPECT_LE(checks_during([this] { stream(1s); }).back(), kSentinels + 2);
}

TEST_F(Demand, AmongSlowHopsAllNodesWaitAndEachTakesEveryStatementOnce) {
  link_delay = 20ms;
  for (Node& node : nodes) {
    node.service->note_round_trip(round_trip());
    waiting.push_back(&node);
  }
  stream(1500ms);
  uint64_t sent = 0;
  for (Node& node : nodes) {
    node.on_send = [&](Port, Bytes& frame) {
      sent += is_frame<SignedStatement>(frame);
      return true;
    };
  }
  const std::vector<uint64_t> checks = checks_during([this] { stream(1s); });
  EXPECT_LE(checks.back(), kSentinels * (1s / round_trip() + 2));
  EXPECT_LE(sent, (checks.back() + kSentinels / 2) * nodes.size());
  EXPECT_LE(wait_of(reader), 2 * round_trip());
}

TEST_F(Demand, ANodeThatLacksEntriesAsksForNothingAndDelaysNoNeighbour) {
  stream(1s);
  const Index stuck_at = last->index();
  const auto stream_past_reader = [&](Duration length) {
    for (const Time end = now + length; now < end; run_for(20ms)) {
      last = entry_after(last);
      for (Node& node : nodes) {
        if (&node != &reader) log_on(std::array{&node}, last);
      }
      reader.await(stuck_at);
      for (Node* node : waiting) node->await(last->index());
    }
  };
  stream_past_reader(2s);
  EXPECT_LE(checks_during([&] { stream_past_reader(1s); }).back(), kSentinels + 2);
  for (Port port; port.value < shape.links(); ++port) waiting.push_back(&neighbour(reader, port));
  stream_past_reader(500ms);
  for (Node* node : waiting) EXPECT_LE(wait_of(*node), kPipelinedInterval);
}

TEST_F(Demand, AReaderOnANodeThatAlwaysLagsALittleGetsItsValues) {
  std::deque<EntryPtr> late;
  for (int round = 0; round < 60; ++round, run_for(50ms)) {
    log_on(sentinels, late.emplace_back(last = entry_after(last)));
    if (late.size() <= 3) continue;
    log_on(std::array{&reader}, late.front());
    reader.await(late.front()->index());
    ASSERT_GE(reader.service->settled(kSource) + 8, late.front()->index());
    late.pop_front();
  }
}

TEST_F(Demand, TwoLiarsThatWithholdStatementsDelayAReaderByOneTimeout) {
  size_t place = 0;
  for (Port first; first.value < shape.links(); ++first) {
    for (Port second = first + 1; second.value < shape.links(); ++second) {
      Node& node = *others[place += 7];
      stream(430ms);
      for (const Port port : {first, second}) neighbour(node, port).on_send = withhold;
      EXPECT_LE(wait_of(node), kSettleTimeout + kPipelinedInterval + 2 * round_trip());
      for (const Port port : {first, second}) neighbour(node, port).on_send = nullptr;
    }
  }
}

TEST_F(Demand, WithOneHonestNeighbourAReaderWaitsUntilTheNewsIsOverdue) {
  stream(1230ms);
  for (Port port; port.value < 5; ++port) neighbour(reader, port).on_send = withhold;
  EXPECT_LE(wait_of(reader), kOverdueAfter + round_trip());
}

TEST_F(Demand, ALiarThatAsksEverybodyForEverythingCostsOnlyItsNeighboursPaths) {
  stream(3s);
  const Bytes subscription = encode_as_frame(Subscription{UINT32_MAX, kFirstManifest});
  reader.on_send = [](Port, Bytes& frame) { return !is_frame<Subscription>(frame); };
  reader.inject_everywhere(subscription);
  const std::vector<uint64_t> checks = checks_during([this] { stream(1s); });
  RecordProperty("median", static_cast<int>(checks[checks.size() / 2]));
  EXPECT_LE(checks[checks.size() / 3], kSentinels + 2);
  EXPECT_LE(checks.back(), kSentinels * (kStatementsPerS + kStatementBurst));
}

}  // namespace
}  // namespace toruscast::quorum
