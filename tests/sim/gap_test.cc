// A node that is behind retention gives up only the entries that no majority of its trees can
// supply, whatever liars say and whoever else is away.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "lab/sim/campaigns.h"
#include "tests/sim/solo.h"
#include "wire/codec.h"

namespace toruscast::lab::gap_test {
namespace {

constexpr Source kSource{0};
constexpr NodeId kVictim{13};
constexpr Index kFalseFloor{190};
constexpr Index kFalseHead{1000};

// The parameters are `skip_gaps`, and the number of faulty parents.
class GapTest : public testing::TestWithParam<std::tuple<bool, uint8_t>> {
 protected:
  // The victim is down while 200 entries pass, of which the others keep about half. The
  // controller is set not to wait for it.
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

  Index last_index() { return world.ledger().last_entry(kSource)->index(); }

  // The victim's parent on `port` sends it no copies. It says that it keeps nearly nothing, and
  // that the stream is far longer.
  void lie_on(uint8_t port, Index floor = kFalseFloor) {
    Machine& liar = parent(port);
    const Port down = world.shape().opposite(Port(port));
    liar.intercept({.on_send = [&liar, down, floor](Port to, const Frame& frame) {
      const auto* range = std::get_if<RangeAdvert>(&frame);
      if (to == down && range) liar.inject(to, RangeAdvert{kSource, floor, kFalseHead});
      return to != down || !(range || std::holds_alternative<Copy>(frame));
    }});
  }

  World world{{.shape = *Shape::parse("3x3x3"),
               .controllers = {NodeId(0)},
               .machine = {.log = {.segment_bytes = 256 * KiB, .retain_bytes = 3 * MiB}},
               .skip_gaps = std::get<0>(GetParam()),
               .guaranteed_bytes_per_s = SourceRate::kUnlimited}};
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

// The victim has skipped once, and is then away for less than retention.
TEST_P(GapTest, LiarsCannotCauseOneWhileOtherParentsRestart) {
  const auto [by_itself, liars] = GetParam();
  victim.start();
  world.run_for(2s);
  if (!by_itself) victim.skip_gaps();
  ASSERT_TRUE(world.settle(kCatchUpBound));
  const Index floor = victim.store().floor(kSource);
  victim.lose_power();
  for (int i = 0; i < 20; ++i, world.run_for(2ms)) world.publish(kSource);

  for (uint8_t port = 0; port < liars; ++port) lie_on(port, last_index());
  for (uint8_t port : {2, 4}) parent(port).lose_power();
  victim.start();
  world.run_for(3s);
  EXPECT_NE(victim.status().state, State::kBehindRetention);
  for (uint8_t port : {2, 4}) parent(port).start();

  EXPECT_TRUE(world.run_until([&] { return victim.delivered(kSource) == Seq(220); }, 10s));
  EXPECT_EQ(victim.store().floor(kSource), floor);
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

// The dead parents and those that keep less come to three, so no majority has the next entry. But
// three parents have all that the victim lacks.
TEST_P(GapTest, ANodeBesideDeadParentsAndAShortLogAsksForConsentAndLosesNothing) {
  const auto [by_itself, dead] = GetParam();
  victim.start();
  world.run_for(2s);
  victim.skip_gaps();
  ASSERT_TRUE(world.settle(kCatchUpBound));
  const Index floor = victim.store().floor(kSource);
  victim.lose_power();
  for (uint8_t port = 0; port < 6; ++port) {
    const bool keeps_less = port >= dead && port < 3;
    parent(port).kill();
    parent(port).set_log_limits(
        {.segment_bytes = 256 * KiB, .retain_bytes = keeps_less ? 1 * MiB : 0});
    parent(port).start();
  }
  for (int i = 0; i < 600; ++i, world.run_for(2ms)) world.publish(kSource, 1 * KiB);
  for (uint8_t port = 0; port < dead; ++port) parent(port).lose_power();

  victim.start();
  ASSERT_GT(parent(2).store().floor(kSource), victim.store().next(kSource) + kWindowEntries);
  if (!by_itself) {
    ASSERT_TRUE(
        world.run_until([&] { return victim.status().state == State::kBehindRetention; }, 10s));
    victim.skip_gaps();
  }
  EXPECT_TRUE(world.run_until([&] { return victim.status().state == State::kReady; }, 10s));
  EXPECT_EQ(victim.delivered(kSource), Seq(800));
  EXPECT_EQ(victim.store().floor(kSource), floor);
  EXPECT_EQ(world.violation(), "");
}

INSTANTIATE_TEST_SUITE_P(, GapTest, testing::Combine(testing::Bool(), testing::Values(1, 2)));

// A block comes back from a long outage while the stream moves on. Each of its nodes hears of
// another head, and needs the others' trees.
TEST(Gap, NodesThatSkipTogetherMeetAndKeepUp) {
  World world({.shape = *Shape::parse("5x5x4"),
               .controllers = {NodeId(0)},
               .machine = {.log = {.segment_bytes = 64 * KiB, .retain_bytes = 1 * MiB}},
               .skip_gaps = true});
  ASSERT_TRUE(world.settle(kCatchUpBound));
  const auto offer = [&](int messages) {
    for (; messages > 0; --messages, world.run_for(10ms)) world.publish(kSource, 1 * KiB, false);
  };
  std::vector<NodeId> block = world.nodes();
  std::erase_if(block, [](NodeId node) {
    return node.value % 5 < 2 || node.value / 5 % 5 < 2 || node.value / 25 == 0;
  });
  for (NodeId node : block) world.machine(node).lose_power();
  offer(300);
  for (NodeId node : block) {
    world.machine(node).start();
    offer(3);
  }
  offer(300);
  for (NodeId node : block) {
    EXPECT_GE(world.machine(node).delivered(kSource), Seq(world.ledger().last_seq(kSource) - 2));
  }
  EXPECT_EQ(world.violation(), "");
}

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

// One parent is dead, and two keep much less than the other three. All of them trim twice a second.
TEST(Gap, SkipsDoNotPutOffTheLeapThatBringsAMajority) {
  Settings settings = Solo::settings_of(kVictim);
  settings.skip_gaps = true;
  Solo node(settings);
  for (Port port; port.value < 5; ++port) node.reconnect(port);
  bool has_majority = false;
  for (uint64_t trimmed = 100; trimmed < 300; trimmed += 10) {
    for (Port port; port.value < 5; ++port) {
      const Index floor(port.value < 3 ? trimmed : trimmed + 1000);
      node.hear(port, RangeAdvert{kSource, floor, Index(trimmed + 2000)});
    }
    for (int i = 0; i < 5; ++i) node.turn(100ms);
    has_majority |= node.log->next(kSource) == Index(trimmed + 1000);
    EXPECT_LE(node.log->floor(kSource), Index(trimmed));
  }
  EXPECT_TRUE(has_majority);
}

TEST(Gap, ANodeSkipsWhatHasSettledAndLeapsOverTheRest) {
  Settings settings = Solo::settings_of(kVictim);
  settings.skip_gaps = true;
  Solo node(settings);
  node.quorum.set_settled(Index(59));
  for (Port port; port.value < 6; ++port) {
    node.reconnect(port);
    node.hear(port, RangeAdvert{kSource, Index(100), Index(200)});
  }
  for (int i = 0; i < 5; ++i) node.turn(300ms);
  EXPECT_EQ(node.log->floor(kSource), Index(60));
  EXPECT_EQ(node.log->holes(kSource), (std::vector<Hole>{{Index(60), Index(100)}}));
}

// Five parents are heard, one of which has trimmed, and none votes.
class Cornered : public testing::Test {
 protected:
  Cornered() {
    node.quorum.set_end(Index(200));
    for (Port port; port.value < 5; ++port) node.reconnect(port);
  }

  void advertise(Index highest_floor) {
    for (Port port; port.value < 5; ++port) {
      node.hear(port, RangeAdvert{kSource, port == Port(0) ? highest_floor : Index(1), Index(200)});
    }
    node.turn();
  }
  void run_for(Duration time) {
    for (; time > 0s; time -= 100ms) node.turn(100ms);
  }
  State state() const { return node.node->status(node.now).state; }

  Solo node{Solo::settings_of(kVictim)};
};

// The parent spends a second before it skips, and the node must then have time to settle.
TEST_F(Cornered, ANodeAsksInTimeToCatchUpWithinTheBound) {
  advertise(Index(1));
  run_for(1s);
  advertise(Index(100));
  run_for(kCatchUpBound - 1s - 400ms);
  EXPECT_EQ(state(), State::kBehindRetention);
}

// The votes may be waiting in its sockets.
TEST_F(Cornered, APauseDoesNotCountTowardsTheWait) {
  advertise(Index(100));
  run_for(500ms);
  node.turn(10s);
  for (int look = 0; look < 20; ++look) {
    advertise(Index(100));
    ASSERT_EQ(state(), State::kCatchingUp) << look;
    run_for(100ms);
  }
  run_for(2s);
  EXPECT_EQ(state(), State::kBehindRetention);
}

TEST_F(Cornered, TheTimesBetweenPausesAddUp) {
  for (int pauses = 0; pauses < 5; ++pauses) {
    node.turn(2s);
    advertise(Index(100));
    ASSERT_EQ(state(), State::kCatchingUp) << pauses;  // it has not read its sockets yet
    run_for(1s);
  }
  EXPECT_EQ(state(), State::kBehindRetention);
}

// One of the controller's neighbours is dead, and two have trimmed entries that they could not pass
// on. The other three have only staged those, and restart.
TEST(Gap, RestartedNeighboursThatAreCorneredLeap) {
  World world({.shape = *Shape::parse("3x3x3"), .controllers = {NodeId(0)}, .skip_gaps = true});
  const auto neighbour = [&](uint8_t port) -> Machine& {
    return world.machine(world.neighbours(NodeId(0))[port]);
  };
  for (uint8_t port : {3, 4}) {
    neighbour(port).kill();
    neighbour(port).set_log_limits({.segment_bytes = 32 * KiB, .retain_bytes = 128 * KiB});
    neighbour(port).start();
  }
  ASSERT_TRUE(world.settle(kCatchUpBound));
  neighbour(5).kill();
  for (uint8_t port : {3, 4}) {
    neighbour(port).intercept(
        {.on_send = [](Port, const Frame& frame) { return !std::holds_alternative<Copy>(frame); }});
  }
  for (int i = 0; i < 60; ++i, world.run_for(2ms)) world.publish(kSource, 1 * KiB);
  ASSERT_GT(neighbour(3).store().floor(kSource), neighbour(0).store().next(kSource));
  for (uint8_t port = 0; port < 5; ++port) {
    neighbour(port).kill();
    neighbour(port).repair();
    world.run_for(500ms);
  }

  world.run_for(3 * kCatchUpBound);
  EXPECT_EQ(neighbour(0).delivered(kSource), Seq(60));
  neighbour(5).start();
  EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), {kSource});
  EXPECT_EQ(world.violation(), "");
}

// Three trees vote for entries that can get no majority, since the controller has died with its
// other neighbours. A leap to the liar's floor would lead nowhere.
TEST(Gap, ALiarCornersNobodyOnTheEntriesThatADeadControllerHasLeft) {
  World world({.shape = *Shape::parse("4x4x4"), .controllers = {NodeId(0)}});
  ASSERT_TRUE(world.settle(kCatchUpBound));
  const std::vector<NodeId> neighbours = world.neighbours(NodeId(0));
  for (size_t port : {3, 4, 5}) {
    world.machine(neighbours[port]).intercept({.on_send = [](Port, const Frame& frame) {
      return !std::holds_alternative<Copy>(frame);
    }});
  }
  Machine& liar = world.machine(neighbours[0]);
  liar.intercept({.on_send = [&](Port port, const Frame& frame) {
    const auto* range = std::get_if<RangeAdvert>(&frame);
    if (range) liar.inject(port, RangeAdvert{kSource, range->head, range->head});
    return !range;
  }});
  for (int i = 0; i < 3; ++i, world.run_for(20ms)) world.publish(kSource, 1 * KiB);
  world.controller(kSource).kill();
  for (size_t port : {3, 4, 5}) world.machine(neighbours[port]).kill();

  world.run_for(2 * kCatchUpBound);
  const Status far = world.machine(NodeId(42)).status();
  EXPECT_EQ(far.of(kSource).undecided, 3u);
  EXPECT_EQ(far.state, State::kReady) << far.reason;
}

// So many nodes are down that four of the controller's neighbours hear of each other's heads, but
// cannot decide. The controller acknowledges what they have staged, and trims it.
TEST(Gap, NeighboursDoNotSkipWhatTheyHaveStagedBecauseTheControllerHasTrimmedIt) {
  World world({.shape = *Shape::parse("3x3x3"), .controllers = {NodeId(0)}, .skip_gaps = true});
  world.ask_for_early_answers();
  Machine& controller = world.controller(kSource);
  controller.kill();
  controller.set_log_limits({.segment_bytes = 32 * KiB, .retain_bytes = 128 * KiB});
  controller.start();
  world.publish(kSource);
  ASSERT_TRUE(world.settle(kCatchUpBound));
  const Index first = controller.store().next(kSource);

  for (uint32_t node : {5, 7, 11, 12, 16, 17, 19, 20, 24}) world.machine(NodeId(node)).kill();
  for (uint32_t node : {9, 18}) world.machine(NodeId(node)).kill();  // the other two neighbours
  for (int i = 0; i < 24; ++i, world.run_for(5ms)) world.publish(kSource, 8 * KiB);
  ASSERT_EQ(world.ledger().acknowledgements(), 25u);
  ASSERT_GT(controller.store().floor(kSource), first);
  world.run_for(5s);

  world.repair();
  EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), {kSource});
  for (NodeId node : world.neighbours(NodeId(0)))
    EXPECT_EQ(world.machine(node).store().floor(kSource), Index(1)) << "n" << node.value;
  EXPECT_EQ(world.violation(), "");
}

// The parameters are the shape and the number of liars. The other neighbours come back when the
// controller has trimmed the entries. They hear its floor and pass it on, and it dies before they
// have any entry. The liars name that floor too.
class StagedByAMajority : public testing::TestWithParam<std::tuple<std::string, size_t>> {
 protected:
  void SetUp() override {
    world.ask_for_early_answers();
    const size_t liars = std::get<1>(GetParam());
    Machine& controller = world.controller(kSource);
    controller.kill();
    controller.set_log_limits({.segment_bytes = 32 * KiB, .retain_bytes = 128 * KiB});
    controller.start();
    world.publish(kSource);
    ASSERT_TRUE(world.settle(kCatchUpBound));
    const Index first = controller.store().next(kSource);

    holders = world.neighbours(NodeId(0));
    holders.resize(world.shape().majority());
    for (NodeId node : world.nodes()) {
      if (node != NodeId(0) && !std::ranges::count(holders, node)) world.machine(node).kill();
    }
    for (int i = 0; i < 24; ++i, world.run_for(5ms)) world.publish(kSource, 8 * KiB);
    ASSERT_EQ(world.ledger().acknowledgements(), 25u);
    const RangeAdvert lie{kSource, controller.store().floor(kSource), first + 23};
    ASSERT_GT(lie.floor, first);
    for (NodeId node : holders) ASSERT_EQ(world.machine(node).store().next(kSource), first);

    controller.intercept({.on_send = [](Port, const Frame& frame) {
      return !std::holds_alternative<Accept>(frame);
    }});
    for (size_t i = 0; i < liars; ++i, holders.pop_back()) {
      Machine& liar = world.machine(holders.back());
      liar.intercept({.on_send = [&liar, lie](Port to, const Frame& frame) {
        if (const auto* copy = std::get_if<Copy>(&frame)) return copy->index >= lie.floor;
        if (!std::holds_alternative<RangeAdvert>(frame)) return true;
        liar.inject(to, lie);
        return false;
      }});
    }
    for (NodeId node : holders) world.machine(node).kill();
    for (NodeId node : world.nodes()) world.machine(node).start();
    world.run_for(300ms);
    controller.kill();
    world.run_for(6s);

    world.repair();
    EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), {kSource});
  }

  World world{{.shape = *Shape::parse(std::get<0>(GetParam())),
               .controllers = {NodeId(0)},
               .skip_gaps = true}};
  std::vector<NodeId> holders;  // the honest neighbours that have staged the entries
};

TEST_P(StagedByAMajority, EntriesOutlastLiarsAndNeighboursThatNeverHadThem) {
  for (NodeId node : holders) {
    EXPECT_EQ(world.machine(node).store().floor(kSource), Index(1)) << "n" << node.value;
    EXPECT_TRUE(world.machine(node).store().holes(kSource).empty()) << "n" << node.value;
  }
  EXPECT_EQ(world.violation(), "");
}

TEST_P(StagedByAMajority, NoNodeSkipsThem) {
  for (NodeId node : world.nodes()) {
    if (node == NodeId(0)) continue;
    EXPECT_EQ(world.machine(node).store().floor(kSource), Index(1)) << "n" << node.value;
    EXPECT_TRUE(world.machine(node).store().holes(kSource).empty()) << "n" << node.value;
  }
  EXPECT_EQ(world.violation(), "");
}

INSTANTIATE_TEST_SUITE_P(, StagedByAMajority,
                         testing::Values(std::tuple("4x4", 1), std::tuple("3x3x3", 1),
                                         std::tuple("3x3x3", 2)));

// What the ledger says if a node leaps from entry `from` to the third, which it is first to decide.
std::string verdict_on_leap(Index from, bool is_of_the_chain) {
  World world({.shape = *Shape::parse("3x3x3"), .controllers = {NodeId(0)}});
  SimLedger& ledger = world.ledger();
  ledger.compromise(kSource);  // no client has sent these
  const EntryPtr first = world.sign(kSource, nullptr, Incarnation(1), "first");
  const EntryPtr rival = world.sign(kSource, nullptr, Incarnation(1), "rival");
  const EntryPtr second = world.sign(kSource, is_of_the_chain ? first : rival, Incarnation(1), "2");
  const EntryPtr third = world.sign(kSource, second, Incarnation(1), "3");
  for (const EntryPtr& entry : {first, rival, second, third}) ledger.proposed(entry->bytes());
  ledger.decided(kVictim, first);
  ledger.settle_leapt_over(kVictim, from, *third);
  ledger.decided(kVictim, third);
  return ledger.violation();
}

TEST(CheckOfOrder, AllowsALeapOverUndecidedEntriesOnlyAlongTheChain) {
  EXPECT_EQ(verdict_on_leap(Index(2), true), "");
  EXPECT_TRUE(verdict_on_leap(Index(2), false).starts_with("order:"));
  EXPECT_TRUE(verdict_on_leap(Index(1), false).starts_with("order:"));
  EXPECT_TRUE(verdict_on_leap(Index(3), true).starts_with("order:"));
}

// Three neighbours keep only entries 100 to 200.
class ThreeHaveTrimmed : public testing::Test {
 protected:
  // Where the node is, `wait` after it has heard so, and that they need entry `their_next`.
  static Index position(NodeId self, Index their_next, Duration wait) {
    Settings settings = Solo::settings_of(self);
    settings.skip_gaps = true;
    Solo node(settings);
    for (Port port; port.value < 3; ++port) {
      node.reconnect(port);
      node.hear(port, Window{kSource, their_next, kMaxLaneBytes});
      node.hear(port, RangeAdvert{kSource, Index(100), Index(200)});
    }
    node.turn();
    node.turn(wait);
    return node.log->next(kSource);
  }
};

// With a short retention, a wait before each skip would hold up the whole stream.
TEST_F(ThreeHaveTrimmed, TheNodeSkipsAtOnce) {
  EXPECT_EQ(position(kVictim, Index(201), 1ms), Index(100));
}

TEST_F(ThreeHaveTrimmed, ItWaitsIfTheyOnlyPassThatOnAndMayYetGetTheEntry) {
  EXPECT_EQ(position(kVictim, Index(1), 900ms), Index(1));
  EXPECT_EQ(position(kVictim, Index(1), 1s), Index(100));
}

TEST_F(ThreeHaveTrimmed, AControllerGivesUpNoMoreOfItsOwnStreamThanItMust) {
  EXPECT_EQ(position(NodeId(0), Index(201), 1s), Index(100));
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

// A neighbour of the controller has staged five entries that no node has decided. They may have
// been acknowledged. Two liars say that they keep nothing before a later one.
class LeapOverStagedEntries : public testing::Test {
 protected:
  LeapOverStagedEntries() {
    for (int i = 0; i < 8; ++i) entries.push_back(node.seal(i > 0 ? entries.back() : nullptr, 8));
    for (int i = 0; i < 5; ++i) node.log->stage({entries[i], true});
    for (Port port; port.value < 6; ++port) node.reconnect(port);
  }

  void leap_to(Index head) {
    for (Port port; port.value < 6; ++port)
      node.hear(port, RangeAdvert{kSource, port >= Port(4) ? head : Index(1), head});
    for (int i = 0; i < 50; ++i) node.turn(100ms);
    ASSERT_TRUE(node.node->skip_gaps());
    node.turn();
    ASSERT_EQ(node.log->next(kSource), head);
  }
  void decide(const EntryPtr& entry) {
    for (Port port; port.value < 6; ++port) node.hear_copy(port, *entry);
    node.turn();
    ASSERT_EQ(node.log->next(kSource), entry->index() + 1);
  }
  bool supplies(Index index) {
    node.outbox[kAsker.value].clear();
    node.hear(kAsker, BackfillRequest{kSource, index, index});
    node.turn();
    return std::ranges::any_of(node.outbox[kAsker.value], [](const Bytes& bytes) {
      return is_frame<BackfillReply>(bytes) &&
             !std::get<BackfillReply>(*decode_frame(bytes)).entries.empty();
    });
  }

  static constexpr Port kAsker{2};
  Solo node{Solo::settings_of(NodeId(1))};
  std::vector<EntryPtr> entries;
};

TEST_F(LeapOverStagedEntries, TheNodeFillsTheHoleWithThem) {
  leap_to(Index(5));
  EXPECT_TRUE(supplies(Index(4)));
  decide(entries[4]);
  EXPECT_TRUE(node.log->holes(kSource).empty());
  EXPECT_EQ(node.log->held_around(kSource, Seq(1)).count, 5u);
}

TEST_F(LeapOverStagedEntries, TheyOutlastARestartUntilTheHashesLeadBackToThem) {
  leap_to(Index(7));
  decide(entries[6]);
  node.start();
  for (Port port; port.value < 6; ++port) node.reconnect(port);
  node.turn();
  EXPECT_TRUE(supplies(Index(5)));
  EXPECT_EQ(node.log->held_around(kSource, Seq(1)).count, 1u);

  Bytes sixth;
  Writer{sixth}(entries[5]->bytes());
  node.hear(kAsker, BackfillReply{kSource, Index(6), sixth});
  node.turn();
  EXPECT_EQ(node.log->held_around(kSource, Seq(1)).count, 7u);
}

TEST_F(LeapOverStagedEntries, ThoseOfAChainThatHasLostAreNotDelivered) {
  EntryPtr rival;
  for (int i = 0; i < 5; ++i) rival = node.seal(rival, 9);
  leap_to(Index(5));
  decide(rival);
  EXPECT_EQ(node.log->held_around(kSource, Seq(1)).count, 1u);
}

// It had staged a burst when it fell behind, and stages the next one after the gap. Beside a dead
// parent, only a leap brings it to an entry that four trees still keep.
TEST_F(LeapOverStagedEntries, AChainOnEachSideOfAGapDoesNotStopTheNextLeap) {
  while (entries.size() < 150) entries.push_back(node.seal(entries.back(), 60 * KiB));
  const auto stage = [this](size_t from, size_t to) {
    for (size_t i = from; i < to; ++i) {
      node.log->stage({entries[i], true});
      node.turn();
    }
  };
  stage(5, 65);
  leap_to(Index(80));
  stage(79, 139);
  for (Port port; port.value < 6; ++port)
    node.hear(port, RangeAdvert{kSource, Index(port >= Port(4) ? 150 : 1), Index(150)});
  for (int i = 0; i < 50; ++i) node.turn(100ms);
  EXPECT_EQ(node.log->next(kSource), Index(150));
}

// A node that has been told to skip, and has decided the newest entry that its parents have named.
class Consent : public testing::Test {
 protected:
  Consent() {
    node.quorum.set_end(Index(160));
    for (Port port; port.value < 6; ++port) node.reconnect(port);
    advertise(Index(100), Index(100));
    for (int i = 0; i < 10; ++i) node.turn(200ms);
    EXPECT_TRUE(node.node->skip_gaps());
    node.turn();
    Bytes body;
    append_message(body, {.topic = "routes"});
    const EntryPtr entry = Entry::seal({kSource, Index(100), Incarnation(1), Seq(100), 1}, body,
                                       node.settings.cluster, *node.key);
    for (Port port; port.value < 6; ++port) node.hear_copy(port, *entry);
    node.turn();
    EXPECT_EQ(node.log->next(kSource), Index(101));
  }

  void advertise(Index floor, Index head) {
    for (Port port; port.value < 6; ++port) node.hear(port, RangeAdvert{kSource, floor, head});
    node.turn();
  }
  State state() const { return node.node->status(node.now).state; }

  Solo node{Solo::settings_of(kVictim)};
};

TEST(Gap, ANodeIsNotReadyBeforeItHasDecidedAnEntryAfterIt) {
  Solo node(Solo::settings_of(kVictim));
  node.log->skip_to(kSource, Index(100));
  node.turn();
  node.start();
  for (Port port; port.value < 6; ++port) {
    node.reconnect(port);
    node.hear(port, RangeAdvert{kSource, Index(1), Index(5)});
  }
  for (int i = 0; i < 10; ++i) node.turn(200ms);
  EXPECT_EQ(node.node->status(node.now).state, State::kCatchingUp);
}

// Parents that are catching up themselves name a head that is out of date at once, and trim as they
// go. Reaching that head is not catching up.
TEST_F(Consent, OutlastsAHeadThatWasOutOfDate) {
  EXPECT_EQ(state(), State::kCatchingUp);
  advertise(Index(150), Index(160));
  EXPECT_EQ(node.log->next(kSource), Index(150));
}

TEST_F(Consent, EndsOnceTheNodeHasCaughtUp) {
  node.quorum.set_end(Index(100));
  node.turn(400ms);
  EXPECT_EQ(state(), State::kReady);
  advertise(Index(150), Index(160));
  for (int i = 0; i < 10; ++i) node.turn(200ms);
  EXPECT_EQ(state(), State::kBehindRetention);
  EXPECT_EQ(node.log->next(kSource), Index(101));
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
}  // namespace toruscast::lab::gap_test
