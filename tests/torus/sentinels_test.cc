#include "torus/sentinels.h"

#include <gmock/gmock.h>

#include <set>

#include "wire/hash.h"

namespace toruscast {
namespace {

// A side past 24 alone keeps all sentinels apart, so larger shapes hold nothing new.
std::vector<Shape> shapes_with_sides(uint32_t least, uint32_t most, size_t axes) {
  std::vector<std::string> texts{""};
  for (size_t axis = 0; axis < axes; ++axis) {
    std::vector<std::string> longer;
    for (const std::string& text : texts) {
      for (uint32_t side = least; side <= most; ++side) {
        longer.push_back(fmt::format("{}{}{}", text, axis ? "x" : "", side));
      }
    }
    texts = longer;
  }
  std::vector<Shape> shapes;
  for (const std::string& text : texts) shapes.push_back(*Shape::parse(text));
  return shapes;
}

// The most sentinels in any box of this size, which may wrap around.
size_t most_in_a_box(const Shape& shape, Coordinates size) {
  const std::vector<NodeId> sentinels = sentinels_of(shape);
  size_t most = 0;
  for (NodeId corner; corner.value < shape.nodes(); ++corner) {
    const Coordinates from = shape.coordinates(corner);
    const size_t inside = std::ranges::count_if(sentinels, [&](NodeId node) {
      const Coordinates at = shape.coordinates(node);
      for (size_t axis = 0; axis < shape.axes(); ++axis) {
        if ((at[axis] + shape.side(axis) - from[axis]) % shape.side(axis) >= size[axis])
          return false;
      }
      return true;
    });
    most = std::max(most, inside);
  }
  return most;
}

size_t may_be_off(const Shape& shape) {
  return sentinels_of(shape).size() - sentinel_quorum(shape);
}

TEST(Sentinels, EveryShapeHasAQuorumThatIsSafeAndSurvivesItsFaultBudget) {
  for (const Shape& shape : shapes_with_sides(1, 24, 4)) {
    const std::vector<NodeId> sentinels = sentinels_of(shape);
    const size_t count = sentinels.size();
    const size_t quorum = sentinel_quorum(shape);
    ASSERT_TRUE(std::ranges::is_sorted(sentinels)) << shape.to_string();
    ASSERT_EQ(std::ranges::adjacent_find(sentinels), sentinels.end()) << shape.to_string();
    ASSERT_LT(sentinels.back().value, shape.nodes()) << shape.to_string();
    ASSERT_LE(count, kMaxSentinels) << shape.to_string();
    ASSERT_GT(2 * quorum, count + shape.max_fault_budget()) << shape.to_string();
    ASSERT_GE(count, quorum + shape.max_fault_budget()) << shape.to_string();
  }
}

TEST(Sentinels, AQuorumIsLeftWithoutAPlaneAndOneMoreNode) {
  for (const Shape& shape : shapes_with_sides(3, 24, 3)) {
    const std::vector<NodeId> sentinels = sentinels_of(shape);
    ASSERT_EQ(2 * sentinel_quorum(shape) - sentinels.size(), 6) << shape.to_string();
    std::multiset<std::pair<size_t, uint32_t>> planes;
    for (const NodeId node : sentinels) {
      for (size_t axis = 0; axis < 3; ++axis) planes.insert({axis, shape.coordinates(node)[axis]});
    }
    for (const auto& plane : planes) {
      ASSERT_LE(planes.count(plane) + 1, sentinels.size() - sentinel_quorum(shape))
          << shape.to_string();
    }
  }
}

TEST(Sentinels, AQuorumIsLeftWithoutANodeAndItsNeighbours) {
  for (const Shape& shape : shapes_with_sides(3, 8, 3)) {
    const std::vector<NodeId> sentinels = sentinels_of(shape);
    for (NodeId centre; centre.value < shape.nodes(); ++centre) {
      const size_t off = std::ranges::count_if(sentinels, [&](NodeId node) {
        return node == centre || shape.port_to(centre, node).has_value();
      });
      ASSERT_LE(off, sentinels.size() - sentinel_quorum(shape)) << shape.to_string();
    }
  }
}

TEST(Sentinels, AQuorumIsLeftWithoutARackOfHalfEachSide) {
  for (const Shape& shape : shapes_with_sides(3, 10, 3)) {
    const auto half = [&](size_t axis) { return std::max(2u, shape.side(axis) / 2); };
    ASSERT_LE(most_in_a_box(shape, {half(0), half(1), half(2)}), may_be_off(shape))
        << shape.to_string();
  }
}

TEST(Sentinels, TheFullSizeHasOneInEachPlaneAndFewInARack) {
  const Shape shape = *Shape::parse("16x16x16");
  EXPECT_EQ(sentinel_quorum(shape), 11);
  EXPECT_EQ(most_in_a_box(shape, {1, 16, 16}), 1);
  EXPECT_EQ(most_in_a_box(shape, {16, 1, 16}), 1);
  EXPECT_EQ(most_in_a_box(shape, {16, 16, 1}), 1);
  EXPECT_LE(most_in_a_box(shape, {4, 4, 4}), 2);
  EXPECT_LE(most_in_a_box(shape, {8, 8, 8}), may_be_off(shape));
}

// If this has to change, so does kTreeRuleVersion.
TEST(Sentinels, AreWhereTheyWereInVersionOne) {
  std::string lines;
  for (const Shape& shape : shapes_with_sides(1, 16, 3)) {
    lines += fmt::format("{} {}\n", fmt::join(sentinels_of(shape), ","), sentinel_quorum(shape));
  }
  EXPECT_EQ(to_hex(sha256(as_bytes(lines))),
            "5076328a94a897ca0aa82b5007a369e340490cd498390666b45b8f060241184c");
}

}  // namespace
}  // namespace toruscast
