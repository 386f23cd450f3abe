#include "lab/check/waits.h"

#include <gtest/gtest.h>

namespace toruscast::lab {
namespace {

// One message of controller 0, due at 10 s. Nodes 1, 2, ... have it at these times.
Waits waits_for(std::vector<RunTime> arrivals, Outages outages = {}) {
  static const std::vector<Planned> messages = {{10s, Source(0)}};
  Waits waits(messages, std::move(outages), 60s);
  NodeId node;
  for (RunTime at : arrivals) {
    Arrivals its_own(1);
    if (at != kNever) its_own.note(0, at);
    waits.add(++node, its_own);
  }
  return waits;
}

RunTime last_node(const Waits& waits) { return waits.per_message().at(0).last_node; }

TEST(Waits, RunFromTheDueTimeToTheLastNode) {
  const Waits waits = waits_for({10'002ms, 10'009ms, 10'004ms});
  EXPECT_EQ(last_node(waits), 9ms);
  EXPECT_EQ(waits.partial().stalled_nodes, 0);
}

TEST(Waits, AreInfiniteIfAHealthyNodeNeverHasIt) {
  const Waits waits = waits_for({10'002ms, kNever, 12s});
  EXPECT_EQ(last_node(waits), kNever);
  EXPECT_EQ(waits.partial().stalled_nodes, 2);
}

TEST(Waits, LeaveOutANodeUntilItHasCaughtUp) {
  EXPECT_EQ(last_node(waits_for({10'002ms, kNever}, {{NodeId(2), {{5s}}}})), 2ms);
  EXPECT_EQ(last_node(waits_for({10'002ms, 13s}, {{NodeId(2), {{5s, 9s, 13s}}}})), 2ms);
  EXPECT_EQ(last_node(waits_for({10'002ms, 13s}, {{NodeId(2), {{5s, 8s, 9s}}}})), 3s);
}

TEST(Waits, CountTheTimeBeforeAFaultStruck) {
  const Waits waits = waits_for({10'002ms, kNever}, {{NodeId(2), {{12s}}}});
  EXPECT_EQ(last_node(waits), 2s);
  EXPECT_EQ(waits.partial().stalled_nodes, 1);
}

TEST(Waits, LeaveOutAMessageWhoseControllerFailedWhileItWasOnItsWay) {
  const Outages controller = {{NodeId(0), {{10'005ms, 14s, 15s}}}};
  const Waits waits = waits_for({10'002ms, 15s}, controller);
  EXPECT_TRUE(waits.per_message().empty());
  EXPECT_EQ(waits.partial().stalled_nodes, 0);
  EXPECT_EQ(last_node(waits_for({10'002ms, 10'003ms}, controller)), 3ms);
}

TEST(Waits, MostNodesAreAllButOneInAHundredOfTheHealthy) {
  std::vector<RunTime> arrivals(400, 10'001ms);
  for (int slow = 1; slow <= 5; ++slow) arrivals[10 * slow] = 10s + slow * 10ms;
  EXPECT_EQ(last_node(waits_for(arrivals)), 50ms);
  EXPECT_EQ(waits_for(arrivals).partial().sample.most_nodes(0), 10ms);
  EXPECT_EQ(waits_for(arrivals, {{NodeId(400), {{5s}}}}).partial().sample.most_nodes(0), 20ms);
}

TEST(Percentiles, AreInfiniteOnlyAsFarAsTheLostMessagesReach) {
  std::vector<RunTime> times(100, 1ms);
  times[0] = kNever;
  EXPECT_EQ(percentiles(times).p99, 1ms);
  EXPECT_EQ(percentiles(times).max, kNever);
  times[1] = kNever;
  EXPECT_EQ(percentiles(times).p99, kNever);
}

}  // namespace
}  // namespace toruscast::lab
