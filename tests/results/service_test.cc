#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "lab/rogue/false_results.h"
#include "tests/results/torus.h"

namespace toruscast::results {
namespace {

using testing::ElementsAre;

const NodeResult kSuccess{Outcome::kSucceeded};
const NodeResult kFailure{Outcome::kFailed, 3, "no such device"};
const NodeResult kRunning{Outcome::kRunning};
const NodeResult kSilence{Outcome::kNoAnswer};

std::vector<uint32_t> nodes_with(const NodeResult& result, const Inquiry& inquiry, Time now) {
  std::vector<uint32_t> ids;
  Inquiry::Groups groups = inquiry.groups(now);
  for (const NodeId node : groups[result]) ids.push_back(node.value);
  return ids;
}

// The figures in journal/results.md are these, from --gtest_output=json.
void record(const Torus& torus, const Inquiry& inquiry, Time began) {
  testing::Test::RecordProperty(
      "cost", fmt::format("{} us, {} queries in {} frames, answers of {} bytes in {} frames",
                          (torus.now - began) / 1us, inquiry.queries(), torus.query_frames,
                          torus.answer_bytes, torus.answer_frames));
}

// The nodes that are alive and honest. Each seventh of them has failed.
std::vector<NodeId> spread_failures(Torus& torus) {
  std::vector<NodeId> healthy;
  for (uint32_t id = 0; id < torus.shape.nodes(); ++id) {
    if (torus[id].is_dead || torus[id].lie) continue;
    healthy.emplace_back(id);
    if (id % 7 == 3) torus[id].result = kFailure;
  }
  return healthy;
}

void expect_the_truth(Torus& torus, const Inquiry& inquiry) {
  for (const auto& [result, nodes] : inquiry.groups(torus.now)) {
    for (const NodeId node : nodes) ASSERT_EQ(result, torus[node.value].result) << node.value;
  }
}

// A liar that is sent a query at once sends back made-up answers for all, to take their places.
void answer_for_all_at_once(Torus& torus) {
  torus.on_frame = [&torus](NodeId from, Port port, ByteSpan frame) {
    if (!is_frame<ResultQuery>(frame) || !torus[torus.shape.neighbour(from, port).value].lie)
      return;
    for (Bytes& lie : lab::falsify_results(frame)) {
      if (is_frame<ResultAnswers>(lie)) torus.post(torus.now, from, port, std::move(lie));
    }
  };
}

void kill_plane(Torus& torus, size_t axis, uint32_t at) {
  for (uint32_t id = 0; id < torus.shape.nodes(); ++id) {
    torus[id].is_dead |= torus.shape.coordinates(NodeId(id))[axis] == at;
  }
}

TEST(Results, CostNothingUntilSomebodyAsksAndOnceNobodyDoes) {
  Torus torus("4x4x3");
  for (uint32_t id = 0; id < 48; ++id) torus[id].finish(kFailure);
  torus.run(10s);
  EXPECT_EQ(torus.query_frames + torus.answer_frames, 0);

  torus[5].is_dead = true;
  auto inquiry = torus.ask();
  torus.run(2s);
  EXPECT_THAT(nodes_with(kSilence, *inquiry, torus.now), ElementsAre(5));
  inquiry.reset();
  torus.run(Responder::kQueryLifetime + 1s);
  EXPECT_TRUE(torus.is_quiet());
  EXPECT_EQ(torus[1].service.responder().standing_queries(), 0);
}

TEST(Results, OfAFullSizeTorusTakeOneQueryAndShortestPaths) {
  Torus torus("16x16x16");
  torus[4000].result = kFailure;
  const Time began = torus.now;
  const auto inquiry = torus.ask();
  ASSERT_TRUE(torus.run(1s, [&] { return inquiry->is_finished(); }));
  record(torus, *inquiry, began);
  expect_the_truth(torus, *inquiry);
  EXPECT_EQ(inquiry->queries(), 1);
  EXPECT_LE(torus.query_frames, 5 * 4096 + 1);
  // An answer has 16 bytes and crosses 12 links on average. A flood would cross 20,000.
  EXPECT_LT(torus.answer_bytes, 4096 * 12 * 16 * 3 / 2);
}

TEST(Results, OfAFullSizeTorusAllComeThoughEachHasALongErrorOfItsOwn) {
  Torus torus("16x16x16");
  for (uint32_t id = 0; id < 4096; ++id) {
    torus[id].result = {Outcome::kFailed, 1, fmt::format("{:>{}}", id, kMaxErrorBytes)};
  }
  const Time began = torus.now;
  const auto inquiry = torus.ask();
  ASSERT_TRUE(torus.run(5s, [&] { return inquiry->is_finished(); }));
  record(torus, *inquiry, began);
  expect_the_truth(torus, *inquiry);
}

TEST(Results, ComeAsSoonAsAHandlerEndsWithoutAnotherQuery) {
  Torus torus("4x4x3");
  torus[47].result = kRunning;
  const auto inquiry = torus.ask();
  torus.run(300ms);
  EXPECT_TRUE(inquiry->has_all_answers());
  EXPECT_THAT(nodes_with(kRunning, *inquiry, torus.now), ElementsAre(47));
  torus[47].finish(kFailure);
  ASSERT_TRUE(torus.run(2ms, [&] { return inquiry->is_finished(); }));
  EXPECT_TRUE(inquiry->has_failure());
  EXPECT_EQ(inquiry->queries(), 1);
}

TEST(Results, ComeFromAHandlerThatOutlastsTheFirstQuery) {
  Torus torus("4x4x3");
  torus[0].result = torus[47].result = kRunning;
  const auto inquiry = torus.ask();
  torus.run(4 * Responder::kQueryLifetime);
  EXPECT_THAT(nodes_with(kRunning, *inquiry, torus.now), ElementsAre(0, 47));
  torus[0].finish(kSuccess);
  torus[47].finish(kSuccess);
  EXPECT_TRUE(torus.run(2ms, [&] { return inquiry->is_finished(); }));
}

TEST(Results, ANodeThatDiesWhileItRunsIsReportedAsSilent) {
  Torus torus("4x4x3");
  torus[47].result = kRunning;
  const auto inquiry = torus.ask();
  torus.run(1s);
  torus[47].is_dead = true;
  torus.run(5s);
  EXPECT_THAT(nodes_with(kSilence, *inquiry, torus.now), ElementsAre(47));
}

TEST(Results, OnlyTargetsAnswer) {
  Torus torus("4x4x3");
  const auto inquiry = torus.ask({NodeId(1)});
  torus.run(1s);
  EXPECT_THAT(nodes_with(kSuccess, *inquiry, torus.now), ElementsAre(1));
  EXPECT_EQ(torus.answer_frames, 1);
}

TEST(Results, ComeRoundADeadPlaneWithTheFirstQuery) {
  Torus torus("16x16x16");
  kill_plane(torus, 0, 1);
  const Time began = torus.now;
  const auto inquiry = torus.ask(spread_failures(torus));
  ASSERT_TRUE(torus.run(1s, [&] { return inquiry->is_finished(); }));
  record(torus, *inquiry, began);
  expect_the_truth(torus, *inquiry);
  EXPECT_EQ(inquiry->queries(), 1);
}

// Each node's report is its id.
std::shared_ptr<const Inquiry> call_roll(Torus& torus, Time ends_at = Time::max()) {
  std::vector<NodeId> nodes;
  for (uint32_t id = 1; id < torus.shape.nodes(); ++id) {
    nodes.emplace_back(id);
    torus[id].service.responder().make_report = [id](const Controller&, Seq, Time) {
      const std::string text = std::to_string(id);
      return Bytes(text.begin(), text.end());
    };
  }
  torus.post(torus.now, NodeId(0));
  return torus[0].service.collector()->ask({Source(0), Seq(7)}, nodes, Incarnation(1),
                                           Collector::Priority::kReader, torus.now, ends_at);
}

TEST(Results, BringEveryReportOfAFullSizeTorusRoundAPlaneAndFortyMoreDeadNodes) {
  Torus torus("16x16x16");
  kill_plane(torus, 0, 1);
  for (uint32_t id = 1; id <= 40; ++id) torus[id * 101].is_dead = true;
  const auto inquiry = call_roll(torus);
  torus.run(50ms);
  EXPECT_EQ(inquiry->queries(), 1);
  for (const auto& [result, nodes] : inquiry->groups(torus.now)) {
    for (const NodeId node : nodes)
      EXPECT_EQ(result.error, torus[node.value].is_dead ? "" : std::to_string(node.value));
  }
}

TEST(Results, TheKeyOfTheResultsVouchesForNoReport) {
  Torus torus("3x3x3");
  torus[5].settings.pair_key = [](Source, NodeId node) { return Torus::key_of(node); };
  const auto inquiry = call_roll(torus, torus.now + 1s);
  torus.run(Responder::kQueryLifetime + 2s);
  EXPECT_THAT(nodes_with(kSilence, *inquiry, torus.now), ElementsAre(5));
  EXPECT_TRUE(torus.is_quiet());
}

// The first query and those by three trees, with one by another route between each two of them.
TEST(Results, NoTwoLiarsDelayAHealthyNodePastTheThirdTree) {
  const Torus::Lie mute = [](ByteSpan frame) {
    return is_frame<ResultQuery>(frame) ? std::vector<Bytes>(1, Bytes(frame.begin(), frame.end()))
                                        : std::vector<Bytes>();
  };
  for (const Torus::Lie& lie : {Torus::Lie(lab::falsify_results), mute}) {
    for (uint32_t first = 1; first < 36; ++first) {
      for (uint32_t second = first + 1; second < 36; ++second) {
        SCOPED_TRACE(fmt::format("liars {} and {}", first, second));
        Torus torus("4x3x3");
        torus[first].lie = torus[second].lie = lie;
        answer_for_all_at_once(torus);
        const auto inquiry = torus.ask(spread_failures(torus));
        ASSERT_TRUE(torus.run(10s, [&] { return inquiry->is_finished(); }));
        expect_the_truth(torus, *inquiry);
        ASSERT_LE(inquiry->queries(), 6);
      }
    }
  }
}

TEST(Results, TwoLiarsBesideTheControllerOfAFullSizeTorusHideNothing) {
  Torus torus("16x16x16");
  torus[1].lie = torus[16].lie = lab::falsify_results;
  const Time began = torus.now;
  const auto inquiry = torus.ask(spread_failures(torus));
  ASSERT_TRUE(torus.run(10s, [&] { return inquiry->is_finished(); }));
  record(torus, *inquiry, began);
  expect_the_truth(torus, *inquiry);
  EXPECT_LE(inquiry->queries(), 6);
}

TEST(Results, TwoLiarsAndADeadPlaneHideNothing) {
  std::vector<Duration> times;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Torus torus("8x8x8", seed);
    kill_plane(torus, random() % 3, 1 + random() % 7);
    torus[torus.shape.neighbour(NodeId(0), Port(random() % 6)).value].lie = lab::falsify_results;
    torus[1 + random() % 511].lie = lab::falsify_results;
    const Time began = torus.now;
    const auto inquiry = torus.ask(spread_failures(torus));
    ASSERT_TRUE(torus.run(30s, [&] { return inquiry->is_finished(); }));
    expect_the_truth(torus, *inquiry);
    times.push_back(torus.now - began);
  }
  std::ranges::sort(times);
  RecordProperty("cost", fmt::format("median {} ms, p90 {} ms, worst {} ms", times[50] / 1ms,
                                     times[90] / 1ms, times.back() / 1ms));
}

// Otherwise the two would take turns at the routes, and one of them would never get a tree.
TEST(Results, ANodeThatFallsSilentLaterIsAskedTogetherWithOneThatIsDead) {
  Torus torus("3x3");
  torus[4].is_dead = true;
  torus[8].result = kRunning;
  const auto inquiry = torus.ask();
  torus.run(100ms);
  torus[8].is_dead = true;
  torus.run(600ms);
  size_t queries = 0;
  torus.on_frame = [&](NodeId, Port, ByteSpan frame) {
    const ResultQuery query = decode_as<ResultQuery>(frame).value();
    EXPECT_TRUE(has_bit(query.wanted, 4) && has_bit(query.wanted, 8));
    ++queries;
  };
  torus.run(1s);
  EXPECT_GT(queries, 0);
}

TEST(Results, AnOldSuccessCannotBeReplayed) {
  Torus torus("3x3");
  Bytes recorded;
  torus.on_frame = [&](NodeId from, Port, ByteSpan frame) {
    if (const auto answers = decode_as<ResultAnswers>(frame); answers && from == NodeId(1)) {
      recorded.assign(answers->answers.begin(), answers->answers.end());
    }
  };
  auto inquiry = torus.ask({NodeId(1)});
  ASSERT_TRUE(torus.run(1s, [&] { return inquiry->is_finished(); }));

  torus[1].is_dead = true;
  torus.on_frame = [&](NodeId from, Port port, ByteSpan frame) {
    if (const auto query = decode_as<ResultQuery>(frame); query && from == NodeId(0)) {
      torus.post(torus.now, from, port,
                 encode_as_frame(ResultAnswers{{}, query->number, recorded}));
    }
  };
  inquiry = torus.ask({NodeId(1)});
  torus.run(2s);
  ASSERT_FALSE(recorded.empty());
  EXPECT_THAT(nodes_with(kSilence, *inquiry, torus.now), ElementsAre(1));
}

TEST(Results, NobodyCanAnswerForANodeWhoseKeyTheControllerLacks) {
  Torus torus("3x3");
  *std::ranges::find(*torus.keys, Torus::key_of(NodeId(1))) = MacKey();
  torus[1].settings.controllers[0].keys[0].mac_key = MacKey();
  const auto inquiry = torus.ask();
  torus.run(2s);
  EXPECT_THAT(nodes_with(kSilence, *inquiry, torus.now), ElementsAre(1));
}

TEST(Results, ARevokedKeyAsksNothing) {
  Torus torus("3x3");
  torus[1].settings.controllers[0].keys[0].last_seq = Seq(100);
  torus[2].settings.controllers[0].keys.push_back(
      {.verifier = std::make_shared<NamedKey>(1), .starts_after = EntryId()});
  const auto inquiry = torus.ask();
  torus.run(2s);
  EXPECT_THAT(nodes_with(kSilence, *inquiry, torus.now), ElementsAre(1, 2));
}

TEST(Results, ReplayedAndAlteredQueriesGoNoFurther) {
  Torus torus("3x3");
  Bytes recorded;
  torus.on_frame = [&](NodeId, Port, ByteSpan frame) {
    if (is_frame<ResultQuery>(frame)) recorded.assign(frame.begin(), frame.end());
  };
  const auto inquiry = torus.ask();
  torus.run(2 * Responder::kQueryLifetime);
  const size_t frames = torus.query_frames + torus.answer_frames;

  ResultQuery altered = decode_as<ResultQuery>(recorded).value();
  altered.number = UINT64_MAX;
  torus.post(torus.now, NodeId(4), Port(0), recorded);
  torus.post(torus.now, NodeId(4), Port(0), encode_as_frame(altered));
  torus.run(1s);
  EXPECT_EQ(torus.query_frames + torus.answer_frames, frames);
  const auto next = torus.ask();
  EXPECT_TRUE(torus.run(1s, [&] { return next->is_finished(); }));
}

TEST(Results, ARelayPassesOnTwoAnswersForANodeHoweverManyALiarSends) {
  Torus torus("4x4x3");
  torus[2].lie = [](ByteSpan frame) {
    std::vector<Bytes> many;
    for (int round = 0; round < 100; ++round) {
      std::ranges::move(lab::falsify_results(frame), std::back_inserter(many));
    }
    return many;
  };
  const auto inquiry = torus.ask();
  torus.run(40ms);
  ASSERT_EQ(inquiry->queries(), 1);
  for (uint32_t id = 3; id < 48; ++id) EXPECT_LT(torus[id].bytes_sent, 48 * 2 * 60) << id;
  EXPECT_GT(torus[2].bytes_sent, 100 * 48 * 2 * 16);
}

TEST(Results, QueriesAreLimitedInRateAndInMemory) {
  Torus torus("3x3");
  torus[8].result = kRunning;
  std::vector<std::shared_ptr<const Inquiry>> open;
  while (auto inquiry = torus.ask()) open.push_back(std::move(inquiry));
  EXPECT_EQ(open.size(), Collector::kMaxInquiries);
  torus.run(4s);
  size_t queries = 0;
  for (const auto& inquiry : open) {
    EXPECT_TRUE(inquiry->has_all_answers());
    queries += inquiry->queries();
  }
  EXPECT_LE(queries, 4 * kQueryCostPerS + kQueryCostBurst);
  EXPECT_EQ(torus[8].service.responder().standing_queries(), Responder::kMaxQueries);

  torus[8].finish(kSuccess);
  torus.run(4s);
  for (const auto& inquiry : open) EXPECT_TRUE(inquiry->is_finished());
  open.pop_back();
  EXPECT_NE(torus.ask(), nullptr);
}

TEST(Results, ANewInquiryDoesNotWaitBehindRetriesForADeadNode) {
  Torus torus("3x3");
  torus[8].is_dead = true;
  std::vector<std::shared_ptr<const Inquiry>> open;
  for (int each = 0; each < 100; ++each) open.push_back(torus.ask());
  torus.run(2s);
  const auto inquiry = torus.ask({NodeId(1)});
  EXPECT_TRUE(torus.run(2 * torus.latency, [&] { return inquiry->is_finished(); }));
}

TEST(Results, AnInquiryThatWaitsOnlyForADeadNodeTakesLittleRoom) {
  Torus torus("16x16x16");
  torus[9].is_dead = true;
  std::vector<std::shared_ptr<const Inquiry>> open;
  while (open.size() < 20) {
    const auto inquiry = open.emplace_back(torus.ask());
    ASSERT_NE(inquiry, nullptr) << open.size();
    ASSERT_TRUE(torus.run(1s, [&] { return inquiry->unfinished() == 1; }));
  }
}

TEST(Results, ReadersLeaveRoomForPublishers) {
  for (const char* shape : {"3x3", "8x8x8"}) {
    Torus torus(shape);
    std::vector<std::shared_ptr<const Inquiry>> open;
    while (auto inquiry = torus.ask({}, Collector::Priority::kReader)) open.push_back(inquiry);
    EXPECT_FALSE(open.empty());
    EXPECT_NE(torus.ask(), nullptr);
  }
}

TEST(Results, ASuccessIsASuccessWhateverElseItsNodeSays) {
  Torus torus("3x3");
  torus[4].result = {Outcome::kSucceeded, 9, "and yet"};
  const auto inquiry = torus.ask();
  torus.run(1s);
  EXPECT_EQ(inquiry->groups(torus.now).size(), 1);
}

// A change to any bound belongs in docs/guide/results.md too.
TEST(Results, TakeTheMemoryThatTheDocumentSays) {
  Settings settings{.shape = *Shape::parse("16x16x16"), .controllers = {{Source(0), NodeId(0)}}};
  EXPECT_NEAR(double(ResultService::most_bytes(settings)) / MiB, 8.4, 0.05);
  settings.self = NodeId(1);
  EXPECT_NEAR(double(ResultService::most_bytes(settings)) / MiB, 1.4, 0.05);
}

}  // namespace
}  // namespace toruscast::results
