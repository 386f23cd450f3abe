// A node takes only the four data shards of a source that storms, although its links have room. All
// times are simulated.
#include "tests/sim/data_path_world.h"

namespace toruscast::lab {
namespace {

class StormShards : public DataPathWorld {
 protected:
  StormShards() : DataPathWorld({.shape = *Shape::parse("3x3x3"), .controllers = {kController}}) {}

  // About 65 MB/s.
  uint64_t storm(int messages) { return worst_lag(messages, kMaxDataBytes); }

  // These are the roots of two trees whose shards are plain parts of the entry.
  const NodeId root_a = world.shape().node_at({0, 1, 0});
  const NodeId root_b = world.shape().node_at({0, 0, 1});
  const NodeId far = world.shape().node_at({2, 2, 2});
};

TEST_F(StormShards, EachByteComesOnceAndParityReturnsAfterwards) {
  storm(140);
  received.clear();
  storm(50);
  EXPECT_LT(received[far].entry_bytes, 55 * kMaxDataBytes);
  EXPECT_THAT(nodes_that_pulled(), testing::IsEmpty());

  world.run_for(500ms);
  strike(root_a, Absence::kPaused);
  strike(root_b, Absence::kPaused);
  EXPECT_EQ(deliver(5, 20ms), 0);
  EXPECT_THAT(nodes_that_pulled(), testing::IsEmpty());
}

// The liar lets each copy go sooner after the last than a node would pull it.
TEST_F(StormShards, ALiarThatTricklesItsShardsDoesNotSetThePace) {
  storm(140);
  std::array<Time, kMaxLinks> due{};
  replace<Copy>(root_a, [&](Port port, Copy copy) {
    due[port.value] = std::max(due[port.value], now()) + 3ms;
    send_at(due[port.value], root_a, port, copy);
  });
  EXPECT_LE(storm(100), 25u);
}

TEST_F(StormShards, APausedNodeAndOneThatSpoilsShardsDoNotSetThePace) {
  storm(140);
  strike(root_b, Absence::kPaused);
  replace<Copy>(root_a, [&](Port port, Copy copy) {
    const Bytes zeros(copy.shard.size());
    copy.shard = zeros;
    world.machine(root_a).inject(port, copy);
  });
  EXPECT_LE(storm(100), 25u);
}

}  // namespace
}  // namespace toruscast::lab
