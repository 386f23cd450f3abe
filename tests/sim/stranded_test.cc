// A few of a controller's neighbours have decided entries that no other node has, and retention has
// taken all but the last of them. The controller comes back without them too.
#include "tests/sim/scripted_world.h"

namespace toruscast::lab {
namespace {

class Stranded : public ScriptedWorld {
 protected:
  Stranded()
      : ScriptedWorld({.shape = *Shape::parse("3x3x3"),
                       .controllers = {kController},
                       .machine = {.log = {.segment_bytes = 4 * kBlockBytes,
                                           .retain_bytes = 16 * kBlockBytes}}}) {}

  // Power cuts and rot can bring that about. Here the others are put back on copies of their disks.
  void strand(uint8_t holders) {
    std::map<NodeId, SimDisk::Snapshot> copies;
    for (NodeId node : world.nodes()) copies[node] = world.machine(node).disk().snapshot();
    for (uint8_t port = 0; port < holders; ++port) copies.erase(acceptor(port).id());
    for (int i = 0; i < 60; ++i, world.run_for(10ms))
      world.publish(kSource, 2 * KiB, /*with_publish_id=*/false);
    ASSERT_TRUE(world.settle(kCatchUpBound));
    ASSERT_GT(acceptor(0).store().floor(kSource), Index(10));
    for (NodeId node : world.nodes()) world.machine(node).lose_power();
    for (const auto& [node, copy] : copies) world.machine(node).damage_disk().restore(copy);
    world.repair();
  }

  // The operator runs skip-gap wherever a node asks for it.
  bool goes_on() {
    for (int seconds = 0; seconds < 15; ++seconds) {
      world.run_for(1s);
      for (NodeId node : world.nodes()) world.machine(node).skip_gaps();
    }
    return world.unfinished(world.nodes(), world.sources()).empty();
  }

  void expect_the_next_seq() {
    publish(1);
    world.run_for(1s);
    EXPECT_THAT(nodes_not_at(Seq(62)), testing::IsEmpty());
  }
};

TEST_F(Stranded, ThreeHoldersAreEnough) {
  strand(3);
  ASSERT_TRUE(goes_on());
  expect_the_next_seq();
}

// Two may be liars, so it takes the operator's word.
TEST_F(Stranded, TwoAreOnceAThirdHasBeenSeededAsTheRunbookSays) {
  strand(2);
  ASSERT_FALSE(goes_on());
  acceptor(2).lose_power();
  acceptor(2).damage_disk().restore(acceptor(0).disk().snapshot());
  acceptor(2).start();
  ASSERT_TRUE(goes_on());
  expect_the_next_seq();
}

}  // namespace
}  // namespace toruscast::lab
