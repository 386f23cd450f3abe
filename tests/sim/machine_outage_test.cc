// A machine with many nodes fails and returns, in a torus on long turns. All times are simulated.
#include <gtest/gtest.h>

#include "broadcast/overdue_timer.h"
#include "lab/sim/box.h"
#include "lab/sim/campaigns.h"

namespace toruscast::lab::machine_outage_test {
namespace {

constexpr Source kSource{0};

class MachineOutage : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(world.settle(kCatchUpBound)); }
  void TearDown() override { EXPECT_EQ(world.violation(), ""); }

  // Publishes a message at each interval. Returns the longest that a node outside the block waited.
  Duration longest_wait(int messages, Duration interval) {
    std::deque<std::pair<Seq, Time>> awaited;
    Duration longest{};
    for (Duration time{}; (messages > 0 || !awaited.empty()) && longest < 5s; time += 5ms) {
      if (messages > 0 && time % interval == 0s) {
        --messages;
        world.publish(kSource, 1200, /*with_publish_id=*/false);
        awaited.emplace_back(++published, world.clock().now());
      }
      world.run_for(5ms);
      if (!awaited.empty())
        longest = std::max(longest, world.clock().now() - awaited.front().second);
      while (!awaited.empty() && is_everywhere(awaited.front().first)) awaited.pop_front();
    }
    return longest;
  }

  bool is_everywhere(Seq seq) {
    return std::ranges::all_of(world.nodes(), [&](NodeId node) {
      return std::ranges::count(block, node) > 0 || world.machine(node).delivered(kSource) >= seq;
    });
  }

  World world{{.shape = *Shape::parse("6x6x6"),
               .controllers = {NodeId(0)},
               .machine = {.pace = 10ms, .pace_jitter = 2ms},
               .long_turns_in_four = 4}};
  // A plane takes three trees from many nodes, as a machine near a controller does in a larger
  // torus.
  const std::vector<NodeId> block = nodes_in_box(world.shape(), {2, 0, 0}, {1, 6, 6});
  Seq published;
};

TEST_F(MachineOutage, NodesThatLoseThreeTreesWaitLessThanTwiceAsLongAsUsual) {
  ASSERT_LT(nodes_that_decide(world.shape(), NodeId(0), block, /*families=*/1).size(),
            world.shape().nodes() - block.size());
  const Duration calm = longest_wait(70, 100ms);
  take_out(world, block, Absence::kPaused);
  EXPECT_LT(longest_wait(10, 100ms), 2 * calm);
}

// The block's links carry three times the load, so its nodes keep turning to other suppliers.
TEST(SlowMachine, CatchesUpAlthoughItsNodesChangeTheirSuppliers) {
  World world({.shape = *Shape::parse("5x5x4"),
               .controllers = {NodeId(0)},
               .machine = {.pace = 10ms, .pace_jitter = 2ms},
               .long_turns_in_four = 4,
               .guaranteed_bytes_per_s = SourceRate::kUnlimited});
  const std::vector<NodeId> block = nodes_in_box(world.shape(), {2, 2, 1}, {3, 3, 2});
  const auto offer_for = [&](Duration time) {
    for (; time > 0s; time -= 70ms, world.run_for(70ms)) world.publish(kSource, 12'000, false);
  };
  ASSERT_TRUE(world.settle(kCatchUpBound));
  for (NodeId node : block) world.machine(node).kill();
  offer_for(7s);
  for (NodeId node : block) {
    world.network().set_receive_rate(node, 520'000);
    world.machine(node).start();
  }
  offer_for(12s);
  const uint64_t last = world.ledger().last_seq(kSource).value;
  for (NodeId node : block)
    EXPECT_GE(world.machine(node).delivered(kSource).value + 5, last) << "n" << node.value;
  EXPECT_EQ(world.violation(), "");
}

// Each entry has its majority 90 ms after its first vote, and comes ten seconds after the last.
TEST(OverdueTimerOfAQuietSource, RemembersItsUsualWait) {
  OverdueTimer timer;
  Time now = Time() + 1h;
  for (Index index(1); index < Index(30); ++index, now += 10s) {
    timer.watch(index, /*usual=*/400ms, /*shortest=*/40ms, now);
    EXPECT_FALSE(timer.fire(now + 90ms));
    timer.advance(index + 1, /*was_needed=*/false, now + 90ms);
  }
  timer.watch(Index(30), 400ms, 40ms, now);
  EXPECT_TRUE(timer.fire(now + 180ms));
}

}  // namespace
}  // namespace toruscast::lab::machine_outage_test
