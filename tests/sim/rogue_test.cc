// The lab's rogues reach into the spare families. If they did not, tests with them would prove
// less.
#include <set>

#include "tests/sim/scripted_world.h"

namespace toruscast::lab {
namespace {

using testing::ElementsAre;

class RogueInSpares : public ScriptedWorld {
 protected:
  static constexpr NodeId kRogue{6};
  static constexpr NodeId kNeighbour{7};

  RogueInSpares() : ScriptedWorld("4x4x4") {
    world.machine(kRogue).intercept({.on_send = [this](Port, const Frame& frame) {
      if (const Copy* copy = std::get_if<Copy>(&frame)) {
        digests[copy->index][copy->family] = copy->digest;
        families.insert(copy->family.value);
      }
      return true;
    }});
  }

  // Of the copies that the rogue has sent.
  std::map<Index, std::map<Family, Digest>> digests;
  std::set<int> families;
};

TEST_F(RogueInSpares, ALiarTellsOneLieInEveryFamilyThatItIsAskedFor) {
  world.machine(kRogue).set_plan({{.kind = Act::kLie}});
  const Index index = controller().store().next(kSource);
  // These windows stay where they are, also if the neighbour decides before the rogue does.
  for (Family spare(1); spare.value < kMaxFamilies; ++spare) {
    world.machine(kNeighbour)
        .inject(*world.shape().port_to(kNeighbour, kRogue),
                Window{kSource, index, kMaxLaneBytes, spare});
  }
  world.run_for(5ms);
  publish(2);
  world.run_for(1s);

  // For one entry in four it keeps the true digest, and spoils the shard.
  const Index forged = index.value % 4 == 3 ? index + 1 : index;
  ASSERT_EQ(digests[forged].size(), kMaxFamilies);
  for (const auto& [family, digest] : digests[forged]) {
    EXPECT_EQ(digest, digests[forged][kOwnFamily]);
    EXPECT_NE(digest, world.ledger().entry(kSource, forged)->digest());
  }
}

TEST_F(RogueInSpares, ASprayerLeavesThemAloneUnlessItIsToldOtherwise) {
  world.machine(kRogue).set_plan({{.kind = Act::kSpray, .per_s = 10'000}});
  world.run_for(20ms);
  EXPECT_THAT(families, ElementsAre(0));
  world.machine(kRogue).set_plan({{.kind = Act::kSpray, .per_s = 10'000, .into_spares = true}});
  world.run_for(20ms);
  EXPECT_THAT(families, ElementsAre(0, 1, 2, 3));
}

TEST_F(RogueInSpares, OneThatIsLateWithItsShardsVotesAtOnce) {
  std::map<Port, Time> votes, shards;
  world.machine(kRogue).intercept({.on_send = [&](Port port, const Frame& frame) {
    if (const Copy* copy = std::get_if<Copy>(&frame)) {
      (copy->shard.empty() ? votes : shards).try_emplace(port, world.clock().now());
    }
    return true;
  }});
  world.machine(kRogue).set_plan({{.kind = Act::kLateShards, .delay = 30ms}});
  publish(1, 8 * KiB);
  world.run_for(100ms);
  ASSERT_FALSE(shards.empty());
  for (const auto& [port, sent] : shards) EXPECT_EQ((sent - votes.at(port)) / 1ms, 30);
}

}  // namespace
}  // namespace toruscast::lab
