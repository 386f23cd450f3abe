// Whole simulated clusters whose controllers are offered more than the nodes can take.
#include <gmock/gmock.h>

#include "lab/rogue/perjury.h"
#include "lab/sim/replay.h"
#include "lab/sim/world.h"

namespace toruscast::lab {
namespace {

constexpr Source kSource(0);
constexpr size_t kMessageBytes = 20'000;
constexpr uint64_t kSlowBytesPerS = 1'000'000;

class Overload : public testing::Test {
 protected:
  explicit Overload(NetworkOptions network = {}, uint64_t retain_bytes = 6 * MiB)
      : world_({.shape = *Shape::parse("4x3x3"),
                .controllers = {NodeId(0)},
                .network = network,
                .machine = {.log = {.segment_bytes = 512 * KiB, .retain_bytes = retain_bytes}}}) {}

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

// A round then takes longer than the least window lasts, and than a trial among quick hops.
class SlowHops : public Overload {
 protected:
  SlowHops() : Overload({.delay = 30ms}) {}
};

// No node comes to lack its share of what the logs keep.
class AmpleRetention : public Overload {
 protected:
  AmpleRetention() : Overload({}, 32 * MiB) {}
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

TEST_F(Overload, ASingleSlowNodeNeverFallsPastRetention) {
  slow_down({NodeId(18)});
  offer(4 * kSlowBytesPerS, 4s);
  EXPECT_EQ(status().held_back_by, std::vector{NodeId(18)});
  EXPECT_TRUE(world_.settle(10s)) << world_.unfinished(world_.nodes(), {kSource});
}

TEST_F(Overload, OnlyTheSlowNodeIsEverNamed) {
  slow_down({NodeId(18)});
  EXPECT_THAT(named_while_offering(4 * kSlowBytesPerS, 5s),
              testing::ElementsAre(testing::Pair(18, testing::Gt(150))));
}

TEST_F(Overload, OnlyThePausedNodeIsEverNamed) {
  offer(4 * kSlowBytesPerS, 500ms);
  world_.machine(NodeId(18)).set_paused(true);
  EXPECT_THAT(named_while_offering(4 * kSlowBytesPerS, 4s),
              testing::ElementsAre(testing::Pair(18, testing::Gt(100))));
}

// The disks have room for far less than `retain_bytes`.
class SmallDisks : public Overload {
 protected:
  SmallDisks() : Overload({}, 1024 * MiB) {}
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
               .guaranteed_bytes_per_s = 1024});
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
  const ReplayOutcome outcome = replay(load).value();
  for (size_t i = 0; i < load.messages.size(); ++i) {
    EXPECT_LT((outcome.fates[i].acknowledged.value() - load.messages[i].due) / 1ms, 100) << i;
  }
}

// They claim to lack their share, which a slow node might.
TEST_F(Overload, LiarsThatMakeAllBelowThemLookSlowAreTheOnlyOnesNamed) {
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
}  // namespace toruscast::lab
