#include "torus/trees.h"

#include <gtest/gtest.h>

#include "torus/verifier.h"
#include "wire/hash.h"

namespace toruscast {
namespace {

const Shape kCluster = *Shape::parse("16x16x16");
constexpr NodeId kOrigin;

uint32_t depth(const ParentTable& table, NodeId node, size_t tree) {
  uint32_t hops = 0;
  for (; node != kOrigin; node = table[node.value][tree]) ++hops;
  return hops;
}

uint32_t verified_height(const std::string& text, NodeId root = kOrigin) {
  const Shape shape = *Shape::parse(text);
  const Result<uint32_t> height = verify_trees(shape, root, parent_table(shape, root));
  EXPECT_TRUE(height) << text << ": " << height.error();
  return height.value_or(0);
}

TEST(Trees, MatchTheWorkedExamples) {
  const ParentTable table = parent_table(kCluster, kOrigin);
  const auto steps_and_depths = [&](Coordinates at) {
    const NodeId node = kCluster.node_at(at);
    std::vector<std::string> words;
    for (Tree tree; tree.value < 6; ++tree) {
      words.push_back(fmt::format("{}:{}",
                                  kCluster.port_name(parent_port(kCluster, kOrigin, node, tree)),
                                  depth(table, node, tree.value)));
    }
    return fmt::format("{}", fmt::join(words, " "));
  };
  EXPECT_EQ(steps_and_depths({1, 0, 0}), "-x:1 +x:15 +y:3 -y:3 +z:3 -z:3");
  EXPECT_EQ(steps_and_depths({3, 5, 0}), "-y:8 +x:18 -x:8 +y:14 +z:10 -z:10");
  EXPECT_EQ(steps_and_depths({1, 2, 3}), "-y:6 +z:10 +y:8 +x:10 -x:6 -z:8");
  EXPECT_EQ(steps_and_depths({2, 4, 5}), "+x:13 -x:13 +y:15 -y:13 +z:13 -z:13");
  EXPECT_EQ(steps_and_depths({6, 7, 8}), "-y:21 -x:23 +x:23 +y:25 -z:21 +z:21");
  EXPECT_EQ(steps_and_depths({8, 8, 8}), "-x:24 +x:24 -y:24 +y:24 -z:24 +z:24");
  EXPECT_EQ(steps_and_depths({9, 10, 15}), "-x:18 -z:16 +y:16 +z:14 -y:18 +x:14");
}

// If this has to change, so does kTreeRuleVersion.
TEST(Trees, EveryParentIsAsItWasInVersionOne) {
  const ParentTable table = parent_table(kCluster, kOrigin);
  std::string lines;
  uint64_t depths = 0;
  for (NodeId node(1); node.value < table.size(); ++node) {
    for (size_t tree = 0; tree < 6; ++tree) {
      lines += fmt::format("{}\n", table[node.value][tree]);
      depths += depth(table, node, tree);
    }
  }
  EXPECT_EQ(depths, 347808u);
  EXPECT_EQ(to_hex(sha256(as_bytes(lines))),
            "8ccbae3435034b9f5e0af05a5bb090b0b5e7a0a90b03aa114bed94943ce276e4");
}

// If this has to change, so does kTreeRuleVersion.
TEST(Trees, SparesAreRootedAsDocumented) {
  const auto roots_of = [](const char* text, Coordinates source) {
    const Shape shape = *Shape::parse(text);
    std::vector<Coordinates> roots;
    for (const NodeId root : family_roots(shape, shape.node_at(source))) {
      roots.push_back(shape.coordinates(root));
    }
    return roots;
  };
  using Roots = std::vector<Coordinates>;
  EXPECT_EQ(roots_of("16x16x16", {}), (Roots{{}, {4, 8, 12}, {8, 12, 4}, {12, 4, 8}}));
  EXPECT_EQ(roots_of("6x6x6", {5, 0, 1}), (Roots{{5, 0, 1}, {0, 3, 5}, {2, 4, 2}, {3, 1, 4}}));
  EXPECT_EQ(roots_of("2", {}), (Roots{{}, {1}}));
}

TEST(Trees, EveryFamilyOfEverySmallShapePassesTheVerifier) {
  for (uint32_t sides = 1; sides < 6 * 6 * 6; ++sides) {
    const Shape shape =
        *Shape::parse(fmt::format("{}x{}x{}", 1 + sides % 6, 1 + sides / 6 % 6, 1 + sides / 36));
    const NodeId source(shape.nodes() / 2);
    const Result<> sound = verify_families(shape, source, family_roots(shape, source));
    EXPECT_TRUE(sound) << shape.to_string() << ": " << sound.error();
  }
}

TEST(Trees, HaveTheDocumentedHeights) {
  EXPECT_EQ(verified_height("4x4x4"), 7u);
  EXPECT_EQ(verified_height("8x8x8"), 14u);
  EXPECT_EQ(verified_height("16x16x16"), 25u);
  EXPECT_EQ(verified_height("32x32x32"), 49u);
  EXPECT_EQ(verified_height("8x16x32"), 39u);
  EXPECT_EQ(verified_height("16x16"), 23u);
}

TEST(Trees, AreIndependentOnEveryShapeUpToNineCubed) {
  for (int x = 1; x <= 9; ++x) {
    for (int y = 1; y <= 9; ++y) {
      for (int z = 1; z <= 9; ++z) verified_height(fmt::format("{}x{}x{}", x, y, z));
    }
  }
}

TEST(Trees, AreIndependentInOtherDimensions) {
  for (const char* text : {"1", "2", "3", "100", "2x2", "2x7", "13x6", "2x2x2x2", "3x4x2x5",
                           "5x5x5x5", "7x1x6x9", "8x9x7x10"}) {
    verified_height(text);
  }
}

TEST(Trees, AreTheSameFromEveryRoot) {
  const uint32_t height = verified_height("5x6x7");
  for (NodeId root; root.value < 5 * 6 * 7; ++root) {
    EXPECT_EQ(verified_height("5x6x7", root), height);
  }
  EXPECT_EQ(verified_height("16x16x16", NodeId(2749)), 25u);
}

TEST(Routes, AgreeOnBothEndsOfEachLinkAndWithTheParents) {
  for (const char* text : {"2", "3", "2x2x2", "2x1x5", "4x4x4", "7x8x9", "5x5x5x5"}) {
    const Shape shape = *Shape::parse(text);
    const NodeId root(shape.nodes() / 3);
    for (NodeId node; node.value < shape.nodes(); ++node) {
      const Routes here = routes_at(shape, root, node);
      for (Port port; port.value < shape.links(); ++port) {
        const Routes there = routes_at(shape, root, shape.neighbour(node, port));
        ASSERT_EQ(here.out[port.value], there.in[shape.opposite(port).value]) << text;
        if (node == root) {
          ASSERT_EQ(here.out[port.value], Tree(port.value)) << text;
          ASSERT_EQ(here.in[port.value], Tree(port.value)) << text;
        } else {
          ASSERT_EQ(parent_port(shape, root, node, here.in[port.value]), port) << text;
        }
      }
    }
  }
}

}  // namespace
}  // namespace toruscast
