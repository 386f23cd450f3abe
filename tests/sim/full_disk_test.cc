// Another program fills disks and frees them at any moment, under orders, state and large values.
#include <gtest/gtest.h>

#include "lab/sim/world.h"

namespace toruscast::lab::full_disk_test {
namespace {

constexpr Source kSource(0);

WorldOptions options_of(uint64_t seed) {
  return {.shape = *Shape::parse("3x3x3"),
          .controllers = {NodeId(0), NodeId(13)},
          .seed = seed,
          .machine = {.log = {.segment_bytes = 128 * KiB,
                              .retain_bytes = 1024 * MiB,
                              .scanned_bytes = 256 * KiB}},
          .state_topics =
              seed % 2 == 0 ? std::vector<std::string>{"routes"} : std::vector<std::string>()};
}

void publish_history(World& world, int segments) {
  for (int i = 0; i < 8 * segments; ++i) {
    world.publish(kSource, 16 * KiB);
    world.run_for(5ms);
  }
  ASSERT_TRUE(world.settle(5s)) << world.violation();
  world.run_for(3s);  // The state is saved.
}

class FilledDisks : public testing::TestWithParam<uint64_t> {};

TEST_P(FilledDisks, StopNoNodeAndLoseNothing) {
  World world(options_of(GetParam()));
  Random random(GetParam());
  publish_history(world, static_cast<int>(random.below(8)));
  for (uint32_t step = 0; step < 60 && world.violation().empty(); ++step) {
    const Source source = random.pick(world.sources());
    world.publish(source, random.below(2 * KiB));
    if (random.one_in(12))
      world.publish(source, std::make_shared<const blobs::Value>(2 * blobs::kChunkBytes, step));
    for (NodeId node : random.sample(world.nodes(), random.spread(1, world.nodes().size()))) {
      Machine& machine = world.machine(node);
      const bool fills = random.one_in(3);
      machine.fill_disk(fills ? std::optional(random.below(3) * kBlockBytes) : std::nullopt);
      if (!random.one_in(20)) continue;
      random.one_in(2) ? machine.kill() : machine.lose_power();
      machine.start();
    }
    world.run_for(random.spread(100us, 500ms));
    for (NodeId node : world.nodes()) ASSERT_TRUE(world.machine(node).running()) << node.value;
  }
  for (NodeId node : world.nodes()) world.machine(node).fill_disk(std::nullopt);
  EXPECT_TRUE(world.settle(10s)) << world.unfinished(world.nodes(), world.sources());
  world.run_for(3s);
  for (NodeId node : world.nodes())
    EXPECT_FALSE(world.machine(node).replica().is_disk_full(world.clock().now())) << node.value;
  EXPECT_EQ(world.violation(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, FilledDisks, testing::Range<uint64_t>(1, 7));

TEST(FullDisks, RelayAlsoAfterAStartAndSayWhatIsWrong) {
  World world(options_of(1));
  ASSERT_TRUE(world.settle(5s));
  const NodeId surrounded(26);
  const std::vector<NodeId> full = world.neighbours(surrounded);
  for (NodeId node : full) world.machine(node).fill_disk(0);
  for (const bool restarts : {false, true}) {
    for (size_t i = 0; restarts && i < full.size(); ++i) {
      world.machine(full[i]).lose_power();
      world.machine(full[i]).start();
      world.run_for(1s);
    }
    const Seq before = world.machine(surrounded).delivered(Source(13));
    world.publish(Source(13));
    world.run_for(3s);
    EXPECT_EQ(world.machine(surrounded).delivered(Source(13)), before + 1);
    for (NodeId node : full) {
      EXPECT_EQ(world.machine(node).delivered(Source(13)), Seq());
      const Status status = world.machine(node).replica().status(world.clock().now());
      EXPECT_TRUE(status.reason.starts_with("the disk is full")) << status.headline();
    }
  }
  for (NodeId node : full) world.machine(node).fill_disk(std::nullopt);
  EXPECT_TRUE(world.settle(5s)) << world.violation();
}

TEST(FullDisks, GiveUpOldHistoryAndGoOnDelivering) {
  for (const uint64_t seed : {1, 2}) {
    World world(options_of(seed));
    publish_history(world, 16);
    for (NodeId node : world.nodes()) world.machine(node).fill_disk(0);
    publish_history(world, 4);
    EXPECT_EQ(world.violation(), "");
  }
}

}  // namespace
}  // namespace toruscast::lab::full_disk_test
