// How statements travel and are dated: what that costs, and what liars and failures can do to it.
#include "tests/quorum/rig.h"

namespace toruscast::quorum {
namespace {

class Spread : public testing::Test, public Rig {
 protected:
  void SetUp() override { run_for(3s); }

  Bytes sign(SentinelId sentinel, const Statement& statement, const Node& signer) {
    const Bytes bytes = encode_statement(statement);
    const Bytes signature =
        signer.settings.node_signer->sign(signed_text(signer.settings, sentinel, bytes));
    return encode_as_frame(SignedStatement{sentinel, bytes, signature});
  }
  size_t heard_by(const Node& node) {
    return std::ranges::count_if(node.service->status(now).sentinels, &SentinelStatus::is_heard);
  }
  // The reader's neighbours but for one.
  void make_liars(const std::function<bool(Port, Bytes&)>& on_send) {
    for (Port port; port.value < 5; ++port) neighbour(reader, port).on_send = on_send;
    for (Node* node : sentinels) {
      if (node->on_send) ++lying_sentinels;
    }
  }

  Node& reader = *others[20];
  size_t lying_sentinels = 0;
};

TEST_F(Spread, AnIdleNodeGetsOneFrameASecondAndOneSignatureAMinuteFromEachSentinel) {
  const uint64_t frames = frames_sent;
  const uint64_t checks = signature_checks();
  EXPECT_LT(worst_age_during(61s), kHeartbeatInterval + 100ms);
  EXPECT_LE(frames_sent - frames, 61 * sentinels.size() * nodes.size());
  EXPECT_LE(signature_checks() - checks, sentinels.size() * nodes.size());
}

class SpreadOnABeat : public Spread {
 protected:
  SpreadOnABeat() {
    for (Node& node : nodes) node.settings.beat = beat;
  }

  // For each tenth of a second after the next beat, by how much a count grows in it.
  std::vector<uint64_t> by_tenths(const std::function<uint64_t()>& count) {
    run_for(beat.next_after(now + 1ms) - 1ms - now);
    std::vector<uint64_t> growth(10);
    for (uint64_t& each : growth) {
      const uint64_t before = count();
      run_for(100ms);
      each = count() - before;
    }
    return growth;
  }

  const Beat beat{now + 370ms};
};

TEST_F(SpreadOnABeat, IdleSentinelsMoveToItWithOneStatementAndAgeNoNode) {
  const uint64_t checks = signature_checks();
  EXPECT_LT(worst_age_during(20s), kHeartbeatInterval + 100ms);
  EXPECT_LE(signature_checks() - checks, sentinels.size() * nodes.size());
  const std::vector<uint64_t> frames = by_tenths([this] { return frames_sent; });
  EXPECT_GT(frames.front(), 0u);
  EXPECT_EQ(std::ranges::count(frames, 0u), 9);
}

TEST_F(SpreadOnABeat, BusySentinelsTakeTurns) {
  run_for(10s);
  EntryPtr last;
  const auto log_and_count = [&] {
    log_everywhere(last = entry_after(last, "", /*is_awaited=*/false));
    return signature_checks();
  };
  by_tenths(log_and_count);
  by_tenths(log_and_count);
  const std::vector<uint64_t> checks = by_tenths(log_and_count);
  EXPECT_GT(std::ranges::min(checks), 0u);
  EXPECT_LE(std::ranges::max(checks), 2 * nodes.size());
}

TEST_F(Spread, TheAllowanceForDriftNeverAgesANode) {
  run_for(20min);
  EXPECT_LT(worst_age_during(3s), kOverdueAfter);
}

TEST_F(Spread, ANodeThatStartsIsFreshAfterOneRoundTripAndAsOfNoEarlier) {
  run_for(300ms);
  const Time started = now;
  start(reader);
  run_for(2 * kHop);
  EXPECT_EQ(reader.service->fresh_as_of(kSource), std::nullopt);
  run_for(2 * shape.diameter() * kHop + 2 * kHop);
  EXPECT_GE(reader.service->fresh_as_of(kSource), started);
}

TEST_F(Spread, AChallengeMakesANodeFreshAsOfNow) {
  run_for(500ms);
  const Time asked = now;
  reader.service->challenge();
  reader.wake_at = now;
  run_for(2 * shape.diameter() * kHop + kHop);
  EXPECT_GE(reader.service->fresh_as_of(kSource), asked);
}

TEST_F(Spread, ASuspensionAgesEverything) {
  reader.service->note_suspension(1h);
  EXPECT_GT(reader.age(), 1h);
  reader.wake_at = now;
  run_for(50ms);
  EXPECT_LT(reader.age(), 100ms);
}

TEST_F(Spread, FreshnessTakesElevenSentinelsAndNotTen) {
  for (Node* node : std::span(sentinels).first(5)) stop(*node);
  run_for(3s);
  EXPECT_LT(reader.age(), kFreshFor);
  stop(*sentinels[5]);
  run_for(3s);
  EXPECT_GT(reader.age(), kFreshFor);
}

TEST_F(Spread, APlaneThatDiesLeavesTheRestFresh) {
  for (Node& node : nodes) {
    if (shape.coordinates(node.settings.self)[1] == 2) stop(node);
  }
  EXPECT_LT(worst_age_during(10s), kOverdueAfter + 100ms);
}

TEST_F(Spread, OneHonestNeighbourIsEnoughAlsoAfterAStart) {
  make_liars([](Port, Bytes&) { return false; });
  for (const Time end = now + 5s; now < end; run_for(10ms)) ASSERT_LT(reader.age(), kFreshFor);
  start(reader);
  run_for(1s);
  EXPECT_EQ(heard_by(reader), sentinels.size() - lying_sentinels);
}

TEST_F(Spread, LiarsThatWithholdAStatementDelaySettlingByOneTimeout) {
  make_liars([](Port, Bytes& frame) { return !is_frame<SignedStatement>(frame); });
  log_everywhere(entry_after(nullptr));
  run_for(kSettleTimeout + 20 * kHop);
  EXPECT_EQ(reader.service->settled(kSource), Index(1));
}

TEST_F(Spread, LiarsThatSpoilTheirResponsesKeepNobodyFromBeingDated) {
  make_liars([](Port, Bytes& frame) {
    if (std::optional<Response> response = decode_as<Response>(frame)) {
      Bytes signature(response->signature.begin(), response->signature.end());
      signature.back() ^= 1;
      response->signature = signature;
      frame = encode_as_frame(*response);
    }
    return true;
  });
  start(reader);
  run_for(1s);
  EXPECT_EQ(heard_by(reader), sentinels.size() - lying_sentinels);
}

TEST_F(Spread, ReplayedFramesMakeNobodyFresh) {
  std::vector<Bytes> recorded;
  Node& liar = neighbour(reader, Port(0));
  for (Port port; port.value < shape.links(); ++port) {
    neighbour(reader, port).on_send = [&](Port, Bytes& frame) {
      recorded.push_back(frame);
      return true;
    };
  }
  start(reader);
  run_for(5s);
  const NodeId id = reader.settings.self;
  keep_links([&](NodeId a, NodeId b) {
    return (a != id && b != id) || a == liar.settings.self || b == liar.settings.self;
  });
  for (Node& node : nodes) node.on_send = nullptr;
  liar.on_send = [](Port, Bytes&) { return false; };
  start(reader);
  for (int round = 0; round < 3; ++round) {
    for (const Bytes& frame : recorded) liar.inject(shape.opposite(Port(0)), frame);
    run_for(1s);
  }
  EXPECT_EQ(reader.service->fresh_as_of(kSource), std::nullopt);
}

TEST_F(Spread, HeartbeatsThatAreHeldBackShowTheirTrueAge) {
  std::deque<std::tuple<Time, Node*, Port, Bytes>> held;
  for (Port port; port.value < shape.links(); ++port) {
    Node& liar = neighbour(reader, port);
    liar.on_send = [&, from = &liar, back = shape.opposite(port)](Port to, Bytes& frame) {
      if (to == back) held.emplace_back(now + 5s, from, to, frame);
      return to != back;
    };
  }
  for (const Time end = now + 20s; now < end; run_for(10ms)) {
    for (; !held.empty() && std::get<Time>(held.front()) <= now; held.pop_front()) {
      const auto& [at, liar, port, frame] = held.front();
      liar->inject(port, frame);
    }
  }
  EXPECT_GE(reader.age(), 5s);
  EXPECT_LT(reader.age(), 7s);
}

TEST_F(Spread, ForgeriesDisplaceNothingAndCostFewChecks) {
  Node& liar = neighbour(reader, Port(0));
  const Time cut_at = now;
  stop(*sentinels[0]);
  const uint64_t before = reader.service->status(now).signature_checks;
  for (uint64_t round = 1; round <= 300; ++round) {
    for (SentinelId sentinel = 0; sentinel < 16; ++sentinel) {
      liar.inject_everywhere(sign(sentinel, {.version = {1000, 1, round}}, reader));
      liar.inject_everywhere(encode_as_frame(Heartbeat{sentinel, {0, 1, 1}, 60}));
    }
    run_for(10ms);
  }
  EXPECT_LE(reader.service->status(now).signature_checks - before, 16U * (kBadSignatureBurst + 4));
  EXPECT_GE(reader.service->status(now).sentinels[0].age, now - cut_at);
  EXPECT_EQ(heard_by(reader), 15U);
}

// A liar can pass on a true response, and with it a statement that the sentinel has replaced.
TEST_F(Spread, AResponseDatesNoStatementThatHadBeenReplaced) {
  const Time asked(1h);
  RemoteClock clock;
  clock.adopt({.nonce_at = asked, .run = 7, .number = 3, .time_us = 5'000'000}, asked + 10ms);
  EXPECT_EQ(clock.earliest(/*run=*/7, /*number=*/3, 4'000'000), asked);
  EXPECT_EQ(clock.earliest(/*run=*/7, /*number=*/4, 7'000'000), asked + 1999ms);
  EXPECT_EQ(clock.earliest(/*run=*/7, /*number=*/2, 3'000'000), Time::min());
  EXPECT_EQ(clock.earliest(/*run=*/6, /*number=*/9, 9'000'000), Time::min());
}

TEST_F(Spread, AFalsePreimageRenewsNothing) {
  Heartbeat last;
  sentinels[0]->on_send = [&](Port, Bytes& frame) {
    if (const auto each = decode_as<Heartbeat>(frame); each && each->sentinel == 0) last = *each;
    return true;
  };
  run_for(1s);
  stop(*sentinels[0]);
  for (int round = 0; round < 4; ++round) {
    run_for(1s);
    ++last.count;
    neighbour(reader, Port(0)).inject_everywhere(encode_as_frame(last));
    run_for(5ms);
  }
  EXPECT_GE(reader.service->status(now).sentinels[0].age, 4s);
}

TEST_F(Spread, ASentinelThatSignsWithoutEndCostsOthersNoMoreThanTheAllowance) {
  const auto is_far = [&](Node* node) {
    return !shape.port_to(node->settings.self, reader.settings.self);
  };
  const auto liar =
      static_cast<SentinelId>(std::ranges::find_if(sentinels, is_far) - sentinels.begin());
  const uint64_t before = reader.service->status(now).signature_checks;
  for (uint64_t round = 1; round <= 2000; ++round) {
    sentinels[liar]->inject_everywhere(
        sign(liar, {.version = {UINT64_MAX, 1, round}}, *sentinels[liar]));
    run_for(kHop);
  }
  EXPECT_LE(reader.service->status(now).signature_checks - before,
            shape.links() * (2U * kForwardedPerS + kForwardedBurst));
  EXPECT_LT(reader.age(), kOverdueAfter);
}

TEST_F(Spread, AFloodOfTokensIsHashedTogetherAndStarvesNobody) {
  Node& liar = neighbour(reader, Port(0));
  const uint64_t before = sentinels[5]->service->status(now).signature_checks;
  for (uint64_t round = 1; round <= 2000; ++round) {
    if (round == 1500) start(reader);
    for (SentinelId sentinel = 0; sentinel < 16; ++sentinel) {
      liar.inject_everywhere(
          encode_as_frame(Challenge{sentinel, short_hash(FixedBuffer<8>(round).bytes())}));
    }
    run_for(kHop);
  }
  EXPECT_EQ(heard_by(reader), 16U);
  EXPECT_LE(sentinels[5]->service->status(now).signature_checks - before,
            16U * (2 * kChallengesPerS + kChallengeBurst + 10));

  run_for(10s);
  const uint64_t frames = frames_sent;
  run_for(5s);
  EXPECT_LE(frames_sent - frames, 5 * sentinels.size() * nodes.size());
}

TEST_F(Spread, ASentinelWhoseClockWentBackJumpsPastItsEarlierRun) {
  start(*sentinels[3], {.era = 1000});
  run_for(1s);
  start(*sentinels[3], {.era = 5});
  run_for(4s);
  for (const Node& node : nodes) EXPECT_EQ(heard_by(node), 16U);
}

TEST_F(Spread, AnEarlierRunThatIsReplayedFarAwayDisplacesTheSentinelOnlyForAMoment) {
  reader.inject_everywhere(sign(0, {.version = {1000, 1, 1}}, *sentinels[0]));
  run_for(4s);
  for (const Node& node : nodes) EXPECT_EQ(heard_by(node), 16U);
}

TEST_F(Spread, MalformedFramesCountAgainstTheLink) {
  QuorumService& service = *reader.service;
  EXPECT_FALSE(service.receive(Port(0), encode_as_frame(Challenge{16})));
  EXPECT_FALSE(service.receive(Port(0), encode_as_frame(Heartbeat{0, {0, 1, 1}, 61})));
  EXPECT_FALSE(service.receive(Port(0), encode_as_frame(SignedStatement{200})));
  EXPECT_FALSE(service.receive(Port(0), Bytes{111}));
  const Position twice{.source = kSource, .last = {Index(1)}};
  EXPECT_FALSE(
      service.receive(Port(0), sign(0, {{9, 9, 9}, 0, {}, {}, {twice, twice}}, *sentinels[0])));
}

}  // namespace
}  // namespace toruscast::quorum
