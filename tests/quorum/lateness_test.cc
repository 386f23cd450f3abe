// Neither a node's lateness nor its challenges make the other nodes check more statements.
#include "tests/sim/scripted_world.h"
#include "torus/sentinels.h"

namespace toruscast::lab {
namespace {

// Nobody waits for the orders to settle, so a calm sentinel makes one statement a second, although
// its disk has more at every moment.
class BusySentinels : public ScriptedWorld {
 protected:
  static constexpr Duration kWindow = 5s;
  static constexpr Duration kGap = 10ms;

  BusySentinels() : ScriptedWorld("4x4x4") {
    world.ask_for_early_answers();
    const std::vector<NodeId> sentinels = sentinels_of(world.shape());
    for (const NodeId node : world.nodes()) {
      const bool is_far = world.shape().coordinates(node)[2] == 2;
      if (is_far && std::ranges::count(sentinels, node) == 0) outliers.push_back(node);
    }
    outliers.resize(4);
  }

  quorum::QuorumStatus status_of(NodeId node) {
    return world.machine(node).quorum().status(world.clock().now());
  }
  void offer(Duration length) {
    for (Duration time{}; time < length; time += kGap) {
      world.publish(kSource, 2000, /*with_publish_id=*/false, Content::kPooled);
      before_each_order();
      world.run_for(kGap);
    }
  }
  // The most statements that any node but the outliers checks in one window.
  uint64_t most_statements_checked() {
    std::map<NodeId, uint64_t> before;
    for (const NodeId node : world.nodes()) before[node] = status_of(node).statements_checked;
    offer(kWindow);
    for (const NodeId node : outliers) before.erase(node);
    uint64_t most = 0;
    for (const auto& [node, count] : before)
      most = std::max(most, status_of(node).statements_checked - count);
    return most;
  }
  // The window's ends may take in one more statement of each sentinel.
  void expect_the_calm_rate() {
    const uint64_t checked = most_statements_checked();
    RecordProperty("statements", static_cast<int>(checked));
    EXPECT_LE(checked, 16U * (kWindow / kHeartbeatInterval + 1));
  }
  void challenge_from(NodeId node) { world.machine(node).replica().quorum().challenge(); }

  std::vector<NodeId> outliers;  // a block far from the controller, without a sentinel
  std::function<void()> before_each_order = [] {};
};

TEST_F(BusySentinels, ASlowBlockMakesNoHealthyNodeCheckMoreStatements) {
  offer(2s);
  expect_the_calm_rate();
  for (const NodeId node : outliers) world.network().set_receive_rate(node, 100'000);
  expect_the_calm_rate();
  expect_the_calm_rate();
  // Now the sentinels' news is late there too, as it is on a node that reads its links late.
  for (const NodeId node : outliers) {
    for (const Port port : world.ports()) {
      world.network().set_extra_delay(world.neighbours(node)[port.value],
                                      world.shape().opposite(port), 1500ms);
    }
  }
  expect_the_calm_rate();
  for (const NodeId node : outliers) {
    EXPECT_LT(world.machine(node).delivered(kSource) + 300, controller().delivered(kSource));
    EXPECT_GT(status_of(node).sentinels[0].age, quorum::kOverdueAfter);
  }
}

TEST_F(BusySentinels, ALiarThatChallengesWithoutEndMakesNoNodeCheckMoreStatements) {
  offer(2s);
  uint64_t round = 0;
  before_each_order = [&] {
    for (quorum::SentinelId sentinel = 0; sentinel < 16; ++sentinel) {
      const auto token = quorum::short_hash(FixedBuffer<8>(++round).bytes());
      const Bytes frame = encode_as_frame(quorum::Challenge{sentinel, token});
      for (const Port port : world.ports())
        world.machine(outliers[0]).inject(port, ServiceFrame{frame});
    }
  };
  expect_the_calm_rate();

  // Its burst is now used up on every path. Its neighbours are still answered, with all positions.
  for (const NodeId node : world.neighbours(outliers[0])) {
    const Time asked = world.clock().now();
    const Index logged = controller().store().next(kSource) - 1;
    challenge_from(node);
    offer(300ms);
    EXPECT_GE(world.machine(node).quorum().fresh_as_of(kSource), asked);
    EXPECT_GE(world.machine(node).quorum().held_by_quorum(kSource), logged);
  }
}

}  // namespace
}  // namespace toruscast::lab
