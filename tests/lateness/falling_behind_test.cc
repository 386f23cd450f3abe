// Nodes that fall behind together take the bulk path one by one. All times are simulated.
#include "broadcast/agenda.h"
#include "tests/consensus/rig.h"
#include "tests/sim/data_path_world.h"

namespace toruscast::lab::falling_behind_test {
namespace {

// The lanes are too narrow for the storm. Beside two dead nodes, each node needs four given trees.
class FallingBehindInAStorm : public DataPathWorld, public testing::WithParamInterface<int> {
 protected:
  FallingBehindInAStorm()
      : DataPathWorld({.shape = *Shape::parse("6x3x3"),
                       .controllers = {kController},
                       .seed = static_cast<uint64_t>(GetParam()),
                       .network = {.delay = 5ms, .jitter = 2ms},
                       .tally_bytes = 140 * KiB,
                       .prefer_pull = true}) {}

  void SetUp() override { ScriptedWorld::SetUp(); }
};

TEST_P(FallingBehindInAStorm, NoNodeWaitsForATick) {
  strike(world.neighbours(kController)[2], Absence::kDead);
  strike(world.shape().node_at({1, 0, 0}), Absence::kDead);
  const Machine& farthest = world.machine(world.shape().node_at({3, 1, 1}));
  Seq delivered;
  Duration stood{};
  for (Duration time{}; time < 1s; time += 1ms) {
    for (int i = 0; i < 2; ++i) world.publish(kSource, 4 * KiB, /*with_publish_id=*/false);
    world.run_for(1ms);
    stood = std::exchange(delivered, farthest.delivered(kSource)) == farthest.delivered(kSource)
                ? stood + 1ms
                : 0ms;
    ASSERT_TRUE(time < 300ms || stood < Agenda::kTick / 2) << "at " << time / 1ms << " ms";
  }
  EXPECT_GT(world.network().sent<BulkPiece>(), 0u);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FallingBehindInAStorm, testing::Values(1, 2, 3));

class VoteStride : public ConsensusRig {
 protected:
  VoteStride() : ConsensusRig(NodeId(13)) {}

  // The node is at entry 200 and needs every fourth vote. Its child needs every second.
  int asked_of_parent(Index childs_last_window) {
    TreeFamily trees(context, kSource, kOwnFamily, kController, kMaxLaneBytes);
    const Port child(0);
    const Port parent = *std::ranges::find_if(context.ports, [&](Port port) {
      return trees.routes().in[port.value] == trees.routes().out[child.value];
    });
    trees.set_open(parent, true);
    trees.pass_gap(Index(200));
    trees.set_demand({}, /*is_pulling=*/false, /*vote_stride=*/4);
    trees.relay().child(child).move_window({.source = kSource,
                                            .next = childs_last_window,
                                            .lane_bytes = kMaxLaneBytes,
                                            .vote_stride = {2}});
    trees.send_window(parent, Index());
    return sent<Window>(parent).back().vote_stride.value;
  }
};

TEST_F(VoteStride, AlsoSuitsAChildThatMayBeLevelAndHasNotSaidSo) {
  EXPECT_EQ(asked_of_parent(Index(180)), 2);
  EXPECT_EQ(asked_of_parent(Index(100)), 4);
}

}  // namespace
}  // namespace toruscast::lab::falling_behind_test
