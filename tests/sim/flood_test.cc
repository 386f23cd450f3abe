// Controllers that send as much as they can, against the shares of the disk and the rate limits.
#include <gtest/gtest.h>

#include "lab/sim/world.h"

namespace toruscast::lab {
namespace {

constexpr Source kHonest{0};
constexpr Source kFlooder{13};
constexpr Source kSecondFlooder{26};
constexpr NodeId kFarNode{19};

class Flood : public testing::Test {
 protected:
  // Restarts the node, which then believes that this is the source's rate.
  void set_rate(NodeId node, Source source, SourceRate rate) {
    Machine& machine = world.machine(node);
    std::ranges::find(machine.settings().controllers, source, &Controller::source)->rate = rate;
    machine.kill();
    machine.start();
  }

  void set_rate_everywhere(Source source, SourceRate rate) {
    for (NodeId node : world.nodes()) set_rate(node, source, rate);
  }

  void lift_own_limit(Source source) {
    set_rate(NodeId(source.value), source, {SourceRate::kUnlimited, SourceRate::kUnlimited});
  }

  // Its client offers another message in every `gap` in which the last one was taken.
  void flood(Source source, size_t bytes, Duration gap, Content content = Content::kRandom) {
    if (world.controller(source).publisher()->waiting() == 0)
      world.publish(source, bytes, false, content);
    world.clock().at(world.clock().now() + gap, [=, this] { flood(source, bytes, gap, content); });
  }

  struct Sent {
    double bytes = 0;
    double entries = 0;
    double uncompressed_bytes = 0;
  };
  // What any node has decided.
  Sent sent(Source source) {
    Sent sum;
    for (Index index{1}; const EntryPtr entry = world.ledger().entry(source, index); ++index) {
      sum = {sum.bytes + entry->bytes().size(), sum.entries + 1,
             sum.uncompressed_bytes + entry->uncompressed_size()};
    }
    return sum;
  }

  // How long one message of this source takes to reach the node.
  Duration time_one_message(Source source, NodeId node, Duration limit) {
    const Time began = world.clock().now();
    const Seq before = world.machine(node).delivered(source);
    world.publish(source);
    world.run_until([&] { return world.machine(node).delivered(source) > before; }, limit);
    return world.clock().now() - began;
  }

  void TearDown() override { EXPECT_EQ(world.violation(), ""); }

  World world{
      {.shape = *Shape::parse("3x3x3"), .controllers = {NodeId(0), NodeId(13), NodeId(26)}}};
};

// The flooders keep to their rates, which are more than the disks beside the honest controller can
// write. Those nodes always have entries of the flood to decide, and must stage all the same.
TEST_F(Flood, TwoFloodersLeaveAnHonestSourceItsShareOfSlowDisks) {
  for (NodeId node : world.neighbours(NodeId(0))) world.machine(node).set_extra_sync_time(100ms);
  ASSERT_TRUE(world.settle(10s));
  for (int message = 0; message < 100; ++message) {
    for (Source source : {kFlooder, kSecondFlooder}) world.publish(source, kMaxDataBytes, false);
  }
  world.run_for(50ms);
  // It waits for the commit that is under way and for its own, of at most 200 ms each.
  EXPECT_LT(time_one_message(kHonest, kFarNode, 2s), 420ms);
}

// An acceptor stages before it decides, which favours the honest source in the test above. A node
// that only delivers takes the sources in turn, and has nothing but the shares.
TEST_F(Flood, TwoFloodersLeaveItThatShareAtNodesThatOnlyDeliver) {
  std::vector<NodeId> slow = world.nodes();
  for (NodeId controller : world.options().controllers) {
    std::erase(slow, controller);
    for (NodeId acceptor : world.neighbours(controller)) std::erase(slow, acceptor);
  }
  ASSERT_EQ(slow.size(), 6u);
  for (NodeId node : slow) world.machine(node).set_extra_sync_time(100ms);
  ASSERT_TRUE(world.settle(10s));
  for (int message = 0; message < 60; ++message) {
    for (Source source : {kFlooder, kSecondFlooder}) world.publish(source, kMaxDataBytes, false);
  }
  world.run_for(50ms);
  world.publish(kHonest);
  world.run_for(420ms);
  for (NodeId node : slow) EXPECT_EQ(world.machine(node).delivered(kHonest), Seq(1)) << node.value;
}

TEST_F(Flood, NeighboursHoldAFlooderToItsBytes) {
  set_rate_everywhere(kFlooder, {.bytes_per_s = 1'000'000});
  lift_own_limit(kFlooder);
  ASSERT_TRUE(world.settle(10s));
  flood(kFlooder, kMaxDataBytes, 10ms);
  world.run_for(2s);
  EXPECT_NEAR(sent(kFlooder).bytes, 2'200'000, kMaxEntryBytes);
}

TEST_F(Flood, TwoFloodsOfTinyEntriesKeepToTheirRateAndLeaveEveryNodeReady) {
  for (Source source : {kFlooder, kSecondFlooder}) {
    set_rate_everywhere(source, {.entries_per_s = 100});
    lift_own_limit(source);
  }
  ASSERT_TRUE(world.settle(10s));
  for (Source source : {kFlooder, kSecondFlooder}) flood(source, 0, 1ms);
  for (int look = 0; look < 30; ++look) {
    world.run_for(100ms);
    for (NodeId node : world.nodes()) ASSERT_EQ(world.machine(node).status().state, State::kReady);
  }
  EXPECT_NEAR(sent(kFlooder).entries, 320, 3);
  EXPECT_LT(time_one_message(kHonest, kFarNode, 1s), 5ms);
}

// Four neighbours are enough for an entry. If each paid only for what it staged, this would give
// the flooder six quarters of its rate.
TEST_F(Flood, LeavingOutEachNeighbourInTurnGainsNothing) {
  set_rate_everywhere(kFlooder, {.entries_per_s = 100});
  lift_own_limit(kFlooder);
  ASSERT_TRUE(world.settle(10s));
  flood(kFlooder, 0, 1ms);
  for (int turn = 0; turn < 30; ++turn) {
    for (Port port : world.ports()) {
      world.network().set_cut(NodeId(kFlooder.value), port, port.value / 2 == turn % 3);
    }
    world.run_for(100ms);
  }
  EXPECT_GT(sent(kFlooder).entries, 250);
  EXPECT_LT(sent(kFlooder).entries, 325);
}

TEST_F(Flood, AnHonestControllerStaysJustUnderItsRateInBytes) {
  set_rate_everywhere(kHonest, {.bytes_per_s = 1'000'000});
  ASSERT_TRUE(world.settle(10s));
  flood(kHonest, kMaxDataBytes, 10ms);
  world.run_for(2s);
  EXPECT_NEAR(sent(kHonest).bytes, 0.95 * 2'100'000, kMaxEntryBytes);
}

TEST_F(Flood, AnHonestControllerReachesItsRateInBytesDespiteALowLimitOnEntries) {
  set_rate_everywhere(kHonest, {.bytes_per_s = 1'000'000, .entries_per_s = 2});
  ASSERT_TRUE(world.settle(10s));
  flood(kHonest, 10'000, 5ms);
  world.run_for(2s);
  const size_t before = sent(kHonest).bytes;
  world.run_for(2s);
  EXPECT_NEAR(sent(kHonest).bytes - before, 0.95 * 2'000'000, kMaxEntryBytes);
}

TEST_F(Flood, ItDoesSoTooWhileItsStreamIsPulled) {
  for (NodeId node : world.nodes()) world.machine(node).settings().prefer_pull = true;
  set_rate_everywhere(kHonest, {.bytes_per_s = 1'000'000, .entries_per_s = 2});
  ASSERT_TRUE(world.settle(10s));
  flood(kHonest, 10'000, 5ms);
  world.run_for(2s);
  const size_t before = sent(kHonest).bytes;
  world.run_for(2s);
  EXPECT_NEAR(sent(kHonest).bytes - before, 0.95 * 2'000'000, kMaxEntryBytes);
}

TEST_F(Flood, CompressionBuysAFlooderNoMoreOfItsRate) {
  set_rate_everywhere(kFlooder, {.bytes_per_s = 1'000'000});
  ASSERT_TRUE(world.settle(10s));
  lift_own_limit(kFlooder);
  ASSERT_TRUE(world.settle(10s));
  flood(kFlooder, kMaxDataBytes, 10ms, Content::kCompressible);
  world.run_for(2s);
  EXPECT_LT(sent(kFlooder).bytes, sent(kFlooder).uncompressed_bytes / 2);
  EXPECT_GT(sent(kFlooder).uncompressed_bytes, 1'000'000);
  EXPECT_LT(sent(kFlooder).uncompressed_bytes, 2'400'000 + kMaxEntryBytes);
}

TEST_F(Flood, AnHonestControllerBatchesToStayUnderItsRateInEntries) {
  set_rate_everywhere(kHonest, {.entries_per_s = 100});
  ASSERT_TRUE(world.settle(10s));
  flood(kHonest, 8, 1ms);
  world.run_for(2s);
  EXPECT_NEAR(sent(kHonest).entries, 0.95 * 210, 3);
  EXPECT_GT(world.machine(kFarNode).delivered(kHonest), Seq(1980));
}

TEST_F(Flood, ANeighbourThatHasCaughtUpOnHistorySoonStagesAgain) {
  set_rate_everywhere(kHonest, {.entries_per_s = 20});
  ASSERT_TRUE(world.settle(10s));
  const std::vector<NodeId> neighbours = world.neighbours(NodeId(0));
  world.machine(neighbours[0]).kill();
  for (int message = 0; message < 100; ++message) {
    world.publish(kHonest);
    world.run_for(60ms);
  }
  world.machine(neighbours[0]).start();
  ASSERT_TRUE(world.run_until([&] { return world.behind(kHonest).empty(); }, 10s));
  // Until its poll is over it is a third fault. That wait counts towards the bound.
  const Time has_history = world.clock().now();
  ASSERT_TRUE(world.run_until(
      [&] { return !world.machine(neighbours[0]).status().sources[0].abstains; }, 5ms));
  const Duration polling = world.clock().now() - has_history;
  world.machine(neighbours[1]).kill();
  world.machine(neighbours[2]).kill();
  EXPECT_LT(polling + time_one_message(kHonest, kFarNode, 10s), 350ms);
}

}  // namespace
}  // namespace toruscast::lab
