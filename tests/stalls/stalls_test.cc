// Tail stalls: the search against brute force, and the model against the simulator.
#include <gmock/gmock.h>

#include "lab/stalls/rehearsal.h"
#include "lab/stalls/triples.h"

namespace toruscast::lab {
namespace {

Census by_brute_force(const StallModel& model, Healing healing) {
  Census census;
  const uint32_t nodes = model.shape().nodes();
  for (NodeId a(1); a.value < nodes; ++a) {
    for (NodeId b = a + 1; b.value < nodes; ++b) {
      for (NodeId c = b + 1; c.value < nodes; ++c) {
        Placements& alike = census[model.stalled({a, b, c}, healing).size()];
        if (alike.count++ == 0) alike.first = {a, b, c};
      }
    }
  }
  census.erase(0);
  return census;
}

TEST(Stalls, TheSearchFindsWhatBruteForceFinds) {
  for (const char* shape : {"3x3x3", "4x4x3", "5x5x5"}) {
    const StallModel model(*Shape::parse(shape));
    const TripleCensus census = count_triples(model);
    EXPECT_TRUE(census.plain == by_brute_force(model, Healing::kOff)) << shape;
    EXPECT_TRUE(census.healed == by_brute_force(model, Healing::kOn)) << shape;
  }
}

TEST(Stalls, ThreePausesAtFullSizeStallASmallPocketUnlessAllAreBesideTheSource) {
  const StallModel model(*Shape::parse("16x16x16"));
  Census healed = count_triples(model).healed;

  // Three of six neighbours can be chosen in twenty ways.
  const auto [everybody, beside_the_source] = *healed.rbegin();
  EXPECT_EQ(everybody, 4092u);
  EXPECT_EQ(beside_the_source.count, 20u);
  healed.erase(everybody);
  const auto [pocket, worst] = *healed.rbegin();
  EXPECT_EQ(pocket, 5u);

  Rehearsal rehearsal(model.shape());
  for (const NodeSet& paused : {worst.first, beside_the_source.first}) {
    EXPECT_EQ(rehearsal.stalled({.paused = paused}), model.stalled(paused, Healing::kOn));
  }
}

}  // namespace
}  // namespace toruscast::lab
