// A node that is behind retention gives up only the entries that no majority of its trees can
// supply, whatever liars say and whoever else is away.
#include <gtest/gtest.h>

#include "lab/sim/campaigns.h"
#include "tests/sim/solo.h"

namespace toruscast::lab {
namespace {

constexpr Source kSource{0};
constexpr NodeId kVictim{13};
constexpr Index kFalseFloor{190};

// The parameters are `skip_gaps`, and the number of faulty parents.
class GapTest : public testing::TestWithParam<std::tuple<bool, uint8_t>> {
 protected:
  // The victim is down while 200 entries pass, of which the others keep about half.
  GapTest() {
    EXPECT_TRUE(world.settle(kCatchUpBound));
    victim.lose_power();
    for (int i = 0; i < 200; ++i) {
      world.publish(kSource, 16 * KiB, /*with_publish_id=*/false);
      world.run_for(2ms);
    }
    victim.set_log_limits({.retain_bytes = 0});
  }

  Machine& parent(uint8_t port) { return world.machine(world.neighbours(kVictim)[port]); }

  // The victim's parent on `port` sends it no copies, and says that it keeps nearly nothing.
  void lie_on(uint8_t port) {
    Machine& liar = parent(port);
    const Port down = world.shape().opposite(Port(port));
    liar.intercept({.on_send = [&liar, down](Port to, const Frame& frame) {
      const auto* range = std::get_if<RangeAdvert>(&frame);
      if (to == down && range) liar.inject(to, RangeAdvert{kSource, kFalseFloor, range->head});
      return to != down || !(range || std::holds_alternative<Copy>(frame));
    }});
  }

  World world{{.shape = *Shape::parse("3x3x3"),
               .controllers = {NodeId(0)},
               .machine = {.log = {.segment_bytes = 256 * KiB, .retain_bytes = 3 * MiB}},
               .skip_gaps = std::get<0>(GetParam())}};
  Machine& victim = world.machine(kVictim);
};

TEST_P(GapTest, LiarsCannotWidenItWhileOtherParentsRestart) {
  const auto [by_itself, liars] = GetParam();
  Index honest_floor;
  for (uint8_t port = 0; port < 6; ++port) {
    honest_floor = std::max(honest_floor, parent(port).store().floor(kSource));
  }
  ASSERT_GT(honest_floor, Index(1));
  ASSERT_LT(honest_floor + 50, kFalseFloor);

  for (uint8_t port = 0; port < liars; ++port) lie_on(port);
  for (uint8_t port : {2, 4}) parent(port).lose_power();
  victim.start();
  world.run_for(2s);
  if (!by_itself) {
    ASSERT_EQ(victim.status().state, State::kBehindRetention);
    victim.skip_gaps();
  }
  world.run_for(3s);
  for (uint8_t port : {2, 4}) parent(port).start();
  // A start may trim one more segment.
  for (uint8_t port : {2, 4})
    honest_floor = std::max(honest_floor, parent(port).store().floor(kSource));

  EXPECT_TRUE(world.run_until([&] { return victim.delivered(kSource) == Seq(200); }, 10s));
  EXPECT_LE(victim.store().floor(kSource), honest_floor);
  EXPECT_EQ(world.violation(), "");
}

// Two parents keep less than the others. With one more dead, no majority has the entry that the
// node skips to, though that entry is not lost.
TEST_P(GapTest, DeadParentsNeitherStopTheNodeNorWidenIt) {
  const auto [by_itself, dead] = GetParam();
  for (uint8_t port = 0; port < dead; ++port) parent(port).lose_power();
  for (uint8_t port : {2, 4}) {
    parent(port).kill();
    parent(port).set_log_limits({.segment_bytes = 256 * KiB, .retain_bytes = 4 * MiB / port});
    parent(port).start();
  }
  Index honest_floor;
  for (uint8_t port : {1, 3, 5}) {
    if (port >= dead) honest_floor = std::max(honest_floor, parent(port).store().floor(kSource));
  }
  ASSERT_LT(honest_floor, parent(2).store().floor(kSource));
  ASSERT_LT(parent(2).store().floor(kSource), parent(4).store().floor(kSource));

  victim.start();
  world.run_for(2s);
  if (!by_itself) victim.skip_gaps();
  EXPECT_TRUE(world.run_until([&] { return victim.delivered(kSource) == Seq(200); }, 10s));
  EXPECT_LE(victim.store().floor(kSource), honest_floor);
  EXPECT_EQ(world.violation(), "");
}

INSTANTIATE_TEST_SUITE_P(, GapTest, testing::Combine(testing::Bool(), testing::Values(1, 2)));

RangeAdvert last_advert(const Solo& node, Port port) {
  RangeAdvert last;
  for (const Bytes& bytes : node.outbox[port.value]) {
    if (is_frame<RangeAdvert>(bytes)) last = std::get<RangeAdvert>(*decode_frame(bytes));
  }
  return last;
}

// Two honest parents keep from entry 100, three are silent, and the liar raises its floor each
// time.
TEST(Gap, ALiarCannotLeadANodeOnLeapByLeap) {
  Settings settings = Solo::settings_of(NodeId(13));
  settings.skip_gaps = true;
  Solo node(settings);
  for (Port port; port.value < 3; ++port) {
    node.reconnect(port);
    node.hear(port, RangeAdvert{kSource, Index(100), Index(2100)});
  }
  for (int i = 0; i < 100; ++i) {
    node.turn(300ms);
    node.hear(Port(0), RangeAdvert{kSource, node.log->next(kSource) + 100, Index(2100)});
  }
  EXPECT_EQ(node.log->floor(kSource), Index(100));
  EXPECT_EQ(node.log->next(kSource), Index(600));
}

TEST(Gap, ANodeFollowsParentsThatHaveLeaptAndGivesNothingUp) {
  Settings settings = Solo::settings_of(NodeId(13));
  settings.skip_gaps = true;
  Solo node(settings);
  for (Port port; port.value < 6; ++port) {
    node.reconnect(port);
    node.hear(port, RangeAdvert{kSource, Index(1), Index(50), 0, Index(port < Port(3) ? 20 : 0)});
  }
  node.hear(Port(0), Window{kSource, Index(1), kMaxLaneBytes});
  for (int i = 0; i < 10; ++i) node.turn(200ms);
  EXPECT_EQ(node.log->floor(kSource), Index(1));
  EXPECT_EQ(node.log->next(kSource), Index(20));
  EXPECT_EQ(last_advert(node, Port(0)).hole_end, Index(20));
}

// The parent passes on what its own parent says only for entries that it lacks itself.
TEST(Gap, AParentThatHoldsTheEntryDoesNotPassOnAFalseFloor) {
  Solo parent(Solo::settings_of(NodeId(13)));
  const EntryPtr first = parent.seal(nullptr, 8);
  for (Port port; port.value < 6; ++port) {
    parent.reconnect(port);
    parent.hear_copy(port, *first);
    parent.hear(port, RangeAdvert{kSource, kFalseFloor, kFalseFloor});
  }
  const auto floor_told_to_a_child_at = [&](Index next) {
    parent.hear(Port(0), Window{kSource, next, kMaxLaneBytes});
    parent.turn(200ms);
    return last_advert(parent, Port(0)).floor;
  };
  EXPECT_EQ(floor_told_to_a_child_at(Index(1)), Index(1));
  EXPECT_EQ(floor_told_to_a_child_at(Index(2)), kFalseFloor);
}

}  // namespace
}  // namespace toruscast::lab
