#include "lab/scenario/scenario.h"

#include <gmock/gmock.h>

#include <set>

#include "lab/load/payloads.h"

#include <algorithm>
#include <map>

#include "lab/run/report.h"

namespace toruscast::lab {
namespace {

using testing::HasSubstr;

Scenario benchmark(std::string name, Overrides overrides = {}) {
  return load_scenario(BENCH_FOLDER "/" + name + ".toml", overrides).value();
}

double mean_kb(const Scenario& scenario) {
  return double(scenario.payload_bytes()) / scenario.messages.size() / KiB;
}

Result<Scenario> with_fault(std::string fault) {
  return parse_scenario(
      "shape = '4x4x4'\ncontrollers = [0]\ntraffic = {per_s = 1, duration_s = 1}\nfault = [{" +
      fault + "}]");
}

std::string complaint(std::string fault) {
  const Result<Scenario> scenario = with_fault(std::move(fault));
  return scenario ? "" : scenario.error();
}

TEST(ScenarioFile, WithAKeyThatHasNoMeaningIsRefused) {
  EXPECT_EQ(complaint("kind = 'kill', nodes = [1], for_s = 1"), "");
  EXPECT_THAT(
      complaint("kind = 'kill', nodes = [1], fro_s = 1"),
      testing::AllOf(HasSubstr("line 4: `fro_s` has no meaning in fault 1"), HasSubstr("for_s")));
  EXPECT_THAT(complaint("kind = 'kill', nodes = [1], percent = 5"), HasSubstr("`percent`"));
  EXPECT_FALSE(parse_scenario(
      "shape = '3'\ncontrollers = [0]\ntraffic = {per_s = 1, duration_s = 1}\nfaults = []"));
}

TEST(Caps, LeaveTheirNodesHealthyAndTheirCablesWithoutAProxy) {
  const Scenario scenario = with_fault("kind = 'cap', nodes = [5, 1], mbit = 10").value();
  EXPECT_EQ(scenario.capped_nodes(), (std::set{NodeId(1), NodeId(5)}));
  EXPECT_TRUE(scenario.faults_on(NodeId(1)).empty());
  const Fault links =
      with_fault("kind = 'cap', nodes = [0, 1], each_link = true, mbit = 10")->faults[0];
  EXPECT_EQ(links.capped_cables.size(), 11);
  EXPECT_TRUE(links.cables.empty() && links.capped_nodes.empty());
}

TEST(Caps, CannotBeOnALinkAndOnItsNode) {
  EXPECT_THAT(
      complaint("kind = 'cap', nodes = [1], mbit = 9}, {kind = 'cap', links = [[0, 1]], mbit = 9"),
      HasSubstr("cannot both have a cap"));
}

TEST(Traffic, PeakHasItsRateSizesAndBusiestController) {
  const Scenario peak = benchmark("peak");
  EXPECT_NEAR(peak.messages.size(), 36'000, 600);
  EXPECT_NEAR(mean_kb(peak), 10, 0.2);
  std::map<Source, double> shares;
  for (const Planned& message : peak.messages) {
    shares[message.source] += 1.0 / peak.messages.size();
    ASSERT_TRUE(message.bytes >= 2 * KiB && message.bytes <= 64 * KiB);
  }
  EXPECT_EQ(shares.size(), 40);
  EXPECT_NEAR(shares[Source(0)], 0.25, 0.01);
  EXPECT_TRUE(std::ranges::is_sorted(peak.messages, {}, &Planned::due));
}

TEST(Traffic, OptionsChangeTheMeanTheRateAndTheLength) {
  for (double mean : {2, 33, 64})
    EXPECT_NEAR(mean_kb(benchmark("calm", {.mean_kb = mean})), mean, 0.4);
  EXPECT_NEAR(benchmark("calm", {.rate_scale = 0.5, .duration_s = 2}).messages.size(), 3000, 200);
}

TEST(Traffic, AQuietControllerSendsOnlyItsOwnSmallMessagesAtAnyScale) {
  const Result<Scenario> scenario = parse_scenario(
      "shape = '3x3x3'\ncontrollers = [0, 13]\n[traffic]\nper_s = 100\nduration_s = 10\n"
      "quiet = {source = 13, per_s = 50, bytes = 200}",
      {}, {.rate_scale = 4});
  std::map<Source, size_t> counts;
  for (const Planned& message : scenario.value().messages) {
    ++counts[message.source];
    ASSERT_EQ(message.bytes == 200, message.source == Source(13));
  }
  EXPECT_NEAR(counts[Source(0)], 4000, 200);
  EXPECT_NEAR(counts[Source(13)], 500, 70);
}

TEST(Traffic, StepsShareTheDurationEqually) {
  const Result<Scenario> scenario = parse_scenario(
      "shape = '3x3x3'\ncontrollers = [0]\ntraffic = {per_s = 1000, duration_s = 3, steps = [1, 0, "
      "2.5]}");
  std::array<size_t, 3> counts{};
  for (const Planned& message : scenario.value().messages) ++counts.at(message.due / 1s);
  EXPECT_NEAR(counts[0], 1000, 100);
  EXPECT_EQ(counts[1], 0);
  EXPECT_NEAR(counts[2], 2500, 150);
}

TEST(Traffic, ABurstTriplesTheRateFromOneController) {
  double all = 0, others = 0;
  for (const Planned& message : benchmark("burst").messages) {
    if (!Interval{6s, 7s}.contains(message.due)) continue;
    ++all;
    others += message.source != Source(0);
  }
  EXPECT_NEAR(all, 9000, 300);
  EXPECT_NEAR(others, 2250, 150);
}

TEST(Traffic, ABurstHasTheUsualSizesUnlessItIsGivenItsOwn) {
  const auto with_burst = [](std::string sizes) {
    return parse_scenario(
        "shape = '4x4x4'\ncontrollers = [0]\n"
        "traffic = {per_s = 2000, duration_s = 2, mean_kb = 4, "
        "burst = {source = 0, factor = 3, at_s = 1, for_s = 1, every_s = 4" +
        sizes + "}}");
  };
  EXPECT_NEAR(mean_kb(with_burst("").value()), 4, 0.3);
  // Half of all the messages are the burst's.
  const Scenario storm = with_burst(", mean_kb = 64").value();
  EXPECT_NEAR(mean_kb(storm), (4 + 64) / 2, 1.5);
  EXPECT_THAT(with_burst(", mean_kb = 65").error(), HasSubstr("mean_kb"));
}

TEST(Trace, NamesTheLineThatIsWrong) {
  const NodeId controllers[] = {NodeId(3)};
  const std::string start = "at_us,source,topic,key,bytes\r\n10,3,launch,\"a,b\",100\r\n";
  EXPECT_EQ(parse_trace(start, controllers).value().at(0).key, "a,b");
  for (const char* row :
       {"5,3,launch,k,1", "20,4,launch,k,1", "20,3,mail,k,1", "20,3,launch,k,65537", "20,3"}) {
    EXPECT_THAT(parse_trace(start + row, controllers).error(), HasSubstr("line 3"));
  }
}

TEST(Scenario, ABoxWrapsRound) {
  EXPECT_THAT(
      with_fault("kind = 'kill', box = {at = [3, 1, 3], size = [2, 1, 2]}")->faults[0].nodes,
      testing::ElementsAre(NodeId(4), NodeId(7), NodeId(52), NodeId(55)));
  EXPECT_THAT(complaint("kind = 'kill', box = {at = [0, 0], size = [1, 1]}"),
              HasSubstr("`at` in the box of fault 1 must have a number for each axis"));
  EXPECT_THAT(complaint("kind = 'kill', box = {at = [0, 0, 0], size = [1, 5, 1]}"),
              HasSubstr("must be 1 to 4 on axis 2"));
  EXPECT_THAT(complaint("kind = 'kill', nodes = [1], box = {at = [0, 0, 0], size = [1, 1, 1]}"),
              HasSubstr("cannot stand beside `nodes`"));
}

TEST(Scenario, SlowNodesHaveEachOfTheirLinksDelayedOnce) {
  const Fault slow = with_fault("kind = 'slow', nodes = [1, 2], ms = 200")->faults[0];
  EXPECT_EQ(slow.cables.size(), 11);
  EXPECT_EQ(slow.delay, 200ms);
}

TEST(Scenario, CanBePlayedWithoutItsFaults) {
  const Scenario calm = benchmark("peak", {.without_faults = true});
  EXPECT_TRUE(calm.faults.empty());
  EXPECT_EQ(calm.messages.size(), benchmark("peak").messages.size());
}

TEST(Report, CountsAMessageTowardsAFaultThatBeganWhileItWasOnItsWay) {
  Scenario scenario{.messages = {{1s}, {1999ms}, {2999ms}, {3500ms}}, .duration = 4s};
  scenario.faults = {{.kind = Fault::kPause, .during = {2s, 3s}}};
  const Report report{.waits = {{0, 5ms}, {1, 900ms}, {2, 30ms}, {3, 7ms}}};
  EXPECT_THAT(
      to_text(report, scenario, 500ms),
      HasSubstr("  0.5-2 s      calm: p50 5.0 ms, p99 5.0 ms, max 5.0 ms (1 messages)\n"
                "  2-3 s        pause: p50 30.0 ms, p99 900.0 ms, max 900.0 ms (2 messages)\n"
                "  3-4 s        after pause: p50 7.0 ms,"));
}

TEST(Scenario, SaysWhatToChange) {
  EXPECT_EQ(complaint("kind = 'cut', links = [[0, 3]], at_s = 1"), "");
  EXPECT_THAT(complaint("kind = 'melt', nodes = [1]"), HasSubstr("must be one of pause, kill"));
  EXPECT_THAT(complaint("kind = 'kill', nodes = [64]"), HasSubstr("from 0 to 63"));
  EXPECT_THAT(complaint("kind = 'flood', nodes = [1]"), HasSubstr("must be controllers"));
  EXPECT_THAT(complaint("kind = 'frame-flood', form = 'copy', nodes = [1]"),
              HasSubstr("must be controllers"));
  EXPECT_THAT(complaint("kind = 'cut', links = [[0, 2]]"), HasSubstr("not neighbours"));
  EXPECT_THAT(complaint("kind = 'drop', links = [[0, 1]]"),
              HasSubstr("`percent` in fault 1 is missing"));
  EXPECT_THAT(complaint("kind = 'rollback', nodes = [1], at_s = 1, snapshot_at_s = 2"),
              HasSubstr("is after at_s"));
}

TEST(Scenario, ASiteHasAQuarterAsStateAndHalfOfThatOnAFewKeys) {
  const Scenario site = benchmark("site");
  double changes = 0, hot = 0;
  std::map<std::string, Source> owners;
  for (const Planned& message : site.messages) {
    if (!message.changes_table()) continue;
    ++changes;
    hot += std::stoi(message.key.substr(message.key.rfind('-') + 1)) < 4;
    ASSERT_EQ(owners.try_emplace(message.key, message.source).first->second, message.source);
  }
  EXPECT_NEAR(changes / site.messages.size(), 0.25, 0.01);
  EXPECT_NEAR(hot / changes, 0.5, 0.02);
  EXPECT_GT(owners.size(), 2000);
}

TEST(Scenario, AsOrdersSendsTheVerySameMessages) {
  const Scenario site = benchmark("site"), orders = benchmark("site", {.as_orders = true});
  EXPECT_TRUE(site.has_state);
  EXPECT_FALSE(orders.has_state);
  EXPECT_FALSE(benchmark("real-orders").has_state);
  const auto fields = [](const Planned& each) {
    return std::tie(each.due, each.source, each.topic, each.key, each.bytes);
  };
  EXPECT_TRUE(std::ranges::equal(site.messages, orders.messages, {}, fields, fields));
}

TEST(Scenario, RealOrdersAreAskedForAndNoTwoAreAlike) {
  EXPECT_FALSE(benchmark("peak").messages[0].is_real_order);
  const Scenario scenario = benchmark("real-orders");
  std::set<Bytes> seen;
  for (const Payloads& run : {Payloads(), Payloads()}) {
    for (size_t i = 0; i < 200; ++i) {
      Bytes data(2 * KiB), again(2 * KiB);
      run.fill(i, scenario.messages[i], data);
      run.fill(i, scenario.messages[i], again);
      EXPECT_EQ(data, again);
      EXPECT_TRUE(
          std::ranges::all_of(data, [](int c) { return std::isprint(c) || std::isspace(c); }));
      EXPECT_TRUE(seen.insert(data).second);
    }
  }
}

}  // namespace
}  // namespace toruscast::lab
