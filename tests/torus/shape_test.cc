#include "torus/shape.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

TEST(Shape, ReadsWhatItPrints) {
  for (const char* text : {"1", "7", "4x1", "16x16x16", "2x3x4x5"}) {
    EXPECT_EQ(Shape::parse(text)->to_string(), text);
  }
}

TEST(Shape, RefusesWhatIsNotOne) {
  for (const char* text : {"", "x", "4x", "x4", "4xx4", "0x4", "-4", "4 x4", "4X4", "2x2x2x2x2",
                           "4097", "4096x4096", "4096x4096x4096x4096", "99999999999"}) {
    EXPECT_FALSE(Shape::parse(text)) << text;
  }
}

TEST(Shape, NumbersNodesWithXFastest) {
  const Shape shape = *Shape::parse("4x5x6");
  EXPECT_EQ(shape.node_at({1, 2, 3}), NodeId(1 + 4 * (2 + 5 * 3)));
  EXPECT_EQ(shape.coordinates(NodeId(69)), (Coordinates{1, 2, 3, 0}));
  EXPECT_EQ(shape.neighbour(NodeId(0), Port(3)), shape.node_at({0, 4, 0}));
}

TEST(Shape, TheDiameterIsHalfWayRoundEachAxis) {
  EXPECT_EQ(Shape::parse("1")->diameter(), 0u);
  EXPECT_EQ(Shape::parse("2x1x3")->diameter(), 2u);
  EXPECT_EQ(Shape::parse("2x3x4x5")->diameter(), 6u);
  EXPECT_EQ(Shape::parse("16x16x16")->diameter(), 24u);
}

TEST(Shape, ShortSidesHaveFewerPorts) {
  const Shape shape = *Shape::parse("2x1x3");
  ASSERT_EQ(shape.links(), 3u);
  EXPECT_EQ(shape.port_name(Port(0)), "+x");
  EXPECT_EQ(shape.port_name(Port(1)), "+z");
  EXPECT_EQ(shape.port_name(Port(2)), "-z");
  EXPECT_EQ(shape.opposite(Port(0)), Port(0));
  EXPECT_EQ(shape.opposite(Port(1)), Port(2));
}

}  // namespace
}  // namespace toruscast
