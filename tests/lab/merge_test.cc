// From the nodes' arrivals, through the hosts' summary files, to the merged report.
#include <gtest/gtest.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "lab/fleet/blocks.h"
#include "lab/fleet/merger.h"
#include "lab/fleet/wait_codec.h"

namespace toruscast::lab {
namespace {

using Json = nlohmann::json;

TEST(WaitCodec, RoundsUpByLessThanATenthOfAMillisecondOrOnePercent) {
  std::vector<RunTime> waits;
  for (RunTime wait{}; wait < kLongestRun; wait += 7us + wait / 300) waits.push_back(wait);
  const std::vector<RunTime> read = *decode_waits(encode_waits(waits));
  ASSERT_EQ(read.size(), waits.size());
  for (size_t i = 0; i < waits.size(); ++i) {
    ASSERT_GE(read[i], waits[i]);
    ASSERT_LT(read[i] - waits[i], std::max(100us, waits[i] / 100));
  }
}

TEST(WaitCodec, KeepsWhatIsNoTimeAndRefusesWhatIsNoWait) {
  const std::vector<RunTime> waits = {kNever, kNoWait, 0us, kNever, 3ms};
  EXPECT_EQ(*decode_waits(encode_waits(waits)), waits);
  EXPECT_FALSE(decode_waits("A!"));
  EXPECT_FALSE(decode_waits("D"));  // a step below the lowest
}

// A ring of 16 nodes on 8 hosts. Node 0 sends 1,000 messages a second for 3 s, and each hop takes
// a millisecond.
class Merge : public testing::Test {
 protected:
  Merge() {
    for (RunTime due{}; due < 3s; due += 1ms) {
      scenario.messages.push_back({.due = due, .source = Source(0), .bytes = 100});
    }
  }

  Summary summary_of(size_t host) const {
    Waits waits(scenario.messages, outages, 10s);
    Summary summary{"run", traffic_digest(scenario), host, blocks.size(), blocks[host][0]};
    summary.report.hosts = {{.figures = {{"busy_cores", host}}, .processor = "model"}};
    for (NodeId node : blocks[host]) {
      Arrivals arrivals(scenario.messages.size());
      for (size_t i = 0; i < scenario.messages.size(); ++i) {
        const RunTime due = scenario.messages[i].due;
        arrivals.note(
            i, due + 1ms * int(hops_between(scenario.shape, NodeId(0), node)) + delay(node, due));
      }
      waits.add(node, arrivals);
      summary.report.cpu_cores[node] = node == NodeId(0) ? 0.5 : 0.1;
      if (outages.contains(node)) summary.report.outages[node] = outages.at(node);
    }
    summary.waits = waits.partial();
    summary.records.resize(scenario.messages.size());
    for (const Planned& message : scenario.messages) {
      const RunTime wait = message.due < 1s ? 2ms : 7ms;
      summary.acknowledged_at.push_back(blocks[host][0] == NodeId(0) ? message.due + wait : kNever);
    }
    return summary;
  }

  Json merged(RunTime from = {}) const {
    const Path file = testing::TempDir() + fmt::format("summary-{}.json", ::getpid());
    Merger merger(scenario, from);
    for (size_t host = 0; host < blocks.size(); ++host) {
      EXPECT_TRUE(save_summary(summary_of(host), scenario, file));
      EXPECT_TRUE(merger.add(load_summary(file, scenario).value()));
    }
    std::filesystem::remove(file);
    return Json::parse(to_json(merger.finish(), scenario, from));
  }

  Scenario scenario{.shape = *Shape::parse("16"), .controllers = {NodeId(0)}, .duration = 3s};
  std::vector<std::vector<NodeId>> blocks = *cut_into_blocks(scenario.shape, 8);
  std::function<RunTime(NodeId, RunTime)> delay = [](NodeId, RunTime) { return 0us; };
  Outages outages;
};

TEST_F(Merge, LeavesOutTheSameSlowestHostsForTheWholeRun) {
  EXPECT_FALSE(merged().contains("outside_slowest_hosts"));  // 2% of eight hosts is none
  scenario.shape = *Shape::parse("10x10");
  blocks = *cut_into_blocks(scenario.shape, 100);
  delay = [](NodeId node, RunTime due) -> RunTime {
    if (node == NodeId(1)) return due == 2s ? 900ms : 0ms;  // too seldom to raise its p99
    return node == NodeId(3) ? 300ms : node == NodeId(70) ? 500ms : node == NodeId(90) ? 50ms : 0ms;
  };
  const Json report = merged();
  EXPECT_NEAR(report["last_node_ms"]["p99"], 503, 6);
  const Json& outside = report["outside_slowest_hosts"];
  EXPECT_EQ(outside["hosts"], Json({70, 3}));
  EXPECT_NEAR(outside["last_node_ms"]["p99"], 51, 1);
  EXPECT_NEAR(outside["last_node_ms"]["max"], 901, 10);
}

TEST_F(Merge, GivesLatencyByHopsFromASampleAndEachHostsFigures) {
  const Json report = merged(1s);
  EXPECT_EQ(report["last_node_ms"], R"({"p50": 8, "p99": 8, "max": 8, "messages": 2000})"_json);
  EXPECT_EQ(report["most_nodes_ms"]["messages"], 1000);
  EXPECT_EQ(report["by_hops"][3], R"({"hops": 3, "p50": 3, "p99": 3, "waits": 2000})"_json);
  EXPECT_EQ(report["hosts"]["wait_p99_ms"]["by_host"], Json({1, 3, 5, 7, 8, 6, 4, 2}));
  EXPECT_EQ(report["spread_ms"]["first_node"]["p50"], 0);
  EXPECT_EQ(report["spread_ms"]["half"]["p50"], 4);
  EXPECT_EQ(report["spread_ms"]["last"]["p50"], 8);
  EXPECT_EQ(report["hosts"]["busy_cores"]["host"], 7);
  EXPECT_EQ(report["hosts"]["node_cores"]["by_host"][0], 0.3);
  EXPECT_EQ(report["hosts"]["processors"]["model"].size(), 8);
  EXPECT_EQ(report["cpu_cores"]["controllers"]["mean"], 0.5);
  EXPECT_EQ(report["cpu_cores"]["others"]["max"], 0.1);
}

TEST_F(Merge, TellsTheHostThatStalledFromTheOneBehindIt) {
  delay = [](NodeId node, RunTime due) {
    return node.value >= 2 && node.value <= 8 && due >= 1s && due < 1300ms ? 40ms : 0ms;
  };
  const Json report = merged();
  EXPECT_EQ(report["tail"]["last"]["hosts"], R"([{"host": 4, "share": 1}])"_json);
  EXPECT_EQ(report["tail"]["began"]["hosts"], R"([{"host": 1, "share": 1}])"_json);
  EXPECT_EQ(report["longest_wait"],
            R"({"ms": 48, "node": 8, "host": 4, "source": 0, "due_s": 1})"_json);
}

TEST_F(Merge, SetsTheWaitsDuringAFailureAgainstTheCalmOfTheSameRun) {
  EXPECT_FALSE(merged().contains("failures"));
  for (RunTime due = 3s; due < 9s; due += 1ms)
    scenario.messages.push_back({.due = due, .source = Source(0), .bytes = 100});
  for (NodeId node : blocks[3]) outages[node] = {{.from = 6s, .fault_ended = 7s, .caught_up = 8s}};
  delay = [](NodeId, RunTime due) { return due < 1s ? 90ms : due >= 6s && due < 7s ? 4ms : 0ms; };
  const Json failures = merged()["failures"];
  EXPECT_EQ(failures["during"]["messages"], 3000);
  EXPECT_EQ(failures["calm"]["median_host_ms"]["p99"], 4);
  EXPECT_EQ(failures["during"]["median_host_ms"]["p99"], 7);
  EXPECT_EQ(failures["p99_ratio"], R"({"all_nodes_ms": 1.5, "spreading_ms": 1, "last_node_ms": 1.5,
                                       "median_host_ms": 1.75})"_json);
  ASSERT_EQ(failures["each"].size(), 1u);
  EXPECT_EQ(failures["each"][0]["hosts"], Json({3}));
}

TEST_F(Merge, TakesTheAnswersTimesFromThePublishersHost) {
  EXPECT_EQ(merged()["ack_ms"]["messages"], 3000);
  EXPECT_EQ(merged(1s)["ack_ms"], R"({"p50": 7, "p99": 7, "max": 7, "messages": 2000})"_json);
}

TEST_F(Merge, SharesATieOut) {
  delay = [](NodeId node, RunTime) { return node == NodeId(7) ? 1ms : 0ms; };
  EXPECT_EQ(merged()["tail"]["last"]["hosts"],
            R"([{"host": 3, "share": 0.5}, {"host": 4, "share": 0.5}])"_json);
}

TEST_F(Merge, ShowsABacklogAndTheRateThatWasReached) {
  scenario.bursting = Source(0);
  delay = [](NodeId, RunTime due) { return due; };
  const Json report = merged();
  const Json& seconds = report["bursting_by_second"];
  EXPECT_NEAR(seconds[0]["p50"], 500, 20);
  EXPECT_NEAR(seconds[2]["p50"], 2500, 40);
  EXPECT_NEAR(seconds[4]["completed"], 500, 20);
  EXPECT_EQ(seconds[4]["completed_bytes"], 100 * seconds[4]["completed"].get<int>());
  EXPECT_EQ(report["others_by_second"][0]["messages"], 0);
}

TEST_F(Merge, LeavesOutWhatAFaultExcusesAndGroupsTheCatchUps) {
  outages = {{NodeId(0), {{1s, 1100ms, 1200ms, 400}}},
             {NodeId(8), {{0s, 2900ms, 3400ms, 3000}}},
             {NodeId(9), {{0s, 2901ms}}}};
  const Json report = merged();
  EXPECT_NEAR(report["last_node_ms"]["messages"], 3000 - 207, 1);
  EXPECT_EQ(report["last_node_ms"]["max"], 7);
  EXPECT_EQ(report["catch_up_groups"][1], R"({"fault_ended_s": 2.9, "nodes": 2, "hosts": [4],
      "never": 1, "ms": {"p50": 500, "max": null}, "per_s": {"min": 0, "p50": 0}})"_json);
}

}  // namespace
}  // namespace toruscast::lab
