// What a response brings, and when a node asks for one.
#include "tests/quorum/rig.h"

namespace toruscast::quorum {
namespace {

class Dating : public testing::Test, public Rig {
 protected:
  void SetUp() override { run_for(3100ms); }

  uint64_t challenges_during(Duration length) {
    const uint64_t before = reader.service->status(now).challenges;
    run_for(length);
    return (reader.service->status(now).challenges - before) / sentinels.size();
  }
  // The sentinels get an entry that they have no other reason to state before their next heartbeat.
  void log_and_challenge() {
    log_everywhere(last = entry_after(last, "", /*is_awaited=*/false));
    reader.service->challenge();
  }
  void change_responses(const std::function<void(Response&)>& change) {
    for (Node& node : nodes) {
      node.on_send = [change](Port, Bytes& frame) {
        if (std::optional<Response> response = decode_as<Response>(frame)) {
          change(*response);
          frame = encode_as_frame(*response);
        }
        return true;
      };
    }
  }
  void expect_fresh_positions_within(Duration limit) {
    for (int round = 0; round < 3; ++round) {
      const Time asked = now;
      log_and_challenge();
      run_for(limit);
      EXPECT_GE(reader.service->fresh_as_of(kSource), asked);
      EXPECT_EQ(reader.service->settled(kSource), last->index());
    }
  }

  Node& reader = *others[20];
  EntryPtr last;
  const Duration round_trip = 2 * shape.diameter() * kHop + 2 * kHop;
};

TEST_F(Dating, AResponseBringsFreshPositionsToItsChallengerAlone) {
  const auto checked_by_others = [&] {
    uint64_t count = 0;
    for (const Node& node : nodes)
      count += &node == &reader ? 0 : node.service->status(now).statements_checked;
    return count;
  };
  const uint64_t before = checked_by_others();
  expect_fresh_positions_within(round_trip);
  EXPECT_EQ(checked_by_others(), before);
  run_for(kHeartbeatInterval);
  for (const Node& node : nodes) EXPECT_EQ(node.service->settled(kSource), last->index());
}

TEST_F(Dating, ANodeThatStartsLearnsOfAllThatTheSentinelsHave) {
  stop(reader);
  log_on(sentinels, entry_after(nullptr, "", /*is_awaited=*/false));
  start(reader);
  run_for(2 * round_trip);
  EXPECT_EQ(reader.service->held_by_quorum(kSource), Index(1));
  EXPECT_EQ(reader.service->fresh_as_of(kSource), std::nullopt);
}

// Relays of release 0.3.0 do this.
TEST_F(Dating, AnEnclosureThatIsTakenOutCostsASecondRoundTrip) {
  change_responses([](Response& response) { response.enclosure = {}; });
  expect_fresh_positions_within(2 * round_trip);
}

TEST_F(Dating, AForgedEnclosureCountsForNothingAndSilencesNoLink) {
  const Bytes statement = encode_statement(
      {.version = {1000, 1, 1},
       .positions = {{.source = kSource, .last = {Index(99)}, .held = Index(99)}}});
  const Bytes signature(64, 1);
  Bytes forged;
  change_responses([&](Response& response) {
    forged = encode_as_frame(SignedStatement{response.sentinel, statement, signature});
    response.enclosure = {forged};
  });
  // These are more than the bad signatures that a link is allowed.
  for (int round = 0; round < kBadSignatureBurst; ++round) {
    expect_fresh_positions_within(2 * round_trip);
    EXPECT_EQ(reader.service->logged_elsewhere(kSource), last->index());
  }
  for (const Node& node : nodes) EXPECT_EQ(node.bad_frames, 0U);
}

TEST_F(Dating, ACalmNodeChallengesOnlyForDrift) {
  EXPECT_EQ(challenges_during(kRedateInterval / 2), 0U);
  EXPECT_LE(challenges_during(kRedateInterval), 1U);
}

TEST_F(Dating, NewsThatIsLateNowAndThenCausesOnlyARationOfChallenges) {
  std::deque<std::tuple<Time, Node*, Port, Bytes>> queued;
  Duration delay{};
  for (Port port; port.value < shape.links(); ++port) {
    Node& sender = neighbour(reader, port);
    sender.on_send = [&, from = &sender, back = shape.opposite(port)](Port to, Bytes& frame) {
      if (to == back) queued.emplace_back(now + delay, from, to, frame);
      return to != back;
    };
  }
  const uint64_t before = reader.service->status(now).challenges;
  for (Duration time{}; time < 2min; time += 10ms) {
    delay = time % 6s < 4s ? 600ms : 0ms;
    for (; !queued.empty() && std::get<Time>(queued.front()) <= now; queued.pop_front()) {
      const auto& [at, sender, port, frame] = queued.front();
      sender->inject(port, frame);
    }
    run_for(10ms);
  }
  EXPECT_LE((reader.service->status(now).challenges - before) / sentinels.size(),
            static_cast<uint64_t>(kFruitlessChallengeBurst + 2min / kFruitlessChallengeInterval));
}

// The same happens to every node when the sentinels' clocks stand still, as in a paused machine.
TEST_F(Dating, EachJumpOfAClockIsMendedWithinSeconds) {
  for (int jump = 0; jump < 3 * kFruitlessChallengeBurst; ++jump) {
    reader.clock_lead += 10s;
    run_for(kFreshFor + 2 * kHeartbeatInterval);
    EXPECT_LT(reader.age() + reader.clock_lead, kOverdueAfter) << jump;
  }
}

TEST_F(Dating, ALooseFirstDateIsTightened) {
  // Its challenges wait for three seconds before they leave, as they would in a full socket.
  std::vector<std::pair<Port, Bytes>> waiting;
  reader.on_send = [&](Port port, Bytes& frame) {
    if (is_frame<Challenge>(frame)) waiting.emplace_back(port, frame);
    return !is_frame<Challenge>(frame);
  };
  start(reader);
  run_for(10ms);
  const std::vector<std::pair<Port, Bytes>> first = waiting;
  run_for(3s);
  for (const auto& [port, frame] : first) reader.inject(port, frame);
  run_for(round_trip);
  EXPECT_GT(reader.age(), 3s);
  EXPECT_LT(reader.age(), 4s);
  reader.on_send = nullptr;
  run_for(4 * kFreshFor);
  EXPECT_LT(reader.age(), kOverdueAfter);
}

}  // namespace
}  // namespace toruscast::quorum
