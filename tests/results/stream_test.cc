#include <gtest/gtest.h>

#include <random>

#include "lab/rogue/false_results.h"
#include "tests/results/torus.h"

namespace toruscast::results::stream_test {
namespace {

const NodeResult kDone{Outcome::kSucceeded};
const NodeResult kNoRoom{Outcome::kFailed, 3, "no room"};

class Followed {
 public:
  explicit Followed(std::string_view shape, Duration patience = 30s) : torus(shape) {
    for (uint32_t id = 0; id < torus.shape.nodes(); ++id) {
      torus[id].settings.level = kThirdLevel;
      torus[id].result = {Outcome::kRunning};
    }
    stream = torus[0].service.sweeper()->follow(patience);
    run(100ms);
  }

  Seq launch(std::vector<NodeId> targets, bool is_old = false) {
    std::ranges::sort(targets);
    stream->add({Source(0), ++last, "launch"}, std::move(targets), is_old, torus.now);
    return last;
  }
  // Four healthy nodes, of which each seventh fails.
  void launch_and_finish() {
    std::set<NodeId> targets;
    while (targets.size() < 4) {
      const NodeId node(random() % torus.shape.nodes());
      if (!torus[node.value].is_dead && !torus[node.value].lie) targets.insert(node);
    }
    const Seq seq = launch({targets.begin(), targets.end()});
    for (const NodeId node : targets) {
      const NodeResult& result = (seq.value + node.value) % 7 == 0 ? kNoRoom : kDone;
      torus[node.value].finish(seq, result);
      truth[seq][result].push_back(node);
    }
  }
  void run(Duration time) {
    torus.post(torus.now, NodeId(0));
    torus.run(time);
    while (auto each = stream->take()) EXPECT_TRUE(lines.emplace(each->seq, each->groups).second);
  }

  Torus torus;
  std::shared_ptr<ResultStream> stream;
  std::map<Seq, Inquiry::Groups> truth, lines;
  Seq last;
  std::mt19937 random{1};
};

TEST(ResultStream, KeepsUpWithThePeakOnAFullTorusWithOneSweepASecond) {
  Followed followed("16x16x16");
  for (int turn = 0; turn < 200; ++turn) {
    for (int job = 0; job < 30; ++job) followed.launch_and_finish();
    followed.run(10ms);
  }
  followed.run(10ms);
  EXPECT_EQ(followed.lines, followed.truth);
  EXPECT_EQ(followed.torus.query_frames, 0);
  EXPECT_LE(followed.torus.sweep_frames, 3 * 6 * 4096);
}

TEST(ResultStream, AnAnswerThatComesBeforeItsOrderNeedsNoFurtherSweep) {
  Followed followed("3x3");
  // These are for orders that never come, and are more than the stream keeps.
  for (uint64_t seq = 0; seq < 4000; ++seq) {
    followed.torus[1 + seq % 8].finish(Seq(1'000'000 + seq), kDone);
    if (seq % 400 == 0) followed.run(10ms);
  }
  followed.run(100ms);
  followed.torus[4].finish(Seq(1), kNoRoom);
  followed.torus[5].entry = Digest{1};
  followed.torus[5].finish(Seq(2), kDone);
  followed.run(10ms);
  followed.truth[followed.launch({NodeId(4)})] = {{kNoRoom, {NodeId(4)}}};
  followed.launch({NodeId(5)});
  followed.run(10ms);
  EXPECT_EQ(followed.lines, followed.truth);
}

TEST(ResultStream, LiarsAndDeadNodesOnlyDelayResults) {
  Followed followed("6x6x6");
  for (const uint32_t liar : {1, 6}) followed.torus[liar].lie = lab::falsify_results;
  for (const uint32_t dead : {36, 43, 100}) followed.torus[dead].is_dead = true;
  for (int turn = 0; turn < 300; ++turn) {
    followed.launch_and_finish();
    followed.run(10ms);
  }
  EXPECT_NE(followed.lines, followed.truth);
  followed.run(25s);
  EXPECT_EQ(followed.lines, followed.truth);
  EXPECT_EQ(followed.torus.query_frames, 0);
}

TEST(ResultStream, ARunningJobIsAwaitedAndADeadNodeIsAskedAboutOnlyAFew) {
  Followed followed("4x4x3", 1s);
  followed.torus[9].is_dead = true;
  const Seq long_job = followed.launch({NodeId(7)});
  for (int job = 0; job < 500; ++job) {
    const Seq seq = followed.launch({NodeId(8), NodeId(9)});
    followed.torus[8].finish(seq, kDone);
    followed.truth[seq] = {{kDone, {NodeId(8)}}, {{Outcome::kNoAnswer}, {NodeId(9)}}};
  }
  followed.run(4s);
  EXPECT_EQ(followed.lines, followed.truth);
  followed.run(60s);
  followed.torus[7].finish(long_job, kNoRoom);
  followed.run(10ms);
  EXPECT_EQ(followed.lines.at(long_job), (Inquiry::Groups{{kNoRoom, {NodeId(7)}}}));
}

TEST(ResultStream, ALongJobOutlastsAShortSilenceOfItsNodeAtAnyTimeButNotALastingOne) {
  for (const Duration before : {3s, 6s, 9s, 12s, 15s, 18s}) {
    Followed followed("3x3", 1s);
    const Seq job = followed.launch({NodeId(7)});
    followed.run(200ms);
    followed.launch({NodeId(7)});  // The silence after its inquiry must not count for the first.
    followed.run(before);
    followed.torus[7].is_dead = true;
    followed.run(6s);
    followed.torus[7].is_dead = false;
    followed.run(60s);
    EXPECT_TRUE(followed.lines.empty()) << before / 1s;
    followed.torus[7].is_dead = true;
    followed.run(150s);
    EXPECT_EQ(followed.lines[job], (Inquiry::Groups{{{Outcome::kNoAnswer}, {NodeId(7)}}}));
  }
}

TEST(ResultStream, AnOrderForManyNodesIsAskedAbout) {
  Followed followed("8x8x8");
  std::vector<NodeId> all;
  for (NodeId node; node.value < 512; ++node) {
    all.push_back(node);
    followed.torus[node.value].result = kDone;
  }
  followed.truth[followed.launch(all)] = {{kDone, all}};
  followed.run(100ms);
  EXPECT_EQ(followed.lines, followed.truth);
}

TEST(ResultStream, TheResultOfAnotherMessageUnderThatSeqDoesNotCount) {
  Followed followed("3x3");
  followed.torus[4].entry = Digest{1};
  followed.torus[4].finish(followed.launch({NodeId(4)}), kDone);
  followed.run(3s);
  EXPECT_TRUE(followed.lines.empty());
}

TEST(ResultStream, MoreOldOrdersThanASweepCanNameAllGetTheirResultsAndThenItIsQuiet) {
  Followed followed("3x3");
  for (int job = 0; job < 6000; ++job) {
    const NodeId node(job % 9);
    const Seq seq = followed.launch({node}, /*is_old=*/true);
    if (job < 4500) continue;  // These still run, and must not take every sweep.
    followed.torus[node.value].finished[seq] = kDone;
    followed.truth[seq] = {{kDone, {node}}};
  }
  followed.run(3s);
  EXPECT_EQ(followed.lines, followed.truth);
  followed.stream.reset();
  followed.torus.run(10s);
  EXPECT_TRUE(followed.torus.is_quiet());
}

}  // namespace
}  // namespace toruscast::results::stream_test
