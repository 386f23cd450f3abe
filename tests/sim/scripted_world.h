// A simulated cluster whose controller is node 0, for tests that follow a script.
#pragma once

#include <gmock/gmock.h>

#include "lab/sim/campaigns.h"

namespace toruscast::lab {

class ScriptedWorld : public testing::Test {
 protected:
  static constexpr Source kSource{0};
  static constexpr NodeId kController{0};

  explicit ScriptedWorld(std::string_view shape)
      : world({.shape = *Shape::parse(shape), .controllers = {kController}}) {}

  explicit ScriptedWorld(WorldOptions options) : world(std::move(options)) {}

  void SetUp() override {
    publish(1);
    ASSERT_TRUE(world.settle(kCatchUpBound));
  }
  void TearDown() override { EXPECT_EQ(world.violation(), ""); }

  Machine& controller() { return world.machine(kController); }
  Machine& acceptor(uint8_t port) { return world.machine(world.neighbours(kController)[port]); }

  void publish(int messages, size_t bytes = 64) {
    for (; messages > 0; --messages) {
      world.publish(kSource, bytes);
      world.run_for(5ms);
    }
  }

  // The acceptors hear none of each other's statements, so an entry that they are locked on stays
  // undecided without the controller.
  void prevent_termination() {
    for (Port port : world.ports()) {
      acceptor(port.value).intercept({.on_receive = [](Port, const Frame& frame) {
        const auto* detour = std::get_if<Detour>(&frame);
        return !detour || !is_frame<Certificate>(detour->frame);
      }});
    }
  }

  // The running nodes, other than the controller, for which `test` holds.
  std::vector<uint32_t> nodes_where(const std::function<bool(Machine&)>& test) {
    std::vector<uint32_t> found;
    for (NodeId node : world.nodes()) {
      Machine& machine = world.machine(node);
      if (node != kController && machine.running() && test(machine)) found.push_back(node.value);
    }
    return found;
  }

  std::vector<uint32_t> nodes_not_at(Seq seq) {
    return nodes_where([&](Machine& machine) { return machine.delivered(kSource) != seq; });
  }

  World world;
};

}  // namespace toruscast::lab
