// A box is off: the search against brute force, and the model against the simulator.
#include "lab/stalls/boxes.h"

#include <gmock/gmock.h>

#include "lab/stalls/disjoint_paths.h"
#include "lab/stalls/liar_pairs.h"
#include "lab/stalls/rehearsal.h"

namespace toruscast::lab {
namespace {

using testing::IsEmpty;

constexpr size_t kJobs = 2;
constexpr Box kPlane = kBoxes[6];

StallModel model_of(const char* shape) { return {*Shape::parse(shape), kModelSource}; }

NodeSet at(const Shape& shape, const std::vector<Coordinates>& places) {
  NodeSet nodes;
  for (const Coordinates& place : places) nodes.push_back(shape.node_at(place));
  std::ranges::sort(nodes);
  return nodes;
}

// The model knows only votes, so it must hold whether the nodes take shards or pull the entries.
void expect_confirmed(const StallModel& model, const Faults& faults) {
  for (const bool prefer_pull : {false, true}) {
    Rehearsal rehearsal(model, prefer_pull);
    Result<> same = rehearsal.confirm(faults);
    if (same) same = rehearsal.confirm_long_run(faults);
    EXPECT_TRUE(same) << (prefer_pull ? "by pulls, " : "by shards, ") << same.error();
    if (prefer_pull) {
      EXPECT_GT(rehearsal.pulls(), 0u);
    }
  }
}

TEST(Boxes, NoBoxAloneStallsAnybody) {
  for (const auto& [shape, expected] : {std::pair("6x6x6", 1461u), std::pair("8x8x8", 3495u)}) {
    const StallModel model = model_of(shape);
    size_t placements = 0;
    for (const Box& box : kBoxes) {
      for (const NodeSet& dead : placements_of(box, model.shape())) {
        ++placements;
        ASSERT_THAT(stalled_by(model, dead, Rule::kSpares), IsEmpty()) << shape << " " << box.name;
      }
    }
    EXPECT_EQ(placements, expected);
  }
}

// Brute force uses neither the proof nor the symmetry.
TEST(Boxes, TheSearchForLiarsFindsWhatBruteForceFinds) {
  for (const auto& [shape, box] : {std::pair("5x5x5", kPlane), std::pair("6x5x3", kPlane),
                                   std::pair("4x4x4", kBoxes[0]), std::pair("5x5", kBoxes[0])}) {
    const StallModel model = model_of(shape);
    const std::vector<NodeSet> placements = placements_of(box, model.shape());
    uint64_t cases = 0;
    std::map<size_t, uint64_t> by_victims;
    for (const NodeSet& dead : placements) {
      for (const auto& [first, second] : all_pairs(model, outage_of(model.shape(), dead))) {
        Outage outage = outage_of(model.shape(), dead);
        outage.gone[first.value] = outage.gone[second.value] = true;
        cases += outage.usable_links(model.shape(), kModelSource) >= model.shape().majority();
        ++by_victims[victims_among(model, outage, model.long_run(outage).stalled).size()];
      }
    }
    by_victims.erase(0);

    const BoxCensus census = count_boxes(model, placements, 2, kJobs);
    std::map<size_t, uint64_t> found;
    for (const auto& [cause, stalls] : census.stalls) {
      for (const auto& [victims, alike] : stalls) found[victims] += alike.count;
    }
    EXPECT_EQ(census.cases, cases) << shape;
    EXPECT_EQ(found, by_victims) << shape;
    EXPECT_THAT(found, testing::Not(IsEmpty())) << shape;
    EXPECT_LT(census.runs, cases) << shape;
  }
}

TEST(Boxes, PathsAreCountedAcrossANarrowPassAndNotOnlyAtItsEnds) {
  const StallModel model = model_of("8x3x3");
  const NodeSet beyond = at(model.shape(), {{4, 1, 1}});
  // The planes at x = 2 and x = 6 are dead but for a few nodes, which are all the ways in.
  const auto with_open = [&](const NodeSet& open) {
    Outage outage = outage_of(model.shape(), {});
    for (uint32_t node = 0; node < 72; ++node) outage.gone[node] = node % 4 == 2;
    for (const NodeId node : open) outage.gone[node.value] = false;
    return lacking_disjoint_paths(model, outage, beyond);
  };
  EXPECT_EQ(with_open(at(model.shape(), {{2, 0, 0}, {2, 1, 0}, {6, 2, 2}})), beyond);
  EXPECT_THAT(with_open(at(model.shape(), {{2, 0, 0}, {2, 1, 0}, {6, 2, 2}, {6, 0, 1}})),
              IsEmpty());
}

TEST(Boxes, TheSimulatorDeliversPastAPlaneHoweverItFails) {
  const StallModel model = model_of("6x6x6");
  const NodeSet plane = placements_of(kPlane, model.shape()).front();
  for (const NodeSet& liars : {NodeSet(), at(model.shape(), {{0, 1, 0}, {3, 2, 4}})}) {
    const Faults dead{.dead = plane, .liars = liars};
    ASSERT_GT(stalled_by(model, dead.all(), Rule::kOwnTrees).size(), 50u);
    ASSERT_THAT(stalled_by(model, dead.all(), Rule::kSpares), IsEmpty());
    expect_confirmed(model, dead);
    expect_confirmed(model, {.paused = plane, .liars = liars});
    expect_confirmed(model, {.cut_off = plane, .liars = liars});
  }
}

// The first rack and pair of liars whose victims have all stalled once so many windows have filled.
std::optional<Faults> find_victims(const StallModel& model, size_t windows) {
  for (const NodeSet& rack : placements_of(kBoxes[1], model.shape())) {
    for (const auto& [first, second] : suspect_pairs(model, outage_of(model.shape(), rack))) {
      const Faults faults{.dead = rack, .liars = {first, second}};
      const Outage outage = outage_of(model.shape(), faults.all());
      const Forecast forecast = model.long_run(outage);
      if (forecast.windows != windows) continue;
      if (!victims_among(model, outage, forecast.stalled).empty()) return faults;
    }
  }
  return std::nullopt;
}

TEST(Boxes, TheSimulatorStallsWhomTheModelStallsAtOnceAndInTheLongRun) {
  const StallModel model = model_of("6x6x6");
  for (const size_t windows : {0, 1}) {
    const std::optional<Faults> faults = find_victims(model, windows);
    ASSERT_TRUE(faults) << windows;
    expect_confirmed(model, *faults);
  }
}

}  // namespace
}  // namespace toruscast::lab
