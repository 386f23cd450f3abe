// What liars can make of the spare trees' memory and bandwidth.
#include "tests/sim/spare_world.h"
#include "wire/erasure_coder.h"

namespace toruscast::lab {
namespace {

// Many sources, the largest messages, and the least memory that a node accepts.
class ScarceMemory : public testing::Test {
 protected:
  static constexpr size_t kSources = 24;

  static WorldOptions options() {
    WorldOptions options{.shape = *Shape::parse("4x4x4")};
    for (uint32_t source = 0; source < kSources; ++source) {
      options.controllers.push_back(
          options.shape.node_at({source % 3, source / 3 % 4, source / 12}));
    }
    options.tally_bytes = kSources * 6 * (ErasureCoder(6).shard_bytes(kMaxEntryBytes) * 4 / 3 + 1);
    return options;
  }

  void SetUp() override { ASSERT_TRUE(world.settle(kCatchUpBound)); }
  void TearDown() override { EXPECT_EQ(world.violation(), ""); }

  // Checks every node's memory all the while.
  void deliver_from_all(const std::vector<NodeId>& nodes, int messages, size_t bytes) {
    for (; messages > 0; --messages) {
      for (Source source : world.sources()) world.publish(source, bytes);
    }
    const Time deadline = world.clock().now() + kCatchUpBound;
    while (!world.unfinished(nodes, world.sources()).empty() && world.violation().empty()) {
      ASSERT_LT(world.clock().now(), deadline) << world.unfinished(nodes, world.sources());
      world.run_for(500us);
      for (NodeId node : world.nodes()) world.machine(node).audit();
    }
  }

  // It calls overdue what nobody has yet, so that each request travels as far as it can.
  void ask_for_every_spare(NodeId node) {
    Machine& liar = world.machine(node);
    liar.intercept({.on_send = [](Port, const Frame& frame) {
      const auto* window = std::get_if<Window>(&frame);
      return !window || window->family == kOwnFamily;
    }});
    for (Source source : world.sources()) {
      const Index next = liar.store().next(source);
      for (Port port : world.ports()) {
        for (Family spare(1); spare.value < kMaxFamilies; ++spare) {
          liar.inject(port, Window{source, next, UINT32_MAX, spare, next + kWindowEntries / 2});
        }
      }
    }
    world.run_for(5ms);
  }

  // As soon as the victim opens a lane to one of these neighbours, that one fills it with
  // inventions.
  void flood_every_lane(NodeId victim, const std::vector<NodeId>& liars) {
    for (NodeId node : liars) {
      Machine& liar = world.machine(node);
      const Port to_victim = *world.shape().port_to(node, victim);
      const auto fill = [&liar, to_victim](Port port, const Frame& frame) {
        const auto* window = std::get_if<Window>(&frame);
        if (!window || port != to_victim) return true;
        constexpr uint32_t kShardBytes = 2900;
        const Bytes shard(kShardBytes);
        const Digest invented{static_cast<uint8_t>(liar.id().value)};
        Copy copy{window->source, window->next, invented, 4 * kShardBytes, shard, window->family};
        for (size_t left = window->lane_bytes / kShardBytes; left > 0; --left, ++copy.index) {
          liar.inject(port, copy);
        }
        return false;
      };
      liar.intercept({.on_receive = fill});
      world.network().reset(node, to_victim);
    }
  }

  World world{options()};
};

TEST_F(ScarceMemory, StillSurvivesAnOutage) {
  const std::vector<NodeId> plane = nodes_in_box(world.shape(), {3, 0, 0}, {1, 4, 4});
  take_out(world, plane, Absence::kPaused);
  deliver_from_all(without(world.nodes(), plane), 2, kMaxDataBytes);
  EXPECT_GT(world.ledger().spare_decisions(), 0u);
}

TEST_F(ScarceMemory, IsNotExceededForALiarThatAsksForEverySpare) {
  const NodeId liar = world.shape().node_at({3, 2, 2});
  ask_for_every_spare(liar);
  deliver_from_all(without(world.nodes(), {liar}), 1, kMaxDataBytes);
  EXPECT_GT(world.ledger().spare_copies(), 0u);
}

TEST_F(ScarceMemory, IsNotExceededWhenEveryLaneIsFlooded) {
  const NodeId victim = world.shape().node_at({3, 2, 2});
  flood_every_lane(victim, world.neighbours(victim));
  size_t most = 0;
  for (int round = 0; round < 100; ++round) {
    world.run_for(1ms);
    world.machine(victim).audit();
    most = std::max(most, world.machine(victim).status().tally_bytes);
  }
  EXPECT_GT(most, world.options().tally_bytes);
}

// The victim needs all four of its honest links, in a spare, while the flood has its spares
// evicted.
TEST_F(ScarceMemory, TwoFloodersDoNotKeepTheSparesFromHelping) {
  const Shape& shape = world.shape();
  const NodeId victim = shape.node_at({1, 0, 2});
  std::vector<NodeId> faulty{shape.node_at({1, 1, 2}), shape.node_at({2, 0, 2})};
  flood_every_lane(victim, faulty);
  const std::vector<NodeId> plane = nodes_in_box(shape, {3, 0, 0}, {1, 4, 4});
  take_out(world, plane, Absence::kPaused);
  faulty.insert(faulty.end(), plane.begin(), plane.end());

  std::vector<Source> needy = world.sources();
  std::erase_if(needy, [&](Source source) {
    const auto decides = [&](size_t families) {
      return std::ranges::count(nodes_that_decide(shape, NodeId(source.value), faulty, families),
                                victim);
    };
    return decides(1) || !decides(kMaxFamilies);
  });
  ASSERT_GT(needy.size(), 3u);
  for (int round = 0; round < 3; ++round) {
    for (Source source : needy) world.publish(source, kMaxDataBytes);
    const auto obstacle = [&] { return world.unfinished({victim}, needy); };
    ASSERT_TRUE(world.run_until([&] { return obstacle().empty(); }, kCatchUpBound)) << obstacle();
    world.machine(victim).audit();
    world.run_for(2s);
  }
}

// Each of its 18 lanes costs one copy of an entry for each link on that one path to the root,
// however long the source is silent.
TEST_F(ScarceMemory, ALiarThatAsksForEverySpareIsServedAlongItsOwnPathsOnly) {
  constexpr int kMessages = 5;
  const Shape& shape = world.shape();
  const NodeId liar = shape.node_at({3, 2, 2});
  uint64_t links = 0;
  for (NodeId controller : world.options().controllers) {
    for (NodeId root : without(family_roots(shape, controller), {controller})) {
      links += root == liar ? shape.links() : 0;
      for (Tree tree; tree.value < shape.links(); ++tree) {
        for (NodeId node = liar; node != root; ++links) {
          node = shape.neighbour(node, parent_port(shape, root, node, tree));
        }
      }
    }
  }
  const uint64_t before = world.ledger().spare_copies();
  for (int message = 0; message < kMessages; ++message) {
    ask_for_every_spare(liar);
    if (message == 0) world.run_for(3s);
    deliver_from_all(without(world.nodes(), {liar}), 1, 64);
  }
  EXPECT_GT(world.ledger().spare_copies(), before);
  EXPECT_LE(world.ledger().spare_copies() - before, kMessages * links);
}

}  // namespace
}  // namespace toruscast::lab
