// A node that gets a core only a few times a second must do much in each turn, and nothing that it
// can do without. All times are simulated.
#include "tests/sim/scripted_world.h"

namespace toruscast::lab {
namespace {

class Starved : public ScriptedWorld {
 protected:
  // Its runs then have the narrowest budget, as with 40 controllers.
  static constexpr size_t kTallyBytes = 210 * KiB;

  explicit Starved(size_t tally_bytes = Settings().tally_bytes)
      : ScriptedWorld({.shape = *Shape::parse("4x4x4"),
                       .controllers = {kController},
                       .tally_bytes = tally_bytes,
                       .long_turns_in_four = 4}) {}

  void SetUp() override {
    ScriptedWorld::SetUp();
    const auto& sentinels = controller().settings().sentinels;
    for (NodeId node : world.nodes()) {
      if (node != kController && !world.shape().port_to(node, kController) &&
          std::ranges::count(sentinels, node, &Sentinel::node) == 0) {
        victim = &world.machine(node);
      }
    }
    victim->intercept({.on_receive = [this](Port, const Frame& frame) {
      if (const auto* copy = std::get_if<Copy>(&frame)) ++(copy->shard.empty() ? votes : shards);
      return true;
    }});
  }

  void load(Duration length, size_t bytes, Duration spacing = 50ms) {
    for (; length > 0s; length -= spacing) {
      world.publish(kSource, bytes);
      world.run_for(spacing);
    }
  }

  uint64_t lacking() { return controller().delivered(kSource) - victim->delivered(kSource); }

  Machine* victim = nullptr;
  size_t votes = 0;
  size_t shards = 0;
};

// Its round trips take most of a second, although no link has a queue.
TEST_F(Starved, ItsLinksCarryAllThatItLacksInFewTurns) {
  // Round trips that were all alike would be taken for a longer path.
  for (int turn = 0; turn < 40; ++turn) {
    victim->set_costs({.step = 300ms + turn * 37 % 19 * 10ms});
    load(500ms, 16 * KiB, 100ms);
  }
  EXPECT_LE(lacking(), 30u);
}

TEST_F(Starved, ItChecksFewStatementsAndIsSoonFreshAgain) {
  victim->set_costs({.step = 100ms, .kib = 5ms});
  load(10s, 16 * KiB);
  const quorum::QuorumStatus before = victim->quorum().status(world.clock().now());
  load(10s, 16 * KiB);
  const quorum::QuorumStatus after = victim->quorum().status(world.clock().now());
  EXPECT_GT(lacking(), 60u);
  EXPECT_LE(after.statements_checked - before.statements_checked, 4 * 16u);
  EXPECT_EQ(after.challenges, before.challenges);

  victim->repair();
  ASSERT_TRUE(world.settle(2s));
  const auto is_fresh = [this] {
    return victim->quorum().fresh_as_of(kSource) >= world.clock().now() - kFreshFor;
  };
  EXPECT_TRUE(world.run_until(is_fresh, 2s));
}

class StarvedWithLittleMemory : public Starved {
 protected:
  StarvedWithLittleMemory() : Starved(kTallyBytes) {}
};

TEST_F(StarvedWithLittleMemory, ItTakesVotesForFewOfTheUsualEntries) {
  load(3s, 8 * KiB);
  victim->set_costs({.step = 100ms, .kib = 8ms});
  load(4s, 8 * KiB);
  votes = 0;
  load(5s, 8 * KiB);
  EXPECT_GT(lacking(), 20u);
  EXPECT_LE(votes, 100 * 6 / 3u);
}

// The run cannot reach the next vote within its budget.
TEST_F(StarvedWithLittleMemory, TheLargestEntriesAmongSmallOnesCauseNoStall) {
  load(3s, 2 * KiB);
  victim->set_paused(true);
  for (int round = 0; round < 3; ++round) {
    load(800ms, 2 * KiB, 10ms);
    load(160ms, 64 * KiB, 20ms);
  }
  shards = 0;
  victim->set_paused(false);
  EXPECT_TRUE(world.run_until([this] { return lacking() == 0; }, 900ms));
  EXPECT_EQ(shards, 0u);
}

}  // namespace
}  // namespace toruscast::lab
