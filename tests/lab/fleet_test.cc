#include <gtest/gtest.h>

#include "lab/fleet/blocks.h"
#include "lab/fleet/clock_follower.h"

namespace toruscast::lab {
namespace {

size_t links_leaving(const Shape& shape, const std::vector<NodeId>& block) {
  size_t links = 0;
  for (NodeId node : block) {
    for (Port port; port.value < shape.links(); ++port) {
      links += !std::ranges::binary_search(block, shape.neighbour(node, port));
    }
  }
  return links;
}

TEST(Blocks, AreAsCompactAsCubes) {
  const Shape shape = *Shape::parse("16x16x16");
  const auto blocks = cut_into_blocks(shape, 64);
  for (const std::vector<NodeId>& block : *blocks) {
    EXPECT_EQ(block.size(), 64);
    EXPECT_EQ(links_leaving(shape, block), 96);
  }
}

TEST(Blocks, MayBeUnevenButNeverEmpty) {
  const auto blocks = cut_into_blocks(*Shape::parse("5x3x3"), 4);
  size_t nodes = 0;
  for (const std::vector<NodeId>& block : *blocks) {
    EXPECT_FALSE(block.empty());
    nodes += block.size();
  }
  EXPECT_EQ(nodes, 45);
  EXPECT_FALSE(cut_into_blocks(*Shape::parse("3x3x3"), 5));
}

// Another machine's clock, which is asked twenty times a second.
struct Exchange {
  void run(Duration length, Duration there, Duration back) {
    for (const Time end = now + length; now < end; now += 50ms) {
      follower.observe(now, std::chrono::floor<RunTime>(now + there - zero), now + there + back);
    }
  }
  Duration error() const { return std::chrono::abs(*follower.zero() - zero); }

  Time now = Time() + 1h;
  Time zero = now + 37ms;
  ClockFollower follower;
};

TEST(ClockFollower, IsWrongByNoMoreThanItSays) {
  Exchange exchange;
  exchange.run(1s, 900us, 100us);
  EXPECT_EQ(exchange.error(), 400us);
  EXPECT_EQ(exchange.follower.worst_error(), 500us);
}

TEST(ClockFollower, IsNotMisledByAQueueInOneDirection) {
  Exchange exchange;
  exchange.run(1s, 500us, 500us);
  exchange.run(10s, 30ms, 500us);
  EXPECT_EQ(exchange.error(), 0us);
}

TEST(ClockFollower, FollowsAClockThatMovesAndOwnsUpToIt) {
  Exchange exchange;
  exchange.run(1s, 500us, 500us);
  exchange.zero += 20ms;
  exchange.run(5s, 500us, 500us);
  EXPECT_EQ(exchange.error(), 0us);
  EXPECT_GE(exchange.follower.worst_error(), 20ms);
}

}  // namespace
}  // namespace toruscast::lab
