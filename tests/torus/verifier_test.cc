// Families of trees that look right and are not, on 16x16x16.
#include "torus/verifier.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <functional>

#include "torus/trees.h"

namespace toruscast {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

const Shape kShape = *Shape::parse("16x16x16");
constexpr NodeId kRoot;

using Rule = std::function<Direction(Coordinates at, Direction tree)>;

ParentTable table_of(const Rule& rule) {
  ParentTable table(kShape.nodes());
  for (NodeId node(1); node.value < table.size(); ++node) {
    for (Port tree; tree.value < 6; ++tree) {
      const Direction step = rule(kShape.coordinates(node), kShape.direction(tree));
      table[node.value].push_back(kShape.neighbour(node, kShape.port(step)));
    }
  }
  return table;
}

std::string flaw(const ParentTable& table) {
  const Result<uint32_t> height = verify_trees(kShape, kRoot, table);
  return height ? fmt::format("none, at height {}", *height) : height.error();
}

Direction out(Coordinates at, uint8_t axis) { return {axis, int8_t(at[axis] <= 8 ? +1 : -1)}; }
Direction in(Coordinates at, uint8_t axis) { return {axis, int8_t(at[axis] <= 8 ? -1 : +1)}; }

// The woven rule written out again, with the knobs that break it.
Rule woven(int weave_from_axes = 3, uint32_t last_lane = 6) {
  return [=](Coordinates at, Direction tree) {
    const uint8_t axis = tree.axis;
    if (at[axis] == 0) return tree;
    uint8_t next = (axis + 1) % 3, previous = (axis + 2) % 3;
    while (at[next] == 0) next = (next + 1) % 3;
    while (at[previous] == 0) previous = (previous + 2) % 3;
    const auto hops = [&](uint8_t a) { return std::min(at[a], 16 - at[a]); };
    const auto lane = [&](uint8_t a) {
      return hops(a) == 1 || hops(a) == 3 || hops(a) == last_lane;
    };
    const bool own_side = out(at, axis) == tree;
    if (4 - std::ranges::count(at, 0) < weave_from_axes) {
      return own_side ? in(at, next) : out(at, axis);
    }
    if (own_side != (hops(axis) > 6)) return lane(axis) ? in(at, next) : out(at, axis);
    return lane(previous) ? out(at, previous) : in(at, axis);
  };
}

Rule plain() { return woven(4); }

// The woven rule as a node sees it whose x and y cables are swapped.
Direction swapped(Coordinates at, Direction tree) {
  const auto swap = [](Direction d) {
    return Direction{uint8_t(d.axis < 2 ? 1 - d.axis : 2), d.sign};
  };
  return swap(woven()({at[1], at[0], at[2]}, swap(tree)));
}

// And one whose +x and -x cables are.
Direction flipped(Coordinates at, Direction tree) {
  const auto flip = [](Direction d) {
    return Direction{d.axis, int8_t(d.axis == 0 ? -d.sign : d.sign)};
  };
  return flip(woven()({(16 - at[0]) % 16, at[1], at[2]}, flip(tree)));
}

Rule mix(std::function<bool(Coordinates, Direction)> uses_other, Rule other) {
  return [=](Coordinates at, Direction tree) {
    return uses_other(at, tree) ? other(at, tree) : woven()(at, tree);
  };
}

TEST(Verifier, AcceptsSoundRules) {
  EXPECT_EQ(table_of(woven()), parent_table(kShape, kRoot));
  EXPECT_EQ(flaw(table_of(plain())), "none, at height 31");
  EXPECT_EQ(flaw(table_of(swapped)), "none, at height 25");
  EXPECT_EQ(flaw(table_of(flipped)), "none, at height 25");
}

TEST(Verifier, RejectsTheSixDimensionOrders) {
  const Rule shortest_paths = [](Coordinates at, Direction tree) {
    uint8_t axis = tree.axis;
    while (at[axis] == 0) axis = (axis + 3 + tree.sign) % 3;
    return in(at, axis);
  };
  EXPECT_THAT(flaw(table_of(shortest_paths)), HasSubstr("share"));
}

TEST(Verifier, RejectsTreesThatShareNoLinkButShareANode) {
  EXPECT_THAT(flaw(table_of(woven(2))), HasSubstr("share node"));
}

TEST(Verifier, RejectsCycles) { EXPECT_THAT(flaw(table_of(woven(3, 5))), HasSubstr("cycle")); }

TEST(Verifier, RejectsAMixOfSoundRules) {
  const auto x_trees = [](Coordinates, Direction tree) { return tree.axis == 0; };
  const auto plus_x_tree = [](Coordinates, Direction tree) { return tree == Direction{0, +1}; };
  const auto upper_half = [](Coordinates at, Direction) { return at[2] >= 8; };
  EXPECT_THAT(flaw(table_of(mix(x_trees, plain()))), HasSubstr("share"));
  EXPECT_THAT(flaw(table_of(mix(x_trees, swapped))), HasSubstr("share"));
  EXPECT_THAT(flaw(table_of(mix(plus_x_tree, flipped))), HasSubstr("share"));
  EXPECT_THAT(flaw(table_of(mix(upper_half, swapped))), ContainsRegex("share node|cycle"));
}

TEST(Verifier, RejectsATableThatIsNotOfThisTorus) {
  const auto changed = [](auto change) {
    ParentTable table = parent_table(kShape, kRoot);
    change(table);
    return flaw(table);
  };
  EXPECT_THAT(changed([](ParentTable& t) { t.pop_back(); }), HasSubstr("4095 nodes"));
  EXPECT_THAT(changed([](ParentTable& t) { t[7].pop_back(); }), HasSubstr("5 parents"));
  EXPECT_THAT(changed([](ParentTable& t) { t[0] = t[1]; }), HasSubstr("has parents"));
  EXPECT_THAT(changed([](ParentTable& t) { t[7][0] = NodeId(9); }), HasSubstr("no cable"));
  EXPECT_THAT(changed([](ParentTable& t) { t[7][0] = NodeId(~0u); }), HasSubstr("no cable"));
  EXPECT_THAT(changed([](ParentTable& t) { t[1][1] = kRoot; }), HasSubstr("share the cable"));
}

TEST(Verifier, RejectsSparesWithABadRootOrAFlawInAnyFamily) {
  const std::vector<NodeId> roots = family_roots(kShape, kRoot);
  const auto verdict = [](const Result<>& sound) { return sound ? "sound" : sound.error(); };
  const auto with_roots = [&](const std::vector<NodeId>& others) {
    return verdict(verify_families(kShape, kRoot, others));
  };
  EXPECT_EQ(with_roots(roots), "sound");
  EXPECT_THAT(with_roots({roots[1], kRoot}), HasSubstr("not rooted at the source"));
  EXPECT_THAT(with_roots({kRoot, roots[1], kRoot}), HasSubstr("families 0 and 2"));
  EXPECT_THAT(with_roots({kRoot, roots[1], roots[1]}), HasSubstr("families 1 and 2"));
  EXPECT_THAT(with_roots({kRoot, NodeId(4096)}), HasSubstr("not in the torus"));

  for (size_t family = 0; family < roots.size(); ++family) {
    const auto with_two_parents_swapped = [&](const Shape& shape, NodeId root) {
      ParentTable table = parent_table(shape, root);
      if (root == roots[family]) std::swap(table[1000][0], table[1000][2]);
      return table;
    };
    EXPECT_THAT(verdict(verify_families(kShape, kRoot, roots, with_two_parents_swapped)),
                HasSubstr(fmt::format("in family {}, ", family)));
  }
}

}  // namespace
}  // namespace toruscast
