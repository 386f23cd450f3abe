// Nodes that fall behind together take the bulk path one by one. All times are simulated.
#include "broadcast/agenda.h"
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

}  // namespace
}  // namespace toruscast::lab::falling_behind_test
