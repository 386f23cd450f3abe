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

// Each invented copy opens the spares in vain, long before the true entry exists.
TEST_F(MachineOutage, ALiarCannotTeachTheNodesToWaitLonger) {
  const Duration calm = longest_wait(70, 100ms);
  const NodeId liar = world.neighbours(NodeId(0))[1];
  for (int round = 0; round < 2; ++round) {
    const EntryPtr last = world.controller(kSource).store().newest(kSource);
    const EntryPtr invented = world.sign(kSource, last, last->header().incarnation, "invented");
    for (Port port : world.ports()) world.machine(liar).inject_copy(port, *invented);
    world.run_for(500ms);
    longest_wait(1, 100ms);
  }
  ASSERT_GT(world.ledger().spare_copies(), 0u);
  take_out(world, block, Absence::kPaused);
  EXPECT_LT(longest_wait(10, 100ms), 3 * calm);
}

// The node is far behind, so it takes few votes. Each supplier falls silent after three entries.
TEST(ChangeOfSupplier, KeepsTheEntriesThatAwaitTheirVote) {
  World world(
      {.shape = *Shape::parse("4x4x4"), .controllers = {NodeId(0)}, .long_turns_in_four = 4});
  ASSERT_TRUE(world.settle(kCatchUpBound));
  Machine& victim = world.machine(world.shape().node_at({2, 2, 2}));
  victim.kill();
  for (int i = 0; i < 200; ++i, world.run_for(2ms)) world.publish(kSource, 2 * KiB);
  std::map<uint32_t, int> pieces_by_session;
  std::vector<uint64_t> taken;
  victim.intercept({.on_receive = [&](Port, const Frame& frame) {
    const auto* piece = std::get_if<BulkPiece>(&frame);
    if (piece && ++pieces_by_session[piece->session] > 3) return false;
    if (piece) taken.push_back(piece->index.value);
    return true;
  }});
  victim.start();
  ASSERT_TRUE(world.run_until([&] { return taken.size() >= 9; }, 1s));
  taken.resize(9);
  EXPECT_EQ(std::set(taken.begin(), taken.end()).size(), 9u) << testing::PrintToString(taken);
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

// A starved node's next turn may be half a second away.
TEST(OverdueTimerThatFiresEarly, StaysWithinTheLongestTimeout) {
  OverdueTimer timer;
  Time now = Time() + 1h;
  for (int request = 0; request < 20; ++request) {
    timer.rearm();
    timer.watch(Index(1), 500us, now);
    ASSERT_LE(timer.deadline(), now + OverdueTimer::kLongestTimeout);
    now = std::max(now, timer.deadline() - 500ms);
    ASSERT_TRUE(timer.fire(now, /*early=*/500ms));
  }
}

}  // namespace
}  // namespace toruscast::lab::machine_outage_test
