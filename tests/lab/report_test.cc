#include "lab/run/report.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "lab/run/verdict.h"

namespace toruscast::lab {
namespace {

// Four seconds of load. Controller 0 has a message due at 0, 1 and 2 s, and controller 1 at 3 s.
class Reports : public testing::Test {
 protected:
  void publish(size_t message, uint64_t seq, RunTime acknowledged, RunTime arrived) {
    ledger.send(message);
    ledger.note_acknowledged(message, scenario.messages[message].source, Seq(seq), acknowledged);
    if (arrived != kNever) arrivals.note(message, arrived);
  }

  nlohmann::json json_from(RunTime from) {
    waits.add(NodeId(2), arrivals);
    Report report;
    judge(scenario, ledger, Health(), waits, report);
    return nlohmann::json::parse(to_json(report, scenario, from));
  }

  Scenario scenario{.shape = *Shape::parse("3x3x3"),
                    .messages = {{.due = 0s, .source = Source(0), .bytes = 1000},
                                 {.due = 1s, .source = Source(0), .bytes = 2000},
                                 {.due = 2s, .source = Source(0), .bytes = 4000},
                                 {.due = 3s, .source = Source(1), .bytes = 9000}},
                    .duration = 4s};
  Ledger ledger{scenario.messages};
  Arrivals arrivals{scenario.messages.size()};
  Waits waits{scenario.messages, {}, 10s};
};

TEST_F(Reports, SteadyGoodputCountsWhatArrivedDuringTheLoadAndOverallGoodputTheDrainToo) {
  publish(0, 1, 10ms, 1s);
  publish(1, 2, 1010ms, 2500ms);
  publish(2, 3, 2010ms, 3500ms);
  publish(3, 1, 3010ms, 8s);
  const nlohmann::json json = json_from(2s);
  EXPECT_EQ(json["offered_bytes_per_s"], 16'000 / 4);
  EXPECT_EQ(json["goodput_bytes_per_s"]["overall"], 16'000 / 8);
  EXPECT_EQ(json["goodput_bytes_per_s"]["steady"], 6000 / 2);
  EXPECT_EQ(json["by_source"][0]["last_node_ms"]["max"], 1500);
  EXPECT_EQ(json["by_source"][1]["last_node_ms"]["max"], 5000);
}

TEST_F(Reports, TheTimeFromTheAcknowledgementLeavesOutThePublishersWait) {
  publish(0, 1, 3s, 2990ms);
  publish(1, 2, 4s, 4020ms);
  publish(2, 3, 5s, 5030ms);
  publish(3, 1, 6s, kNever);
  EXPECT_EQ(json_from(3s)["ack_to_last_node_ms"]["messages"], 0);
  EXPECT_EQ(json_from(0s)["ack_ms"]["max"], 3000);
  scenario.early_answers = true;
  const nlohmann::json json = json_from(3s);
  EXPECT_EQ(json["ack_to_last_node_ms"]["messages"], 4);
  EXPECT_EQ(json["ack_to_last_node_ms"]["p50"], 20);
  EXPECT_TRUE(json["ack_to_last_node_ms"]["max"].is_null());
  EXPECT_EQ(json["by_source"][0]["ack_to_last_node_ms"]["max"], 30);
}

TEST_F(Reports, AnUnsentMessageFailsARunThatKeepsItsBacklog) {
  publish(0, 1, 10ms, 20ms);
  EXPECT_EQ(json_from(0s)["ok"], false);
}

TEST_F(Reports, AnAbandonedBacklogIsReportedAndFailsNothing) {
  scenario.abandons_backlog = true;
  publish(0, 1, 10ms, 20ms);
  for (size_t message : {1, 2, 3}) waits.leave_out(message);
  const nlohmann::json json = json_from(0s);
  EXPECT_EQ(json["ok"], true);
  EXPECT_EQ(json["unsent"], 3);
  EXPECT_EQ(json["last_node_ms"]["max"], 20);
  EXPECT_EQ(json["stalled_nodes"], 0);
}

TEST_F(Reports, AMessageThatWasSentMustBeAcknowledgedThoughTheBacklogIsAbandoned) {
  scenario.abandons_backlog = true;
  ledger.send(0);
  EXPECT_EQ(json_from(0s)["ok"], false);
}

}  // namespace
}  // namespace toruscast::lab
