#include "results/cursor_versions.h"

#include <gtest/gtest.h>

namespace toruscast::results {
namespace {

struct CursorVersionsTest : testing::Test, Links {
  void send(Port, const Frame&) override {}
  bool has_room(Port) const override { return true; }

  bool remembers(uint8_t port, uint64_t version) {
    return versions.receive(Port(port), {.receivers = {{name, version}}});
  }

  Settings settings{.shape = *Shape::parse("3x3x3"), .fault_budget = 2};
  CursorVersions versions{settings, *this};
  Digest name{1};
};

TEST_F(CursorVersionsTest, TwoLiarsCannotMakeACursorSeemOld) {
  remembers(0, UINT64_MAX);
  remembers(1, UINT64_MAX);
  EXPECT_EQ(versions.report(name, 5), 5U);
}

TEST_F(CursorVersionsTest, ThreeNeighboursAreBelieved) {
  for (uint8_t port = 0; port < 6; ++port) remembers(port, port < 3 ? 1 : 9);
  EXPECT_EQ(versions.report(name, 5), 9U);
}

TEST_F(CursorVersionsTest, ALiarAndADeadNeighbourCauseNoDoubt) {
  remembers(0, UINT64_MAX);
  versions.report(name, 5);
  for (uint8_t port = 1; port < 5; ++port) {
    EXPECT_TRUE(versions.is_in_doubt(name));
    remembers(port, 5);
  }
  EXPECT_FALSE(versions.is_in_doubt(name));
}

TEST_F(CursorVersionsTest, TheCursorThatChangedLongestAgoMakesRoom) {
  versions.report(name, 5);
  for (int i = 0; i < 256; ++i) versions.report(Digest{2, static_cast<uint8_t>(i)}, 7);
  EXPECT_EQ(versions.report(Digest{2, 0}, 0), 7U);
  EXPECT_EQ(versions.report(name, 0), 0U);
}

TEST_F(CursorVersionsTest, ALongerListCountsAgainstItsLink) {
  CursorReport frame;
  frame.senders.resize(257);
  EXPECT_FALSE(versions.receive(Port(0), frame));
}

}  // namespace
}  // namespace toruscast::results
