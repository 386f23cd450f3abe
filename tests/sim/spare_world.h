// A simulated cluster in which a plane can go out, so that many nodes need their spare trees.
#pragma once

#include "lab/sim/box.h"
#include "tests/sim/scripted_world.h"
#include "torus/trees.h"

namespace toruscast::lab {

inline std::vector<NodeId> without(std::vector<NodeId> nodes, const std::vector<NodeId>& others) {
  std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(others, node); });
  return nodes;
}

class SpareWorld : public ScriptedWorld {
 protected:
  SpareWorld() : ScriptedWorld("6x6x6") {}

  void SetUp() override {
    ScriptedWorld::SetUp();
    ASSERT_GT(stalled.size(), 20u);
  }

  NodeId at(uint32_t x, uint32_t y, uint32_t z) const { return world.shape().node_at({x, y, z}); }

  // Publishes one message, and returns how long it took to reach all of these nodes.
  Duration deliver(const std::vector<NodeId>& nodes, bool with_publish_id = true) {
    const Time start = world.clock().now();
    const Seq seq = world.ledger().last_seq(kSource) + 1;
    const auto has_it = [&](NodeId node) { return world.machine(node).delivered(kSource) >= seq; };
    world.publish(kSource, 64, with_publish_id);
    EXPECT_TRUE(world.run_until([&] { return std::ranges::all_of(nodes, has_it); }, kCatchUpBound))
        << world.lagging(nodes, {kSource});
    return world.clock().now() - start;
  }

  const std::vector<NodeId> roots = family_roots(world.shape(), kController);
  // It holds neither the controller nor a spare's root.
  const std::vector<NodeId> plane = nodes_in_box(world.shape(), {5, 0, 0}, {1, 6, 6});
  const std::vector<NodeId> healthy = without(world.nodes(), plane);
  // Those that the source's own trees cannot serve without the plane.
  const std::vector<NodeId> stalled = without(healthy, served_by_own_trees());

 private:
  std::vector<NodeId> served_by_own_trees() const {
    return nodes_that_decide(world.shape(), kController, plane, /*families=*/1);
  }
};

}  // namespace toruscast::lab
