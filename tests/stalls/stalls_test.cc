// Three pauses: the search against brute force, and the model against the simulator.
#include <gmock/gmock.h>

#include "lab/stalls/rehearsal.h"
#include "lab/stalls/triples.h"

namespace toruscast::lab::stalls_test {
namespace {

constexpr size_t kJobs = 4;

Census by_brute_force(const StallModel& model, const std::function<Forecast(Outage)>& forecast) {
  Census census;
  const uint32_t nodes = model.shape().nodes();
  for (NodeId a(1); a.value < nodes; ++a) {
    for (NodeId b = a + 1; b.value < nodes; ++b) {
      for (NodeId c = b + 1; c.value < nodes; ++c) {
        Placements& alike = census[forecast(outage_of(model.shape(), {a, b, c})).stalled.size()];
        if (alike.count++ == 0) alike.first = {a, b, c};
      }
    }
  }
  census.erase(0);
  return census;
}

TEST(Stalls, TheSearchFindsWhatBruteForceFinds) {
  for (const char* shape : {"3x3x3", "4x4x3", "5x5x5"}) {
    SCOPED_TRACE(shape);
    const StallModel model(*Shape::parse(shape), kModelSource);
    const auto first_entry = [&](Rule rule) {
      return by_brute_force(model,
                            [&](const Outage& outage) { return model.first_entry(outage, rule); });
    };
    const TripleCensus census = count_triples(model, kJobs);
    EXPECT_TRUE(census.plain == first_entry(Rule::kNoHealing));
    EXPECT_TRUE(census.healed == first_entry(Rule::kOwnTrees));
    EXPECT_TRUE(
        count_among(model, census.stalling, Rule::kSpares, kJobs) ==
        by_brute_force(model, [&](const Outage& outage) { return model.long_run(outage); }));
  }
}

TEST(Stalls, ThreePausesAtFullSizeStallASmallPocketWhichSparesShrinkToOneNode) {
  const StallModel model(*Shape::parse("16x16x16"), kModelSource);
  Census healed = count_triples(model, kJobs).healed;

  // Three of six neighbours can be chosen in twenty ways.
  const auto [everybody, beside_the_source] = *healed.rbegin();
  EXPECT_EQ(everybody, 4092u);
  EXPECT_EQ(beside_the_source.count, 20u);
  healed.erase(everybody);
  const auto [pocket, worst] = *healed.rbegin();
  EXPECT_EQ(pocket, 5u);

  // One node of the pocket has the three as its neighbours.
  EXPECT_EQ(stalled_by(model, worst.first, Rule::kSpares), NodeSet{NodeId(1638)});
  EXPECT_EQ(stalled_by(model, beside_the_source.first, Rule::kSpares).size(), everybody);
  Rehearsal rehearsal(model);
  for (const NodeSet& paused : {worst.first, beside_the_source.first}) {
    const Result<> same = rehearsal.confirm({.paused = paused});
    EXPECT_TRUE(same) << same.error();
  }
}

}  // namespace
}  // namespace toruscast::lab::stalls_test
