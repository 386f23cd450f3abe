// Logs that are too small to keep unsettled entries, on a torus with three links.
#include "tests/sim/scripted_world.h"

namespace toruscast::lab {
namespace {

// Half of the torus is off while the controller's ring delivers and trims. Then the controller
// restarts, and all but one node come back.
class TrimmedBeforeSettling : public ScriptedWorld {
 protected:
  TrimmedBeforeSettling() : ScriptedWorld(options()) {}

  static WorldOptions options() {
    WorldOptions options{.shape = *Shape::parse("2x3"), .controllers = {kController}};
    options.machine.log.segment_bytes = 4 * kBlockBytes;
    options.machine.log.retain_bytes = 12 * kBlockBytes;
    options.skip_gaps = true;
    return options;
  }

  void SetUp() override {
    ScriptedWorld::SetUp();
    for (const NodeId node : {kNeighbour, kDead, kOther}) world.machine(node).lose_power();
    publish(200, 2 * KiB);
    ASSERT_EQ(controller().delivered(kSource), Seq(201));
    controller().kill();
    for (const NodeId node : {kController, kNeighbour, kOther}) world.machine(node).start();
  }

  static constexpr NodeId kNeighbour{1};
  static constexpr NodeId kDead{3};
  static constexpr NodeId kOther{5};
};

TEST_F(TrimmedBeforeSettling, ANeighbourPassesTheGapWhileTheControllerRecovers) {
  EXPECT_TRUE(world.run_until([&] { return nodes_not_at(Seq(201)).empty(); }, 3 * kCatchUpBound));
}

// The two that come back are beside the dead node, and the quorum needs one of them.
TEST_F(TrimmedBeforeSettling, TheRestartSettlesAlthoughADeadNeighbourMightHaveTheEntries) {
  EXPECT_TRUE(world.run_until([&] { return controller().status().state == State::kReady; },
                              3 * kCatchUpBound));
  world.run_for(kCatchUpBound);
  for (const NodeId node : {kNeighbour, kOther})
    EXPECT_EQ(world.machine(node).status().state, State::kReady) << node.value;
}

}  // namespace
}  // namespace toruscast::lab
