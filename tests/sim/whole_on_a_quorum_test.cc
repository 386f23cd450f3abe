// A sentinel's word counts only for what it has whole. The ledger holds each acknowledgement
// against what the sentinels' disks have really had.
#include <gtest/gtest.h>

#include "lab/sim/campaigns.h"

namespace toruscast::lab::whole_on_a_quorum_test {
namespace {

constexpr Source kSource{0};
constexpr Source kBusySource{26};

struct ShortLogs {
  explicit ShortLogs(std::vector<std::string> state_topics = {})
      : world({.shape = *Shape::parse("3x3x3"),
               .controllers = {NodeId(kSource.value), NodeId(kBusySource.value)},
               .machine = {.log = {.segment_bytes = 32 * KiB, .retain_bytes = 256 * KiB}},
               .state_topics = std::move(state_topics),
               .skip_gaps = true}) {
    EXPECT_TRUE(world.settle(kCatchUpBound));
  }

  Publisher& publisher() { return *world.controller(kSource).publisher(); }
  void turn_logs_over(Source source) {
    for (int i = 0; i < 200; ++i) {
      world.publish(source, 4 * KiB);
      world.run_for(20ms);
    }
  }
  // The controller's plane is enough to deliver, but is no quorum.
  MessageId trim_a_message_without_a_quorum() {
    for (NodeId node : world.nodes()) {
      if (node.value >= 9) world.machine(node).kill();
    }
    const MessageId first = world.publish(kSource);
    turn_logs_over(kSource);
    EXPECT_TRUE(world.run_until([&] { return publisher().is_committed(); }, kCatchUpBound));
    EXPECT_GT(world.machine(NodeId(1)).store().floor(kSource), Index(20));
    world.repair();
    return first;
  }

  World world;
};

TEST(WholeOnAQuorum, AnOrderThatTheSentinelsHaveSkippedIsNotAcknowledged) {
  ShortLogs cluster;
  World& world = cluster.world;
  const MessageId first = cluster.trim_a_message_without_a_quorum();
  const MessageId later = world.publish(kSource);
  EXPECT_TRUE(world.settle(kCatchUpBound + kSettlingBound));
  EXPECT_EQ(world.violation(), "");
  EXPECT_FALSE(world.ledger().acknowledged_at(first));
  EXPECT_TRUE(world.ledger().acknowledged_at(later));
}

TEST(WholeOnAQuorum, StateThatTheyHaveSkippedIsAcknowledgedOnceTheyHaveFetchedIt) {
  ShortLogs cluster({"routes"});
  World& world = cluster.world;
  const MessageId first = cluster.trim_a_message_without_a_quorum();
  EXPECT_TRUE(world.settle(kCatchUpBound + kSettlingBound))
      << world.unfinished(world.nodes(), world.sources());
  EXPECT_EQ(world.violation(), "");
  EXPECT_TRUE(world.ledger().acknowledged_at(first));
}

TEST(WholeOnAQuorum, AReimagedControllerTellsTheOrdersBetweenOutagesFromThoseInThem) {
  ShortLogs cluster;
  World& world = cluster.world;
  std::vector<MessageId> missed, between;
  for (int outage = 0; outage < 3; ++outage) {
    missed.push_back(cluster.trim_a_message_without_a_quorum());
    ASSERT_TRUE(world.settle(kCatchUpBound + kSettlingBound));
    between.push_back(world.publish(kSource));
    ASSERT_TRUE(world.settle(kCatchUpBound));
  }
  cluster.turn_logs_over(kSource);
  ASSERT_TRUE(world.settle(kCatchUpBound));
  world.controller(kSource).kill();
  world.controller(kSource).wipe_disk();
  world.repair();

  const uint64_t before = world.ledger().acknowledgements();
  for (MessageId id : missed) world.controller(kSource).publish(id);
  for (MessageId id : between) world.controller(kSource).publish(id);
  EXPECT_TRUE(world.settle(kCatchUpBound + kSettlingBound));
  EXPECT_EQ(world.violation(), "");
  EXPECT_EQ(world.ledger().acknowledgements() - before, between.size());
  for (MessageId id : missed) EXPECT_FALSE(world.ledger().acknowledged_at(id));
}

// The last entry's note names the orders before it as unsettled. The controller is away while the
// logs trim them, so only its file knows better.
TEST(WholeOnAQuorum, ARetryStaysAcknowledgedAfterEveryNodeHasRestarted) {
  ShortLogs cluster;
  World& world = cluster.world;
  std::vector<MessageId> burst;
  for (int i = 0; i < 50; ++i) {
    burst.push_back(world.publish(kSource));
    world.run_for(1ms);
  }
  ASSERT_TRUE(world.settle(kCatchUpBound));
  world.run_for(2s);  // The file is saved once a second.
  world.controller(kSource).lose_power();
  cluster.turn_logs_over(kBusySource);
  for (NodeId node : world.nodes()) world.machine(node).lose_power();
  world.repair();

  const uint64_t before = world.ledger().acknowledgements();
  for (MessageId id : burst) world.controller(kSource).publish(id);
  EXPECT_TRUE(world.settle(kCatchUpBound + kSettlingBound));
  EXPECT_EQ(world.violation(), "");
  EXPECT_EQ(world.ledger().acknowledgements() - before, burst.size());
}

}  // namespace
}  // namespace toruscast::lab::whole_on_a_quorum_test
