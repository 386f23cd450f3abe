// A retry with the same id gets its first seq, after retention has taken the first try everywhere.
#include <gtest/gtest.h>

#include "lab/sim/campaigns.h"

namespace toruscast::lab::retry_test {
namespace {

constexpr Source kSource{0};
constexpr Source kBusySource{26};
// More than one frame holds.
constexpr MessageId kMessages = 2 * kIdsPerFrame + 100;

class Retry : public testing::Test {
 protected:
  Retry() {
    EXPECT_TRUE(world.settle(kCatchUpBound));
    for (MessageId id = 0; id < kMessages; ++id) {
      world.publish(kSource, 1);
      if (id % 100 == 0) world.run_for(10ms);
    }
    EXPECT_TRUE(world.settle(kCatchUpBound));
    turn_logs_over();
  }

  void turn_logs_over() {
    for (int i = 0; i < 100; ++i) {
      world.publish(kBusySource, 4 * KiB);
      world.run_for(10ms);
    }
    EXPECT_TRUE(world.run_until([&] { return world.controller(kBusySource).publisher()->idle(); },
                                kSettlingBound));
  }
  void reimage(NodeId node) {
    world.machine(node).lose_power();
    world.machine(node).damage_disk().wipe();
    world.machine(node).start();
  }
  // The ledger objects to a message that is sent twice, or acknowledged with another seq.
  void expect_retries_to_be_recognised() {
    const uint64_t before = world.ledger().acknowledgements();
    for (MessageId id = 0; id < kMessages; ++id) world.controller(kSource).publish(id);
    world.publish(kSource);
    world.run_until([&] { return world.controller(kSource).publisher()->idle(); }, kCatchUpBound);
    EXPECT_EQ(world.violation(), "");
    EXPECT_EQ(world.ledger().acknowledgements() - before, kMessages + 1);
    EXPECT_EQ(world.ledger().last_seq(kSource), Seq(kMessages + 1));
  }

  World world{{.shape = *Shape::parse("3x3x3"),
               .controllers = {NodeId(kSource.value), NodeId(kBusySource.value)},
               .machine = {.log = {.segment_bytes = 32 * KiB, .retain_bytes = 256 * KiB}},
               .skip_gaps = true}};
  const std::vector<NodeId> neighbours = world.neighbours(NodeId(kSource.value));
};

TEST_F(Retry, AfterTheControllerAndEachNeighbourAreReimagedInTurn) {
  for (NodeId node : neighbours) {
    reimage(node);
    ASSERT_TRUE(world.settle(kCatchUpBound));
    ASSERT_GT(world.machine(node).store().floor(kSource), Index(20));
  }
  for (NodeId node : world.nodes()) world.machine(node).lose_power();
  world.controller(kSource).damage_disk().wipe();
  world.repair();
  expect_retries_to_be_recognised();
}

TEST_F(Retry, WhenAllNeighboursButOneLieAboutTheIds) {
  size_t lies = 0;
  for (NodeId node : std::span(neighbours).subspan(1)) {
    Machine& liar = world.machine(node);
    liar.intercept({.on_send = [&](Port port, const Frame& frame) {
      const auto* sent = std::get_if<IdsSent>(&frame);
      if (!sent) return true;
      Bytes records(sent->records.begin(), sent->records.end());
      records[lies++ * 8 % records.size()] ^= 1;
      liar.inject(port, IdsSent{sent->source, sent->last, records});
      return false;
    }});
  }
  const Port back = *world.shape().port_to(neighbours.front(), NodeId(kSource.value));
  world.network().set_extra_delay(neighbours.front(), back, 20ms);
  reimage(NodeId(kSource.value));
  expect_retries_to_be_recognised();
  EXPECT_GT(lies, 0);
}

}  // namespace
}  // namespace toruscast::lab::retry_test
