// A plane that is off hides the next one from most trees of the controller's roll call.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "lab/sim/world.h"

namespace toruscast::lab::hidden_plane_test {
namespace {

constexpr Source kSource(0);
constexpr NodeId kHidden(42);
constexpr size_t kMessageBytes = 20'000;
constexpr uint64_t kSlowBytesPerS = 500'000;
constexpr uint64_t kRetainBytes = 6 * MiB;

// How many bytes the hidden node lacks after 8 s at four times its rate.
uint64_t lag_behind_a_dead_plane(uint64_t site_bytes_per_s, bool is_its_plane_slow) {
  World world({.shape = *Shape::parse("4x4x4"),
               .controllers = {NodeId(0)},
               .machine = {.log = {.segment_bytes = 512 * KiB, .retain_bytes = kRetainBytes}},
               .site_bytes_per_s = site_bytes_per_s});
  EXPECT_TRUE(world.settle(5s));
  for (const NodeId node : world.nodes()) {
    const uint32_t plane = node.value / 16;
    world.machine(node).set_paused(plane == 1);
    if (node == kHidden || (plane == 2 && is_its_plane_slow))
      world.network().set_receive_rate(node, kSlowBytesPerS);
  }
  for (Duration passed{}; passed < 8s; passed += 10ms) {
    if (world.controller(kSource).publisher()->waiting() < 10)
      world.publish(kSource, kMessageBytes, false, Content::kPooled);
    world.run_for(10ms);
  }
  return (world.controller(kSource).delivered(kSource) -
          world.machine(kHidden).delivered(kSource)) *
         kMessageBytes;
}

TEST(HiddenPlane, ANodeThatTakesTheDeclaredRateIsWaitedFor) {
  EXPECT_LT(lag_behind_a_dead_plane(kSlowBytesPerS / 5, /*is_its_plane_slow=*/false),
            kRetainBytes / 2);
}

// See journal/bugs/dead-plane-hides-slow-nodes.md.
TEST(HiddenPlane, ItIsWaitedForBelowTheDeclaredRate) {
  const uint64_t lag = lag_behind_a_dead_plane(kDefaultSiteBytesPerS, /*is_its_plane_slow=*/true);
  EXPECT_LT(lag, kRetainBytes / 2);
}

// The liar says that all nodes below it are slow, also those that are off or hidden.
TEST(HiddenPlane, ALiarCannotSpeakForItBelowTheDeclaredRate) {
  World world({.shape = *Shape::parse("4x4x4"),
               .controllers = {NodeId(0)},
               .machine = {.log = {.segment_bytes = 512 * KiB, .retain_bytes = kRetainBytes}}});
  ASSERT_TRUE(world.settle(5s));
  for (const NodeId node : world.nodes()) world.machine(node).set_paused(node.value / 16 == 1);
  world.machine(NodeId(48)).set_plan({{.kind = Act::kLie}});
  const auto offer = [&](Duration length) {
    for (Duration passed{}; passed < length; passed += 20ms, world.run_for(20ms))
      world.publish(kSource, kMessageBytes, false, Content::kPooled);
    return world.controller(kSource).clerk().back_pressure()->status().held_back_for;
  };
  const Duration for_the_outage = offer(5s);
  EXPECT_EQ(offer(6s), for_the_outage);
}

// A plane and a liar are more faults than the budget. The liar is on the only path of the slow
// node's reports, and drops them. See journal/bugs/dead-plane-hides-slow-nodes.md.
TEST(HiddenPlane, KnownIssueOfALiarThatHidesANodeWhichTakesTheDeclaredRate) {
  World world({.shape = *Shape::parse("4x4x4"),
               .controllers = {NodeId(0)},
               .machine = {.log = {.segment_bytes = 512 * KiB, .retain_bytes = kRetainBytes}},
               .site_bytes_per_s = kSlowBytesPerS / 5});
  ASSERT_TRUE(world.settle(5s));
  for (const NodeId node : world.nodes()) world.machine(node).set_paused(node.value / 16 == 1);
  world.machine(NodeId(48)).intercept({.on_send = [](Port, const Frame& frame) {
    return !std::holds_alternative<RollAnswer>(frame);
  }});
  world.network().set_receive_rate(kHidden, kSlowBytesPerS);
  const auto has_gap = [&] {
    return world.machine(kHidden).status().state == State::kBehindRetention;
  };
  for (Duration passed{}; passed < 30s && !has_gap(); passed += 10ms, world.run_for(10ms)) {
    if (world.controller(kSource).publisher()->waiting() < 10)
      world.publish(kSource, kMessageBytes, false, Content::kPooled);
  }
  EXPECT_EQ(world.violation(), "");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_gap()) << "a gap", "a gap");
}

// Whether the hidden plane goes on after retention has passed it, while that other plane stays off.
bool passes_its_gap(uint32_t dead_plane) {
  World world({.shape = *Shape::parse("4x4x4"),
               .controllers = {NodeId(0)},
               .machine = {.log = {.retain_bytes = MiB}},
               .skip_gaps = true});
  EXPECT_TRUE(world.settle(5s));
  for (const NodeId node : world.nodes()) {
    if (node.value / 16 == 2) world.machine(node).lose_power();
  }
  const auto offer = [&](int messages, Duration gap) {
    for (int sent = 0; sent < messages; ++sent, world.run_for(gap))
      world.publish(kSource, kMessageBytes, false, Content::kPooled);
  };
  offer(300, 50ms);
  const Seq missed = world.controller(kSource).delivered(kSource);
  for (const NodeId node : world.nodes()) {
    if (node.value / 16 == dead_plane) world.machine(node).lose_power();
    if (node.value / 16 == 2) world.machine(node).start();
  }
  offer(30, 1s);
  return world.machine(kHidden).delivered(kSource) > missed;
}

// See journal/bugs/plane-behind-a-dead-plane-cannot-skip.md.
TEST(HiddenPlane, ItPassesAGap) {
  EXPECT_TRUE(passes_its_gap(/*dead_plane=*/3));
  EXPECT_TRUE(passes_its_gap(/*dead_plane=*/1));
}

}  // namespace
}  // namespace toruscast::lab::hidden_plane_test
