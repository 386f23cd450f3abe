// What an operator's commands make of a roll call in an upgrade.
#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "rollcall/level_survey.h"
#include "rollcall/restart_plan.h"
#include "torus/sentinels.h"

namespace toruscast::rollcall {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Nodes = std::vector<NodeId>;

constexpr Level kNext{2};

TEST(ReportedLevel, SharesFourBytesWithTheLargestNodeId) {
  Bytes bytes;
  append_report(bytes, Report{.other_root = kMaxNodes - 1, .highest_level = Level(200)});
  EXPECT_EQ(read_report(bytes, 0).other_root, kMaxNodes - 1);
  EXPECT_EQ(read_report(bytes, 0).highest_level, Level(200));
}

TEST(ReportedLevel, IsNotChangedByTwoLiarsOnTheWay) {
  for (const Level lie : {kFirstLevel, Level(9)}) {
    std::vector<Report> versions(6, Report{.answered = 1, .highest_level = kNext});
    versions[0].highest_level = versions[5].highest_level = lie;
    EXPECT_EQ(believe(versions, 3).highest_level, kNext);
  }
}

class LevelSurveyTest : public testing::Test {
 protected:
  LevelSurvey survey(const Nodes& left_behind = {}) const {
    return {shape, 2, reports, kNext, left_behind};
  }
  void kill(NodeId node) {
    reports[node.value] = {};
    for (Port port; port.value < shape.links(); ++port)
      reports[shape.neighbour(node, port).value].links_down |= 1 << shape.opposite(port).value;
  }

  const Shape shape = *Shape::parse("8x8x8");
  std::vector<Report> reports{shape.nodes(), Report{.answered = 6, .highest_level = kNext}};
};

TEST_F(LevelSurveyTest, AnyNumberOfDeadNodesHoldNothingUp) {
  for (NodeId node; node.value < 64; ++node) kill(node);
  EXPECT_EQ(survey().absent.size(), 64u);
  EXPECT_THAT(survey().unheard, IsEmpty());
  EXPECT_THAT(survey().too_old, IsEmpty());
  EXPECT_TRUE(survey().has_quorum);
}

TEST_F(LevelSurveyTest, NodesThatRunUnheardDoOnceTheyExceedTheBudget) {
  reports[10] = reports[100] = {};
  EXPECT_FALSE(survey().has_too_many_unheard);
  reports[200] = {};
  EXPECT_TRUE(survey().has_too_many_unheard);
  EXPECT_FALSE(survey({NodeId(200)}).has_too_many_unheard);
}

TEST_F(LevelSurveyTest, TheQuorumCannotBeLeftBehind) {
  const Nodes sentinels = sentinels_of(shape);
  for (size_t old = 0; old < 6; ++old) {
    EXPECT_TRUE(survey(sentinels).has_quorum);
    reports[sentinels[old].value].highest_level = kFirstLevel;
  }
  EXPECT_EQ(survey().too_old.size(), 6u);
  EXPECT_THAT(survey(sentinels).too_old, IsEmpty());
  EXPECT_FALSE(survey(sentinels).has_quorum);
}

struct Site {
  Site(std::string_view sides, size_t count) : shape(*Shape::parse(sides)) {
    std::iota(nodes.begin(), nodes.end(), NodeId());
    std::ranges::sample(nodes, std::back_inserter(controllers), count, std::mt19937(1));
  }
  RestartPlan plan() const {
    return plan_restarts(shape, shape.max_fault_budget(), outage, controllers, nodes);
  }
  Nodes around(NodeId centre) const {
    Nodes near{centre};
    for (Port port; port.value < shape.links(); ++port)
      near.push_back(shape.neighbour(centre, port));
    return near;
  }

  void expect_safe(const RestartPlan& plan) const {
    Nodes all = plan.unwell;
    std::ranges::copy(plan.indispensable, std::back_inserter(all));
    for (const Nodes& batch : plan.batches) {
      std::ranges::copy(batch, std::back_inserter(all));
      const auto is_in_it = [&](NodeId node) { return std::ranges::binary_search(batch, node); };
      const auto stays = [&](NodeId node) { return !is_in_it(node) && !outage.gone[node.value]; };
      EXPECT_LE(std::ranges::count_if(controllers, is_in_it), 1);
      EXPECT_GE(size_t(std::ranges::count_if(sentinels_of(shape), stays)), sentinel_quorum(shape));
      for (const NodeId node : nodes) ASSERT_LE(std::ranges::count_if(around(node), is_in_it), 1);
    }
    std::ranges::sort(all);
    EXPECT_EQ(all, nodes);
    for (const NodeId root : controllers) {
      for (const Forecast& forecast : StallModel(shape, root).long_run_each(outage, plan.batches))
        EXPECT_THAT(forecast.stalled, IsEmpty());
    }
  }

  Shape shape;
  Nodes nodes = Nodes(shape.nodes());
  Nodes controllers;
  Outage outage{std::vector<bool>(shape.nodes()), std::vector<Ports>(shape.nodes())};
};

TEST(RestartPlan, TakesTheWholeMachineIn64Batches) {
  const Site site("16x16x16", 40);
  const RestartPlan plan = site.plan();
  site.expect_safe(plan);
  EXPECT_EQ(plan.batches.size(), 64u);
  EXPECT_THAT(plan.indispensable, IsEmpty());
}

TEST(RestartPlan, LeavesRoomForAnyOneNewFault) {
  Site site("8x8x8", 1);
  const RestartPlan plan = site.plan();
  const StallModel model(site.shape, site.controllers.front());
  for (const NodeId faulty : site.nodes) {
    if (faulty == model.source()) continue;
    site.outage.gone[faulty.value] = true;
    for (const Forecast& forecast : model.long_run_each(site.outage, plan.batches))
      ASSERT_THAT(forecast.stalled, IsEmpty()) << faulty.value;
    site.outage.gone[faulty.value] = false;
  }
}

TEST(RestartPlan, IsSafeOnOtherShapesAndBesideADeadNode) {
  for (const char* sides : {"3x3x3", "4x4x3", "8x8x8", "16x16", "2x8x8", "4x4x4x4"}) {
    Site site(sides, 3);
    site.expect_safe(site.plan());
    site.outage.gone[7] = true;
    site.expect_safe(site.plan());
    EXPECT_THAT(site.plan().unwell, ElementsAre(NodeId(7)));
  }
}

TEST(RestartPlan, SparesAControllerAndItsNeighboursBesideTwoDeadOnes) {
  Site site("8x8x8", 1);
  const Nodes seven = site.around(site.controllers[0]);
  site.outage.gone[seven[5].value] = site.outage.gone[seven[6].value] = true;
  EXPECT_THAT(site.plan().indispensable, testing::IsSupersetOf(seven.begin(), seven.begin() + 5));
  site.expect_safe(site.plan());
}

TEST(RestartPlan, SparesTheSentinelsOfABareQuorum) {
  Site site("8x8x8", 1);
  const Nodes sentinels = sentinels_of(site.shape);
  for (size_t dead = 0; dead < 5; ++dead) site.outage.gone[sentinels[dead].value] = true;
  EXPECT_EQ(site.plan().indispensable, Nodes(sentinels.begin() + 5, sentinels.end()));
}

}  // namespace
}  // namespace toruscast::rollcall
