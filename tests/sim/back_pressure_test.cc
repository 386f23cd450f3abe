// Whole simulated clusters whose controllers are offered more than the nodes can take.
#include <gmock/gmock.h>

#include "lab/rogue/perjury.h"
#include "lab/sim/replay.h"
#include "lab/sim/world.h"

namespace toruscast::lab::back_pressure_test {
namespace {

constexpr Source kSource(0);
constexpr size_t kMessageBytes = 20'000;
constexpr uint64_t kSlowBytesPerS = 1'000'000;

class Overload : public testing::Test {
 protected:
  explicit Overload(NetworkOptions network = {}, uint64_t retain_bytes = 6 * MiB,
                    uint64_t site_bytes_per_s = kDefaultSiteBytesPerS)
      : world_({.shape = *Shape::parse("4x3x3"),
                .controllers = {NodeId(0)},
                .network = network,
                .machine = {.log = {.segment_bytes = 512 * KiB, .retain_bytes = retain_bytes}},
                .site_bytes_per_s = site_bytes_per_s}) {}

  // The nodes with x = 2 or 3. The controller has only one neighbour among them.
  std::vector<NodeId> far_half() {
    std::vector<NodeId> nodes = world_.nodes();
    std::erase_if(nodes, [](NodeId node) { return node.value % 4 < 2; });
    return nodes;
  }
  void slow_down(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) world_.network().set_receive_rate(node, kSlowBytesPerS);
  }
  // For itself, and for all whose reports it passes on.
  void report_no_progress(NodeId liar) {
    world_.machine(liar).intercept({.on_send = [this, liar](Port port, const Frame& frame) {
      const auto* answer = std::get_if<RollAnswer>(&frame);
      Bytes scratch;
      if (answer) world_.machine(liar).inject(port, perjure(*answer, Seq(), scratch));
      return !answer;
    }});
  }
  // It stops offering while the controller has a queue, so that little is left to drain.
  void offer(uint64_t bytes_per_s, Duration duration) {
    const Duration gap = Duration(1s) * kMessageBytes / bytes_per_s;
    for (Duration passed{}; passed < duration; passed += gap) {
      if (world_.controller(kSource).publisher()->waiting() < 10) {
        world_.publish(kSource, kMessageBytes, false, Content::kPooled);
      }
      world_.run_for(gap);
    }
  }
  // How often the status names each node, in looks that are 20 ms apart.
  std::map<uint32_t, int> named_while_offering(uint64_t bytes_per_s, Duration duration) {
    std::map<uint32_t, int> named;
    for (Duration passed{}; passed < duration; passed += 20ms) {
      offer(bytes_per_s, 20ms);
      for (const NodeId node : status().held_back_by) ++named[node.value];
    }
    return named;
  }
  uint64_t bytes_at(NodeId node) {
    return world_.machine(node).delivered(kSource).value * kMessageBytes;
  }
  rollcall::BackPressure::Status status() {
    return world_.controller(kSource).clerk().back_pressure()->status();
  }
  void SetUp() override { ASSERT_TRUE(world_.settle(5s)); }

  World world_;
};

// The site declares a rate that even its slow nodes take, so the loads here are surplus.
class Surplus : public Overload {
 protected:
  explicit Surplus(uint64_t retain_bytes = 6 * MiB)
      : Overload({}, retain_bytes, kSlowBytesPerS / 10) {}
};

// A round then takes longer than the least window lasts, and than a trial among quick hops.
class SlowHops : public Overload {
 protected:
  SlowHops() : Overload({.delay = 30ms}) {}
};

// No node comes to lack its share of what the logs keep.
class AmpleRetention : public Surplus {
 protected:
  AmpleRetention() : Surplus(32 * MiB) {}
};

// The logs keep less than the least share.
class TinyRetention : public Overload {
 protected:
  TinyRetention() : Overload({}, 512 * KiB) {}
};

TEST_F(Overload, ASlowHalfIsFollowedAndNeverFallsPastRetention) {
  slow_down(far_half());
  offer(4 * kSlowBytesPerS, 5s);
  EXPECT_TRUE(status().is_held_back);
  EXPECT_THAT(status().held_back_by, testing::Not(testing::IsEmpty()));
  for (const NodeId node : far_half()) {
    // The controller's own neighbour is the slowest, and only the backstop waits for it.
    const uint64_t least_bytes_per_s =
        node == NodeId(3) ? SourceRate().guaranteed_bytes_per_s : kSlowBytesPerS / 2;
    EXPECT_GT(bytes_at(node), 5 * least_bytes_per_s) << node.value;
    EXPECT_LT(bytes_at(NodeId(0)) - bytes_at(node), 3 * kSlowBytesPerS / 2) << node.value;
  }
  EXPECT_TRUE(world_.settle(10s)) << world_.violation();
}

TEST_F(Surplus, ASingleSlowNodeNeverFallsPastRetention) {
  slow_down({NodeId(18)});
  offer(4 * kSlowBytesPerS, 4s);
  EXPECT_EQ(status().held_back_by, std::vector{NodeId(18)});
  EXPECT_TRUE(world_.settle(10s)) << world_.unfinished(world_.nodes(), {kSource});
}

TEST_F(Surplus, OnlyTheSlowNodeIsEverNamed) {
  slow_down({NodeId(18)});
  EXPECT_THAT(named_while_offering(4 * kSlowBytesPerS, 5s),
              testing::ElementsAre(testing::Pair(18, testing::Gt(150))));
}

TEST_F(Surplus, OnlyThePausedNodeIsEverNamed) {
  offer(4 * kSlowBytesPerS, 500ms);
  world_.machine(NodeId(18)).set_paused(true);
  EXPECT_THAT(named_while_offering(4 * kSlowBytesPerS, 4s),
              testing::ElementsAre(testing::Pair(18, testing::Gt(100))));
}

// Every node is too slow for the load, which is far below the declared rate.
TEST_F(Overload, ANodeThatIsSlowerThanTheOtherSlowNodesNeverFallsPastRetention) {
  slow_down(world_.nodes());
  world_.network().set_receive_rate(NodeId(18), kSlowBytesPerS * 2 / 3);
  offer(4 * kSlowBytesPerS, 40s);
  EXPECT_GT(bytes_at(NodeId(0)), 40 * kSlowBytesPerS / 3);
  EXPECT_LT(bytes_at(NodeId(0)) - bytes_at(NodeId(18)), 3 * MiB);
  EXPECT_TRUE(world_.settle(10s)) << world_.unfinished(world_.nodes(), {kSource});
}

// Six controllers offer 3.5 MB a second, and the first twice as much as each other. The site
// declares more than any node takes.
class UnequalCaps : public testing::Test {
 protected:
  void expect_no_loss(uint64_t least_bytes_per_s) {
    constexpr int kSeconds = 40;
    const std::vector<Source> sources = world_.sources();
    for (int tick = 0; tick < kSeconds * 100; ++tick, world_.run_for(10ms)) {
      for (const Source source : sources) {
        if (tick % (source == kSource ? 6 : 12) == 0 &&
            world_.controller(source).publisher()->waiting() < 4)
          world_.publish(source, 3 * kMessageBytes, false, Content::kPooled);
      }
    }
    uint64_t sent = 0;
    for (const Source source : sources) sent += world_.ledger().last_seq(source).value;
    EXPECT_GT(sent * 3 * kMessageBytes / kSeconds, least_bytes_per_s);
    EXPECT_TRUE(world_.settle(30s)) << world_.unfinished(world_.nodes(), sources);
    EXPECT_EQ(world_.violation(), "");
  }
  void SetUp() override { ASSERT_TRUE(world_.settle(5s)); }

  World world_{
      {.shape = *Shape::parse("3x3x3"),
       .controllers = {NodeId(0), NodeId(5), NodeId(10), NodeId(15), NodeId(22), NodeId(26)},
       .machine = {.log = {.segment_bytes = 512 * KiB, .retain_bytes = 20 * MiB}}}};
};

TEST_F(UnequalCaps, NoTwoNodesAreAlikeAndNoneLosesAMessage) {
  for (const NodeId node : world_.nodes())
    world_.network().set_receive_rate(node, 1'300'000 + node.value * 10 % 27 * 27'000);
  expect_no_loss(1'000'000);
}

// So no controller sees how fast the other nodes' logs fill.
TEST_F(UnequalCaps, NorWhenTheControllersAreTheSlowest) {
  for (const Source source : world_.sources())
    world_.network().set_receive_rate(world_.controller(source).id(), 600'000);
  expect_no_loss(500'000);
}

// Three controllers send all that they are let, and six of 27 nodes are slow. Four of those are
// neighbours of a controller, and the logs last only about ten seconds.
class SixSlowNodes : public testing::Test {
 protected:
  static constexpr size_t kBytes = 30'000;

  explicit SixSlowNodes(std::vector<NodeId> controllers = {NodeId(12), NodeId(26), NodeId(18)},
                        uint64_t retain_bytes = 12 * MiB,
                        uint64_t site_bytes_per_s = kDefaultSiteBytesPerS)
      : world_({.shape = *Shape::parse("3x3x3"),
                .controllers = std::move(controllers),
                .machine = {.log = {.segment_bytes = 2 * MiB, .retain_bytes = retain_bytes}},
                .site_bytes_per_s = site_bytes_per_s}) {}

  // The last three of them take `quicker_bytes_per_s`.
  void slow_down(uint64_t quicker_bytes_per_s) {
    for (const uint32_t node : {23, 2, 4})
      world_.network().set_receive_rate(NodeId(node), kSlowBytesPerS);
    for (const uint32_t node : {9, 0, 15})
      world_.network().set_receive_rate(NodeId(node), quicker_bytes_per_s);
  }
  void offer(Duration duration) { offer(duration, world_.sources()); }
  void offer(Duration duration, const std::vector<Source>& sources) {
    for (offered_for_ += duration; duration > 0s; duration -= 10ms, world_.run_for(10ms)) {
      for (const Source source : sources) {
        while (world_.controller(source).publisher()->waiting() < 4)
          world_.publish(source, kBytes, false, Content::kPooled);
      }
    }
  }
  void offer_and_restart(const std::vector<Source>& sources, Duration first = 4500ms) {
    offer(first);
    for (const Source source : sources) world_.controller(source).kill();
    offer(500ms);
    for (const Source source : sources) world_.controller(source).start();
  }
  void expect_no_loss(uint64_t least_bytes_per_s = kSlowBytesPerS * 2 / 3) {
    uint64_t sent = 0;
    for (const Source source : world_.sources()) sent += world_.ledger().last_seq(source).value;
    EXPECT_GT(sent * kBytes / (offered_for_ / 1s), least_bytes_per_s);
    EXPECT_TRUE(world_.settle(30s)) << world_.unfinished(world_.nodes(), world_.sources());
    EXPECT_EQ(world_.violation(), "");
  }
  void SetUp() override { ASSERT_TRUE(world_.settle(5s)); }

  Duration offered_for_{};
  World world_;
};

TEST_F(SixSlowNodes, LoseNothingWhileTheControllersRestartInTurn) {
  slow_down(kSlowBytesPerS);
  const auto fetched = [&] {
    return world_.network().wire_bytes().by_kind[Frame(Detour{}).index()];
  };
  const uint64_t before_the_load = fetched();
  uint64_t between_restarts = 0;
  for (size_t turn = 0; turn < 5; ++turn) {
    offer(1500ms);
    const uint64_t before = fetched();
    offer(3s);
    between_restarts += fetched() - before;
    offer_and_restart({world_.sources()[turn % 3]}, /*first=*/0s);
  }
  // The slow neighbours do not also fetch from their peers what they are pulling.
  EXPECT_LT(between_restarts, 15 * kSlowBytesPerS / 10);
  EXPECT_LT(fetched() - before_the_load, 25 * kSlowBytesPerS / 2);
  expect_no_loss();
}

// The quicker three catch up, so the slower three are only a few.
TEST_F(SixSlowNodes, NorIfHalfOfThemAreSlower) {
  slow_down(kSlowBytesPerS * 6 / 5);
  offer(30s);
  expect_no_loss();
}

TEST_F(SixSlowNodes, NorIfAllControllersThenRestartTogether) {
  slow_down(kSlowBytesPerS * 6 / 5);
  for (int turn = 0; turn < 5; ++turn) offer_and_restart(world_.sources());
  expect_no_loss();
}

class TwoSlowerStill : public SixSlowNodes {
 protected:
  explicit TwoSlowerStill(uint64_t site_bytes_per_s = kDefaultSiteBytesPerS)
      : SixSlowNodes({NodeId(2), NodeId(13), NodeId(6)}, 12 * MiB, site_bytes_per_s) {}

  void slow_down_two_to(uint64_t bytes_per_s) {
    for (const uint32_t node : {20, 5, 18, 23, 3, 9})
      world_.network().set_receive_rate(NodeId(node), kSlowBytesPerS);
    for (const uint32_t node : {14, 1})
      world_.network().set_receive_rate(NodeId(node), bytes_per_s);
  }
};

TEST_F(TwoSlowerStill, LoseNothingAtTwoThirdsOfWhatTheSixTake) {
  slow_down_two_to(kSlowBytesPerS * 67 / 100);
  offer(35s);
  expect_no_loss(kSlowBytesPerS / 2);
}

// A controller that has been quiet cannot see what the nodes lack of the others' streams.
TEST_F(TwoSlowerStill, NorWhenTheLoadMovesBetweenTheControllers) {
  slow_down_two_to(kSlowBytesPerS * 3 / 4);
  for (const Source source : world_.sources()) offer(10s, {source});
  expect_no_loss(kSlowBytesPerS / 2);
}

// These two take less than the declared rate, and could be liars. So the promise leaves them out.
// See journal/overload-loses-nothing.md.
TEST_F(TwoSlowerStill, ThatTakeLittleOverHalfAreTheOnlyOnesToLoseAndSaySo) {
  slow_down_two_to(kSlowBytesPerS * 51 / 100);
  const std::set two{NodeId(1), NodeId(14)};
  const auto has_gap = [&](NodeId node) {
    return world_.machine(node).status().state == State::kBehindRetention;
  };
  for (int second = 0; second < 120 && std::ranges::none_of(two, has_gap); ++second) offer(1s);
  offer(10s);
  const auto lacks_only_what_it_admits = [&](Source source) {
    return std::ranges::all_of(world_.behind(source),
                               [&](NodeId node) { return two.contains(node) && has_gap(node); });
  };
  EXPECT_TRUE(world_.run_until(
      [&] { return std::ranges::all_of(world_.sources(), lacks_only_what_it_admits); }, 60s));
  EXPECT_EQ(world_.violation(), "");
}

class TwoAtTheDeclaredRate : public TwoSlowerStill {
 protected:
  TwoAtTheDeclaredRate() : TwoSlowerStill(kSlowBytesPerS / 3) {}
};

TEST_F(TwoAtTheDeclaredRate, LoseNothingThoughTheyTakeLittleOverHalf) {
  slow_down_two_to(kSlowBytesPerS * 51 / 100);
  offer(120s);
  expect_no_loss(kSlowBytesPerS / 3);
}

class ReimagedControllers : public SixSlowNodes {
 protected:
  ReimagedControllers() : SixSlowNodes({NodeId(18), NodeId(12), NodeId(1)}) {}

  // They come back behind the others' retention, and skip as a daemon would.
  void offer_and_skip(Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      for (const Source source : world_.sources()) {
        Machine& machine = world_.controller(source);
        if (machine.running() && machine.status().state == State::kBehindRetention)
          machine.skip_gaps();
      }
      offer(100ms);
    }
  }
};

TEST_F(ReimagedControllers, LearnOfTheOverloadFromTheirLastEntries) {
  const std::vector slow{NodeId(25), NodeId(10), NodeId(17), NodeId(14), NodeId(15), NodeId(6)};
  for (size_t i = 0; i < slow.size(); ++i)
    world_.network().set_receive_rate(slow[i], i < 3 ? kSlowBytesPerS : kSlowBytesPerS * 6 / 5);
  for (int turn = 0; turn < 8; ++turn) {
    offer_and_skip(4500ms);
    Machine& machine = world_.machine(NodeId(turn % 2 == 0 ? 12 : 1));
    machine.kill();
    machine.wipe_disk();
    offer_and_skip(500ms);
    machine.start();
  }
  offer_and_skip(5s);
  EXPECT_TRUE(
      world_.run_until([&] { return world_.unfinished(slow, world_.sources()).empty(); }, 30s))
      << world_.unfinished(slow, world_.sources());
  EXPECT_EQ(world_.violation(), "");
}

// The logs have little more than the 3.2 MiB for each that the promise asks for.
class NineControllers : public SixSlowNodes {
 protected:
  NineControllers()
      : SixSlowNodes({NodeId(12), NodeId(26), NodeId(18), NodeId(1), NodeId(5), NodeId(7),
                      NodeId(11), NodeId(16), NodeId(22)},
                     32 * MiB) {}
};

TEST_F(NineControllers, ThatBeginToFloodTogetherOverrunNoLog) {
  slow_down(kSlowBytesPerS);
  offer(5s);
  expect_no_loss();
}

// The site declares the default rate. A rack is a sixteenth of the nodes, and the logs last about
// ten seconds.
class Rack : public testing::Test {
 protected:
  static constexpr uint64_t kLoadBytesPerS = 1'000'000;
  static constexpr std::array kRack{NodeId(42), NodeId(43), NodeId(46), NodeId(47)};

  void offer(Duration duration, Duration gap = 50ms) {
    for (; duration > 0s; duration -= gap, world_.run_for(gap)) {
      if (world_.controller(kSource).publisher()->waiting() < 10)
        world_.publish(kSource, kLoadBytesPerS / 20, false, Content::kPooled);
    }
  }
  rollcall::BackPressure::Status status() {
    return world_.controller(kSource).clerk().back_pressure()->status();
  }
  void set_rate(uint64_t bytes_per_s) {
    for (const NodeId node : kRack) world_.network().set_receive_rate(node, bytes_per_s);
  }
  // Returns how long the outage has held the controller back.
  Duration return_after(Duration absence, uint64_t bytes_per_s) {
    offer(2s);
    for (const NodeId node : kRack) world_.machine(node).lose_power();
    offer(absence);
    set_rate(bytes_per_s);
    for (const NodeId node : kRack) world_.machine(node).start();
    return status().held_back_for;
  }
  uint64_t skips() {
    uint64_t count = 0;
    for (const NodeId node : kRack) count += world_.machine(node).replica().log().health().skips;
    return count;
  }
  void SetUp() override { ASSERT_TRUE(world_.settle(5s)); }

  World world_{{.shape = *Shape::parse("4x4x4"),
                .controllers = {NodeId(0)},
                .machine = {.log = {.segment_bytes = 512 * KiB, .retain_bytes = 16 * MiB}},
                .skip_gaps = true}};
};

TEST_F(Rack, ThatIsSlowIsNamedAndThenWaitedFor) {
  set_rate(kLoadBytesPerS / 2);
  for (int second = 0; second < 30 && status().slow.size() < kRack.size(); ++second) offer(1s);
  EXPECT_THAT(status().slow, testing::IsSupersetOf(kRack));
  EXPECT_EQ(status().held_back_for, 0s);
  offer(35s);
  EXPECT_GT(status().held_back_for, 0s);
  EXPECT_EQ(skips(), 0u);
  world_.repair();
  EXPECT_TRUE(world_.settle(10s));
  world_.run_for(10s);
  EXPECT_THAT(status().slow, testing::IsEmpty());
}

// The liar says that it has half of what it has, and is always past its backstop.
TEST_F(Rack, ThatIsSlowSetsThePaceAndGivesALiarNoHold) {
  Machine& liar = world_.machine(NodeId(21));
  liar.intercept({.on_send = [&liar](Port port, const Frame& frame) {
    const auto* answer = std::get_if<RollAnswer>(&frame);
    Bytes scratch;
    if (answer) liar.inject(port, perjure(*answer, Seq(), scratch));
    return !answer;
  }});
  const auto sent_and_taken_in = [&](Duration duration) {
    const Seq sent = world_.ledger().last_seq(kSource);
    const Seq taken = world_.machine(kRack[0]).delivered(kSource);
    offer(duration);
    return std::pair(world_.ledger().last_seq(kSource) - sent,
                     world_.machine(kRack[0]).delivered(kSource) - taken);
  };
  set_rate(kLoadBytesPerS / 3);
  offer(8s);
  const auto [sent, taken] = sent_and_taken_in(10s);
  EXPECT_GT(sent, taken * 8 / 10);
  set_rate(10 * kLoadBytesPerS);
  offer(2s);
  const Duration until_recovered = status().held_back_for;
  offer(10s);
  EXPECT_EQ(status().held_back_for, until_recovered);
}

TEST_F(Rack, ThatReturnsWithinRetentionHoldsNothingBack) {
  const Duration for_the_outage = return_after(7s, 3 * kLoadBytesPerS);
  EXPECT_LT(for_the_outage, 3s);
  offer(15s);
  EXPECT_EQ(status().held_back_for, for_the_outage);
  EXPECT_EQ(skips(), 0u);
}

// It has much else to do at first.
TEST_F(Rack, NorOneThatReturnsPastRetention) {
  const Duration for_the_outage = return_after(20s, kLoadBytesPerS / 2);
  offer(8s);
  set_rate(3 * kLoadBytesPerS);
  offer(12s);
  EXPECT_EQ(status().held_back_for, for_the_outage);
  EXPECT_TRUE(world_.settle(5s));
}

TEST_F(Rack, ThatReturnsPastRetentionAndIsSlowStopsSkippingInTheEnd) {
  return_after(20s, kLoadBytesPerS * 3 / 4);
  offer(65s);
  const uint64_t at_first = skips();
  const Seq before = world_.ledger().last_seq(kSource);
  offer(20s);
  EXPECT_EQ(skips(), at_first);
  EXPECT_GT(world_.ledger().last_seq(kSource) - before, 20 * 20 / 5u);
}

// At this load the logs last half a minute.
TEST_F(Rack, ThatIsOffDoesNotHoldUpAControllerThatStarts) {
  for (const NodeId node : kRack) world_.machine(node).lose_power();
  offer(15s, 150ms);
  EXPECT_EQ(status().held_back_for, 0s);
  world_.controller(kSource).kill();
  world_.controller(kSource).start();
  offer(20s, 150ms);
  EXPECT_EQ(status().held_back_for, 0s);
}

// See journal/bugs/busy-nodes-seemed-to-stand-still.md.
TEST(ThreeSlowNodes, ThatAreBusyWithOneControllersBacklogAreWaitedForByAnother) {
  World world({.shape = *Shape::parse("3x3x3"),
               .controllers = {NodeId(0), NodeId(4)},
               .machine = {.log = {.retain_bytes = 24 * MiB}}});
  ASSERT_TRUE(world.settle(5s));
  for (const uint32_t node : {20, 22, 24}) world.network().set_receive_rate(NodeId(node), 250'000);
  for (auto [source, time] : {std::pair(Source(0), 4000ms), std::pair(Source(4), 35000ms)}) {
    for (; time > 0s; time -= 10ms, world.run_for(10ms)) {
      if (world.controller(source).publisher()->waiting() < 8)
        world.publish(source, 50'000, false, Content::kPooled);
    }
  }
  world.repair();
  EXPECT_TRUE(world.settle(30s)) << world.unfinished(world.nodes(), world.sources());
}

// See journal/bugs/each-start-brought-new-credit.md.
TEST(FrequentRestarts, ANodeThatTakesTheDeclaredRateLosesNothing) {
  World world({.shape = *Shape::parse("3x3x3"),
               .controllers = {NodeId(0)},
               .machine = {.log = {.segment_bytes = 512 * KiB, .retain_bytes = 6 * MiB}},
               .guaranteed_bytes_per_s = 10'000,
               .site_bytes_per_s = 100'000});
  ASSERT_TRUE(world.settle(5s));
  world.network().set_receive_rate(NodeId(13), 200'000);
  const auto has_gap = [&] {
    return world.machine(NodeId(13)).status().state == State::kBehindRetention;
  };
  for (int start = 0; start < 60 && !has_gap(); ++start) {
    for (int tick = 0; tick < 100; ++tick, world.run_for(10ms)) {
      if (world.controller(kSource).publisher()->waiting() < 4)
        world.publish(kSource, 3 * kMessageBytes, false, Content::kPooled);
    }
    world.controller(kSource).kill();
    world.controller(kSource).start();
  }
  EXPECT_FALSE(has_gap());
  EXPECT_GT(world.ledger().last_seq(kSource).value * 3 * kMessageBytes, 60 * 100'000 / 2);
}

TEST(ThreeSlowNodes, AreWaitedForByControllersThatFloodInTurns) {
  World world({.shape = *Shape::parse("3x3x3"),
               .controllers = {NodeId(0), NodeId(4), NodeId(8), NodeId(10), NodeId(14)},
               .machine = {.log = {.retain_bytes = 24 * MiB}},
               .guaranteed_bytes_per_s = 20'000});
  ASSERT_TRUE(world.settle(5s));
  for (const uint32_t node : {20, 22, 24}) world.network().set_receive_rate(NodeId(node), 250'000);
  for (const Source source : world.sources()) {
    for (int tick = 0; tick < 500; ++tick, world.run_for(10ms)) {
      while (world.controller(source).publisher()->waiting() < 8)
        world.publish(source, 50'000, false, Content::kPooled);
    }
  }
  world.repair();
  EXPECT_TRUE(world.settle(30s)) << world.unfinished(world.nodes(), world.sources());
}

// Two of its neighbours keep little, and would never answer.
TEST(ShortLogs, ASlowNodePullsOnlyFromNeighboursThatStillHaveTheEntry) {
  World world({.shape = *Shape::parse("3x3x3"), .controllers = {NodeId(0)}});
  const NodeId slow(13);
  int pulls_of_trimmed = 0;
  for (const NodeId node : {NodeId(12), NodeId(10)}) {
    Machine& machine = world.machine(node);
    machine.kill();
    machine.set_log_limits({.segment_bytes = 128 * KiB, .retain_bytes = 1 * MiB});
    machine.start();
    machine.intercept({.on_receive = [&, node](Port, const Frame& frame) {
      const auto* pull = std::get_if<Pull>(&frame);
      pulls_of_trimmed +=
          pull && pull->from < pull->to && pull->index < world.machine(node).store().floor(kSource);
      return true;
    }});
  }
  ASSERT_TRUE(world.settle(5s));
  world.network().set_receive_rate(slow, kSlowBytesPerS);
  for (int i = 0; i < 100; ++i) world.publish(kSource, 3 * kMessageBytes, false, Content::kPooled);
  world.run_for(1s);
  ASSERT_GT(world.machine(NodeId(12)).store().floor(kSource),
            world.machine(slow).store().next(kSource));
  pulls_of_trimmed = 0;
  EXPECT_TRUE(world.settle(8s)) << world.unfinished(world.nodes(), {kSource});
  EXPECT_EQ(pulls_of_trimmed, 0);
}

// They take the bulk path, and stay there if they seem to share machines. A node that blamed its
// own queue on its supplier would change that several times a second, and throw away what was under
// way.
void expect_few_changes_of_supplier(bool share_machines) {
  World world(
      {.shape = *Shape::parse("3x3x3"), .controllers = {NodeId(0)}, .long_turns_in_four = 4});
  for (const NodeId node : share_machines ? world.nodes() : std::vector<NodeId>())
    world.network().set_extra_delay(node, world.ports().back(), 4 * NetworkOptions().delay);
  ASSERT_TRUE(world.settle(5s));
  std::vector<NodeId> far = world.nodes();
  std::erase_if(far, [&](NodeId node) {
    return node == NodeId(0) || std::ranges::count(world.neighbours(NodeId(0)), node) > 0;
  });
  int changes = 0;
  int pulls = 0;
  for (const NodeId node : far) {
    world.network().set_receive_rate(node, 2 * kSlowBytesPerS);
    world.machine(node).intercept({.on_send = [&](Port, const Frame& frame) {
      const auto* request = std::get_if<BulkRequest>(&frame);
      changes += request && request->credit == 0;
      pulls += std::holds_alternative<Pull>(frame);
      return true;
    }});
  }
  for (int tick = 0; tick < 500; ++tick, world.run_for(10ms)) {
    if (world.controller(kSource).publisher()->waiting() == 0)
      world.publish(kSource, 3 * kMessageBytes, false, Content::kPooled);
  }
  uint64_t delivered = 0;
  for (const NodeId node : far) delivered += world.machine(node).delivered(kSource).value;
  EXPECT_GT(delivered * 3 * kMessageBytes / far.size() / 5, kSlowBytesPerS);
  EXPECT_LT(changes, 130);
  EXPECT_EQ(pulls == 0, share_machines) << pulls;
  EXPECT_EQ(world.violation(), "");
}

TEST(LongTurns, NodesWithFullLinksKeepTheirSuppliers) {
  expect_few_changes_of_supplier(/*share_machines=*/false);
  expect_few_changes_of_supplier(/*share_machines=*/true);
}

// Three controllers offer more than any node may receive. On the bulk path their neighbours would
// take many entries twice, from the controller and from a supplier.
TEST(LongTurns, NodesThatHaveCoresUseThreeQuartersOfFullLinks) {
  constexpr uint64_t kCapBytesPerS = 5 * kSlowBytesPerS;
  constexpr size_t kBytes = 3 * kMessageBytes;
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    World world({.shape = *Shape::parse("3x3x3"),
                 .controllers = {NodeId(0), NodeId(13), NodeId(26)},
                 .seed = seed,
                 .long_turns_in_four = 4});
    ASSERT_TRUE(world.settle(5s));
    for (const NodeId node : world.nodes()) world.network().set_receive_rate(node, kCapBytesPerS);
    const auto messages_everywhere_after = [&](Duration duration) {
      for (; duration > 0s; duration -= 25ms, world.run_for(25ms)) {
        for (const Source source : world.sources()) {
          if (world.controller(source).publisher()->waiting() == 0)
            world.publish(source, kBytes, false, Content::kPooled);
        }
      }
      uint64_t messages = 0;
      for (const Source source : world.sources()) {
        const auto delivered = [&](NodeId node) { return world.machine(node).delivered(source); };
        messages += delivered(std::ranges::min(world.nodes(), {}, delivered)).value;
      }
      return messages;
    };
    const uint64_t at_first = messages_everywhere_after(2s);
    const uint64_t bytes_per_s = (messages_everywhere_after(4s) - at_first) * kBytes / 4;
    RecordProperty(fmt::format("seed_{}", seed), bytes_per_s);
    EXPECT_GT(bytes_per_s, kCapBytesPerS * 3 / 4) << "seed " << seed;
    EXPECT_EQ(world.violation(), "");
  }
}

// The disks of the controller's machine stall, while one far node is slower than the load for good.
TEST(SlowDisks, BesideAControllerGiveASlowNodeNoHoldAfterwards) {
  World world({.shape = *Shape::parse("4x3x3"),
               .controllers = {NodeId(0)},
               .machine = {.log = {.segment_bytes = 512 * KiB, .retain_bytes = 32 * MiB}}});
  ASSERT_TRUE(world.settle(5s));
  world.network().set_receive_rate(NodeId(18), kSlowBytesPerS / 5);
  const auto offer = [&](Duration duration, Duration sync_time) {
    for (const uint32_t node : {0, 1, 3, 4})
      world.machine(NodeId(node)).set_extra_sync_time(sync_time);
    const Seq before = world.controller(kSource).delivered(kSource);
    for (; duration > 0s; duration -= 50ms, world.run_for(50ms)) {
      if (world.controller(kSource).publisher()->waiting() < 4)
        world.publish(kSource, 3 * kMessageBytes, false, Content::kPooled);
    }
    return world.controller(kSource).delivered(kSource) - before;
  };
  offer(10s, 0s);
  EXPECT_LT(offer(15s, 2s), 200u);
  offer(5s, 0s);
  EXPECT_GT(offer(5s, 0s), 95u);
  EXPECT_EQ(world.controller(kSource).clerk().back_pressure()->status().held_back_for, 0s);
}

// Two faulty nodes, at a load that passes through the logs several times. The site declares the
// default rate.
class TwoFaults : public Overload {
 protected:
  static constexpr std::array kFaulty{NodeId(1), NodeId(18)};

  void expect_that_they_cost_nothing(
      const std::function<void(Machine&, NodeId, int)>& each_second) {
    constexpr int kSeconds = 10;
    for (int second = 0; second < kSeconds; ++second) {
      for (const NodeId node : kFaulty) each_second(world_.machine(node), node, second);
      offer(2 * kSlowBytesPerS, 1s);
    }
    world_.run_for(500ms);
    for (const NodeId node : world_.nodes()) {
      if (std::ranges::count(kFaulty, node) > 0) continue;
      EXPECT_EQ(bytes_at(node), kSeconds * 2 * kSlowBytesPerS) << node.value;
    }
    EXPECT_EQ(status().held_back_for, 0s);
    EXPECT_EQ(world_.violation(), "");
  }
};

TEST_F(TwoFaults, ThatLieAboutTheirPositionsCostNothing) {
  expect_that_they_cost_nothing([this](Machine&, NodeId node, int) { report_no_progress(node); });
}

TEST_F(TwoFaults, ThatHangCostNothing) {
  expect_that_they_cost_nothing([](Machine& machine, NodeId, int) { machine.set_paused(true); });
}

TEST_F(TwoFaults, ThatCrawlCostNothingAndAreNamed) {
  expect_that_they_cost_nothing([this](Machine&, NodeId node, int second) {
    world_.network().set_receive_rate(node, kSlowBytesPerS);
    if (second == 4 && node == kFaulty[1]) {
      EXPECT_THAT(status().falling_behind, testing::Contains(node));
    }
  });
}

TEST_F(TwoFaults, ThatStutterCostNothing) {
  expect_that_they_cost_nothing(
      [this](Machine& machine, NodeId, int second) { machine.set_paused(second % 3 != 2); });
}

TEST_F(TwoFaults, ThatReturnFromALongRebootCostNothing) {
  expect_that_they_cost_nothing([](Machine& machine, NodeId, int second) {
    if (second == 1) machine.kill();
    if (second == 6) machine.start();
  });
  EXPECT_EQ(world_.machine(kFaulty[1]).status().state, State::kBehindRetention);
}

// Their messages are gone, so not even the surplus waits for them.
TEST_F(Surplus, NothingWaitsForANodeThatReturnsPastRetention) {
  Machine& machine = world_.machine(NodeId(18));
  machine.kill();
  offer(4 * kSlowBytesPerS, 7s);
  const Duration while_away = status().held_back_for;
  machine.start();
  offer(4 * kSlowBytesPerS, 3s);
  EXPECT_EQ(machine.status().state, State::kBehindRetention);
  EXPECT_EQ(status().held_back_for, while_away);
}

// A controller that counted only its own stream would let the two together send twice the rate.
TEST(SiteRate, IsForAllControllersTogether) {
  const std::array sources{Source(0), Source(13)};
  World world({.shape = *Shape::parse("3x3x3"),
               .controllers = {NodeId(0), NodeId(13)},
               .machine = {.log = {.segment_bytes = 512 * KiB, .retain_bytes = 16 * MiB}},
               .site_bytes_per_s = kSlowBytesPerS});
  ASSERT_TRUE(world.settle(5s));
  world.network().set_receive_rate(NodeId(26), kSlowBytesPerS / 2);
  const auto bytes_sent_in = [&](Duration duration) {
    const auto sent = [&] {
      return world.ledger().last_seq(sources[0]).value + world.ledger().last_seq(sources[1]).value;
    };
    const uint64_t before = sent();
    for (; duration > 0s; duration -= 10ms, world.run_for(10ms)) {
      for (const Source source : sources) {
        if (world.controller(source).publisher()->waiting() < 10)
          world.publish(source, kMessageBytes, false, Content::kPooled);
      }
    }
    return (sent() - before) * kMessageBytes;
  };
  bytes_sent_in(3s);
  EXPECT_NEAR(bytes_sent_in(4s), 4 * kSlowBytesPerS, 4 * kSlowBytesPerS / 10);
}

// The disks have room for far less than `retain_bytes`.
class SmallDisks : public Surplus {
 protected:
  SmallDisks() : Surplus(1024 * MiB) {}
};

TEST_F(SmallDisks, TheBackstopGoesByWhatTheyHold) {
  for (const NodeId node : world_.nodes()) world_.machine(node).disk().set_capacity(7 * MiB);
  slow_down({NodeId(18)});
  offer(4 * kSlowBytesPerS, 4s);
  EXPECT_EQ(status().held_back_by, std::vector{NodeId(18)});
  EXPECT_LT(bytes_at(NodeId(0)) - bytes_at(NodeId(18)), 3 * MiB);
  EXPECT_TRUE(world_.settle(10s)) << world_.unfinished(world_.nodes(), {kSource});
}

TEST_F(TinyRetention, ANodeThatLacksMoreThanTheLogsKeepHoldsNothingBack) {
  const NodeId slow(18);
  world_.network().set_receive_rate(slow, kSlowBytesPerS / 10);
  offer(kSlowBytesPerS, 2s);
  EXPECT_GT(bytes_at(NodeId(0)) - bytes_at(slow), 1 * MiB);
  EXPECT_EQ(status().held_back_for, 0s);
  EXPECT_EQ(world_.violation(), "");
}

// Each message is an entry, and takes the controller's neighbours three blocks. Two of those are
// parents of the slow node, which needs one of them since a third parent is dead.
TEST(SmallEntries, ASlowNodeNeverFallsPastTheRetentionOfTheControllersNeighbours) {
  World world({.shape = *Shape::parse("3x3x3"),
               .controllers = {NodeId(0)},
               .machine = {.log = {.segment_bytes = 512 * KiB, .retain_bytes = 4 * MiB}},
               .guaranteed_bytes_per_s = 1024,
               .site_bytes_per_s = 1024});
  ASSERT_TRUE(world.settle(5s));
  const NodeId slow(4);
  world.machine(NodeId(13)).kill();
  const auto offer = [&](Duration duration) {
    for (; duration > 0s; duration -= 5ms, world.run_for(5ms)) {
      if (world.controller(kSource).publisher()->waiting() == 0) world.publish(kSource, 100, false);
    }
  };
  offer(5s);  // until the dead node has been given up
  world.network().set_receive_rate(slow, 150'000);
  for (int look = 0; look < 100; ++look) {
    offer(100ms);
    for (const NodeId parent : {NodeId(1), NodeId(3)}) {
      ASSERT_LE(world.machine(parent).store().floor(kSource),
                world.machine(slow).store().next(kSource))
          << look;
    }
  }
  EXPECT_TRUE(world.controller(kSource).clerk().back_pressure()->status().is_held_back);
  world.repair();
  EXPECT_TRUE(world.run_until(
      [&] { return world.machine(slow).delivered(kSource) == world.ledger().last_seq(kSource); },
      10s));
  EXPECT_EQ(world.violation(), "");
}

// The roll call then hears nothing of about half of the nodes, although they deliver.
TEST(DeadPlane, HoldsNoControllerBack) {
  Replay load{
      .shape = *Shape::parse("6x6x6"), .controllers = {NodeId(0)}, .hop = 500us, .sync = 500us};
  for (uint32_t node = 1; node < load.shape.nodes(); node += 6) load.dead_nodes.emplace_back(node);
  for (int i = 0; i < 40; ++i) load.messages.push_back({i * 50ms, Source(0), 10'000});
  load.early_answers = true;
  const ReplayOutcome outcome = replay(load).value();
  for (size_t i = 0; i < load.messages.size(); ++i) {
    EXPECT_LT((outcome.fates[i].acknowledged.value() - load.messages[i].due) / 1ms, 100) << i;
  }
}

// They claim to lack their share, which a slow node might.
TEST_F(Surplus, LiarsThatMakeAllBelowThemLookSlowAreTheOnlyOnesNamed) {
  for (const NodeId liar : {NodeId(1), NodeId(4)}) report_no_progress(liar);
  EXPECT_THAT(named_while_offering(2 * kSlowBytesPerS, 2s),
              testing::ElementsAre(testing::Key(1), testing::Key(4)));
}

TEST_F(AmpleRetention, LiarsThatMakeAllBelowThemLookSlowHoldNothingBack) {
  for (const NodeId liar : {NodeId(1), NodeId(4)}) report_no_progress(liar);
  offer(2 * kSlowBytesPerS, 2s);
  EXPECT_GT(status().rounds, 3u);
  EXPECT_EQ(status().held_back_for, 0s);
}

TEST_F(AmpleRetention, NorDoADeadPlaneAndASlowNode) {
  slow_down({NodeId(17)});
  offer(2 * kSlowBytesPerS, 500ms);
  for (const NodeId node : world_.nodes()) world_.machine(node).set_paused(node.value % 4 == 2);
  offer(2 * kSlowBytesPerS, 1s);
  for (const NodeId node : world_.nodes()) world_.machine(node).set_paused(false);
  offer(2 * kSlowBytesPerS, 500ms);
  EXPECT_EQ(status().held_back_for, 0s);
}

TEST_F(Overload, NorDoHopsThatAreSlowerThanTheRollCallsUsualPatience) {
  for (const NodeId node : world_.nodes()) {
    for (const Port port : world_.ports()) world_.network().set_extra_delay(node, port, 15ms);
  }
  offer(kSlowBytesPerS, 2s);
  const Duration while_learning = status().held_back_for;
  offer(kSlowBytesPerS, 3s);
  EXPECT_EQ(status().held_back_for, while_learning);
  EXPECT_LT(while_learning, 1s);
}

TEST_F(AmpleRetention, ANodeWhoseLinksAllGrowLongKeepsUpAndSaysHowLong) {
  const NodeId far(18);
  offer(kSlowBytesPerS / 2, 1s);
  for (const Port port : world_.ports()) {
    const Shape& shape = world_.shape();
    world_.network().set_extra_delay(far, port, 200ms);
    world_.network().set_extra_delay(shape.neighbour(far, port), shape.opposite(port), 200ms);
  }
  offer(kSlowBytesPerS / 2, 12s);
  EXPECT_LT(bytes_at(NodeId(0)) - bytes_at(far), kSlowBytesPerS);
  EXPECT_GT(world_.machine(far).status().round_trip, 100ms);
}

TEST_F(Overload, TheCallsStopWithTheTraffic) {
  offer(2 * kSlowBytesPerS, 500ms);
  world_.run_for(1s);
  const uint64_t calls = world_.network().sent<RollCall>();
  EXPECT_GT(calls, 0u);
  world_.run_for(1min);
  EXPECT_EQ(world_.network().sent<RollCall>(), calls);
}

TEST_F(SlowHops, HoldNothingBackFromAColdStartNorWhenTheLoadVaries) {
  for (const uint64_t kb_per_s : {500, 200, 600, 200, 600, 300, 600}) offer(kb_per_s * 1000, 600ms);
  EXPECT_GT(status().rounds, 3u);
  EXPECT_EQ(status().held_back_for, 0s);
}

}  // namespace
}  // namespace toruscast::lab::back_pressure_test
