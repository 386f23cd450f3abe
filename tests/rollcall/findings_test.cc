#include "rollcall/findings.h"

#include <gmock/gmock.h>

#include <numeric>

#include <random>
#include <set>

#include "torus/trees.h"

namespace toruscast::rollcall {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kCaller{0};

// The reports of a torus in which forgeries travel as a test says.
struct Scene {
  explicit Scene(std::string_view sides)
      : shape(*Shape::parse(sides)), survey(shape.nodes(), Report{.answered = 6}) {}

  // A forgery leaves `from` by `port`, and is passed down its tree. Those it reaches may notice.
  void forge(NodeId root, NodeId from, Port port, auto& notices, int hops) {
    const NodeId to = shape.neighbour(from, port);
    if (to == root || hops == 0) return;
    Report& report = survey[to.value];
    if (notices()) {
      if (root != kCaller) report.other_root = root.value;
      (root == kCaller ? report.forged : report.other_forged) |= 1 << shape.opposite(port).value;
    }
    const Routes routes = routes_at(shape, root, to);
    for (Port on; on.value < shape.links(); ++on) {
      if (routes.out[on.value] != routes.in[shape.opposite(port).value]) continue;
      forge(root, to, on, notices, hops - 1);
    }
  }

  void lie_on_every_link(NodeId root, NodeId liar, int hops = 1) {
    auto always = [] { return true; };
    for (Port port; port.value < shape.links(); ++port) forge(root, liar, port, always, hops);
  }

  Findings findings() const { return {shape, kCaller, 2, survey}; }

  Shape shape;
  std::vector<Report> survey;
};

// Node 13 is beyond the roll call's reach, and has four live neighbours.
TEST(Without, NamesAVictimThatIsSilent) {
  Scene scene("3x3x3");
  for (const uint32_t dead : {12, 14}) {
    scene.survey[dead] = {};
    for (Port port; port.value < 6; ++port) {
      scene.survey[scene.shape.neighbour(NodeId(dead), port).value].links_down |=
          1 << scene.shape.opposite(port).value;
    }
  }
  scene.survey[13] = {};
  const Findings findings = scene.findings();
  ASSERT_EQ(findings.conditions[13], Condition::kSilent);
  EXPECT_TRUE(
      findings.stalled_without(scene.shape, kCaller, std::array{NodeId(16)}).contains(NodeId(13)));
  EXPECT_TRUE(findings.stalled_without(scene.shape, kCaller, std::array{NodeId(26)}).empty());
}

TEST(Without, NamesTheVictimsEvenWhileEveryNodeIsLagging) {
  Scene scene("3x3x3");
  for (Report& report : scene.survey) report.state = static_cast<uint8_t>(State::kCatchingUp);
  const std::array neighbours{NodeId(1), NodeId(3), NodeId(9)};
  EXPECT_EQ(scene.findings().stalled_without(scene.shape, kCaller, neighbours).size(), 23u);
}

TEST(Blame, TwoLiarsNeverGetAHealthyNodeNamed) {
  std::mt19937 random(1);
  size_t named = 0;
  for (int trial = 0; trial < 4000; ++trial) {
    Scene scene(trial % 2 ? "4x4x3" : "6x5x5");
    const auto any_node = [&] { return NodeId(1 + random() % (scene.shape.nodes() - 1)); };
    const NodeId first = any_node();
    const NodeId near = scene.shape.neighbour(first, Port(random() % 6));
    const std::set liars{first, trial % 3 && near != kCaller ? near : any_node()};
    const NodeId other_root = trial % 5 ? any_node() : first;
    auto sometimes = [&] { return random() % 3 != 0; };
    for (const NodeId liar : liars) {
      for (size_t lie = random() % 8; lie > 0; --lie) {
        scene.forge(random() % 2 ? kCaller : other_root, liar, Port(random() % 6), sometimes, 4);
      }
    }
    for (const NodeId liar : liars) {
      Report& own = scene.survey[liar.value];
      for (Ports* accused : {&own.forged, &own.other_forged, &own.bad_frames}) {
        *accused = random() & random() & random();
      }
      own.other_root = random() % 200;
    }

    const Findings findings = scene.findings();
    ASSERT_FALSE(findings.blame.beyond_budget) << trial;
    for (const Suspicion& suspicion : findings.blame.suspicions) {
      const auto lies = [&](NodeId node) { return liars.contains(node); };
      ASSERT_TRUE(std::ranges::any_of(suspicion.nodes, lies)) << trial;
    }
    named += findings.nodes_that_are(Condition::kLiar).size();
  }
  EXPECT_GT(named, 1000u);  // or saying nothing would pass
}

TEST(Blame, NamesTwoLiarsAndNotThoseWhoRelayedThemAtFullSize) {
  Scene scene("16x16x16");
  for (const NodeId liar : {NodeId(273), NodeId(1365)}) scene.lie_on_every_link(kCaller, liar, 25);
  const Findings findings = scene.findings();
  EXPECT_THAT(findings.nodes_that_are(Condition::kLiar), ElementsAre(NodeId(273), NodeId(1365)));
  EXPECT_THAT(findings.nodes_that_are(Condition::kSuspect), IsEmpty());
}

TEST(Blame, OneWordAgainstAnotherNamesThePair) {
  Scene scene("4x4x4");
  scene.survey[21].bad_frames = 1;
  const Findings findings = scene.findings();
  EXPECT_THAT(findings.nodes_that_are(Condition::kLiar), IsEmpty());
  EXPECT_THAT(findings.nodes_that_are(Condition::kSuspect), ElementsAre(NodeId(21), NodeId(22)));
}

TEST(Blame, ANeighbourIsNotNamedForWhatACrashedControllerLeftWithIt) {
  Scene scene("4x4x4");
  scene.lie_on_every_link(kCaller, NodeId(1), 3);
  EXPECT_THAT(scene.findings().nodes_that_are(Condition::kSuspect),
              ElementsAre(kCaller, NodeId(1)));
  scene.lie_on_every_link(NodeId(42), NodeId(1));
  scene.survey[2].other_root = scene.survey[2].other_forged = 0;
  scene.survey[2].bad_frames = 2;
  EXPECT_THAT(scene.findings().nodes_that_are(Condition::kLiar), ElementsAre(NodeId(1)));
}

TEST(Blame, NamesNobodyWhenTheBudgetCannotExplainIt) {
  Scene scene("6x6x6");
  for (const uint32_t liar : {43, 86, 172}) scene.lie_on_every_link(kCaller, NodeId(liar));
  EXPECT_TRUE(scene.findings().blame.beyond_budget);
  EXPECT_THAT(scene.findings().nodes_that_are(Condition::kLiar), IsEmpty());
}

Outage without(const Shape& shape, std::vector<uint32_t> ids) {
  Outage outage{std::vector<bool>(shape.nodes()), std::vector<Ports>(shape.nodes())};
  for (const uint32_t id : ids) outage.gone[id] = true;
  return outage;
}

TEST(Outage, NoTwoNodesStallAnother) {
  const Shape shape = *Shape::parse("4x4x3");
  for (uint32_t first = 1; first < 48; ++first) {
    for (uint32_t second = 1; second < first; ++second) {
      ASSERT_THAT(would_stall(shape, kCaller, without(shape, {first, second})), IsEmpty());
    }
  }
}

TEST(Outage, ThreeLinksOfANodeStallItAndThreeOfAControllerStallAll) {
  const Shape shape = *Shape::parse("5x5x5");
  Outage outage = without(shape, {61, 63});
  outage.cut[62] = 1 << 2;
  EXPECT_THAT(would_stall(shape, kCaller, outage), ElementsAre(NodeId(62)));
  EXPECT_EQ(would_stall(shape, kCaller, without(shape, {1, 5, 25})).size(), 121u);
}

TEST(Outage, SparesCarryEverySourcePastADeadPlane) {
  const Shape shape = *Shape::parse("8x8x8");
  std::vector<uint32_t> plane(64);
  std::iota(plane.begin(), plane.end(), 64);
  const Outage outage = without(shape, plane);
  EXPECT_EQ(StallModel(shape, NodeId(0)).long_run(outage, Rule::kOwnTrees).stalled.size(), 192u);
  for (const uint32_t source : {0, 137, 300, 511}) {
    EXPECT_THAT(would_stall(shape, NodeId(source), outage), IsEmpty()) << source;
  }
}

}  // namespace
}  // namespace toruscast::rollcall
