// Whole simulated nodes. The simulator's audit holds every step to the sentinels' true disks.
#include <gtest/gtest.h>

#include "lab/sim/trickster.h"
#include "lab/sim/world.h"
#include "torus/sentinels.h"

namespace toruscast::lab {
namespace {

constexpr Source kSource{0};

class SimulatedQuorum : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    for (const NodeId node : sentinels_of(world.shape())) {
      if (node != NodeId(0) && !world.shape().port_to(node, NodeId(0)))
        far.push_back(&world.machine(node));
    }
    std::ranges::rotate(far, far.begin() + static_cast<std::ptrdiff_t>(GetParam()));
    ASSERT_TRUE(world.settle(5s));
  }
  void TearDown() override { EXPECT_EQ(world.violation(), ""); }

  std::span<Machine*> some(size_t from, size_t to) {
    return std::span(far).subspan(from, to - from);
  }
  bool publish_until_settled() {
    const Seq seq = world.ledger().last_seq(kSource) + 1;
    world.publish(kSource);
    return world.run_until(
        [&] { return world.controller(kSource).quorum().settled_seq(kSource) >= seq; }, 3s);
  }

  World world{{.shape = *Shape::parse("4x4x4"), .controllers = {NodeId(0)}, .seed = GetParam()}};
  std::vector<Machine*> far;  // the sentinels that are not beside the controller
};

TEST_P(SimulatedQuorum, TwoLiarsAndThreeDeadSentinelsStopNothing) {
  for (Machine* liar : some(0, 2)) liar->set_tricks(Trickster::kLyingSentinel);
  for (Machine* dead : some(2, 5)) dead->lose_power();
  for (int round = 0; round < 10; ++round) ASSERT_TRUE(publish_until_settled());
}

TEST_P(SimulatedQuorum, TwoLiarsSettleNothingThatOnlyEightOthersHave) {
  for (Machine* dead : some(2, 8)) dead->lose_power();
  for (Machine* liar : some(0, 2)) liar->set_tricks(Trickster::kLyingSentinel);
  EXPECT_FALSE(publish_until_settled());
}

// The worst case that the quorum is made for. Five sentinels miss an entry, and five that have it
// deny it: three go back to a backup, and two liars pretend to. Those ten are kept from the entry.
TEST_P(SimulatedQuorum, TwoLiarsAndThreeBackupsHideNoSettledEntry) {
  std::vector<SimDisk::Snapshot> backups;
  for (Machine* machine : some(5, 10)) backups.push_back(machine->disk().snapshot());
  const Interceptor gets_no_entries{.on_receive = [](Port, const Frame& frame) {
    return !std::holds_alternative<Copy>(frame) && !std::holds_alternative<Pulled>(frame);
  }};
  const auto set_apart = [&](Machine& machine) {
    machine.lose_power();
    machine.intercept(gets_no_entries);
  };
  for (Machine* machine : some(0, 5)) machine->lose_power();
  ASSERT_TRUE(publish_until_settled());
  const Time settled_at = world.clock().now();

  for (Machine* machine : some(0, 10)) set_apart(*machine);
  for (size_t i = 0; i < backups.size(); ++i) far[5 + i]->damage_disk().restore(backups[i]);
  for (Machine* machine : some(0, 10)) machine->start();
  for (int second = 0; second < 10; ++second) {
    world.run_for(1s);
    for (Machine* machine : some(0, 10)) {
      ASSERT_EQ(machine->delivered(kSource), Seq());
      EXPECT_LE(machine->quorum().fresh_as_of(kSource), settled_at);
    }
  }

  world.repair();
  for (Machine* machine : far) {
    for (const Port port : world.ports()) world.network().reset(machine->id(), port);
  }
  const auto is_fresh = [&](Machine* each) {
    return each->quorum().fresh_as_of(kSource) > settled_at;
  };
  EXPECT_TRUE(world.run_until([&] { return std::ranges::all_of(far, is_fresh); }, 5s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SimulatedQuorum, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace toruscast::lab
