// A slow node beside busy controllers of a high weight, and a modest one of a low weight.
#include <gtest/gtest.h>

#include "lab/sim/world.h"

namespace toruscast::lab::unequal_weights_test {
namespace {

constexpr std::array kHeavy{Source(0), Source(6), Source(18)};
constexpr Source kLight(2);

// The parameter is the slow node. Node 13 is no controller's neighbour, and node 3 is that of two
// heavy ones.
using UnequalWeights = testing::TestWithParam<uint32_t>;
INSTANTIATE_TEST_SUITE_P(, UnequalWeights, testing::Values(13, 3));

// See journal/bugs/heavy-controllers-starve-a-light-one.md.
TEST_P(UnequalWeights, ANodeThatTakesTheDeclaredRateStaysWithinRetention) {
  const NodeId slow(GetParam());
  World world({.shape = *Shape::parse("3x3x3"),
               .controllers = {NodeId(0), NodeId(2), NodeId(6), NodeId(18)},
               .machine = {.log = {.retain_bytes = 16 * MiB}},
               .site_bytes_per_s = 500'000});
  for (const NodeId node : world.nodes()) {
    Machine& machine = world.machine(node);
    machine.lose_power();
    for (Controller& controller : machine.settings().controllers)
      controller.weight = controller.source == kLight ? 1 : 30;
    machine.start();
  }
  ASSERT_TRUE(world.settle(30s));
  world.network().set_receive_rate(slow, 1'000'000);

  const auto is_past_retention = [&] {
    return world.machine(slow).store().next(kLight) <
           world.controller(kLight).store().floor(kLight);
  };
  for (Duration passed{}; passed < 90s && !is_past_retention(); passed += 33ms) {
    for (const Source source : kHeavy) {
      if (world.controller(source).publisher()->waiting() < 4)
        world.publish(source, 60'000, false, Content::kPooled);
    }
    world.publish(kLight, 2'000, false, Content::kPooled);
    world.run_for(33ms);
  }
  EXPECT_FALSE(is_past_retention());
}

}  // namespace
}  // namespace toruscast::lab::unequal_weights_test
