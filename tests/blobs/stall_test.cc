// A stall excuses a node from having a source's values, so it must end with its cause.
#include <gtest/gtest.h>

#include "tests/blobs/torus.h"

namespace toruscast::blobs {
namespace {

constexpr uint32_t kNode = 4;
constexpr uint32_t kValues = 4 * kMaxRepairs;

const BlobId& first_id() {
  static const BlobId kId{Source(0), Value(MiB, 0).ref};
  return kId;
}

// One node has missed all the values, and has then tried each in vain while the others were paused.
struct Stall : testing::Test {
  void SetUp() override {
    torus.kill(kNode);
    for (uint32_t seed = 0; seed < kValues; ++seed)
      ASSERT_EQ(torus.publish(0, Value(MiB, seed)), "");
    pause_others(true);
    torus.start(kNode);
    torus.run(55s);
    ASSERT_EQ(stalled(), kValues);
  }

  void pause_others(bool is_paused) {
    for (Member& member : torus.members)
      member.is_paused = is_paused && member.settings.self != NodeId(kNode);
  }
  size_t stalled() {
    return std::ranges::count(torus[kNode].store->blobs() | std::views::values, true,
                              &Blob::is_stalled);
  }

  Torus torus{"3x3", {}, {.bytes_per_s = MiB}};
};

TEST_F(Stall, EndsWhenTheNodeHearsAQuorumAgain) {
  torus[kNode].host.is_quorum_heard = false;
  torus.run(1s);
  torus[kNode].host.is_quorum_heard = true;
  torus.tick();
  EXPECT_EQ(stalled(), 0);
}

TEST_F(Stall, EndsForAllValuesWhenTheNeighboursHaveOneAndTheOldestComeFirst) {
  pause_others(false);
  torus.run(kPollInterval);
  EXPECT_EQ(stalled(), 0);
  ASSERT_TRUE(torus.run(1500ms, [&] { return torus[kNode].holds(first_id()); }));
  EXPECT_EQ(torus[kNode].store->pending().size(), kValues - 1);
}

TEST_F(Stall, EndsForAllValuesWhenASingleNeighbourHasSuppliedOne) {
  torus[3].is_paused = false;
  ASSERT_TRUE(torus.run(1min, [&] { return torus[kNode].store->pending().size() < kValues; }));
  EXPECT_EQ(stalled(), 0);
}

TEST(SlowLinks, DoNotMakeANodeGiveUpARevokedControllersValueThatItsNeighboursHave) {
  Torus torus("3x3");
  torus.kill(kNode);
  ASSERT_EQ(torus.publish(0, Value(MiB, 0), /*key=*/1), "");
  torus.log_message(first_id(), /*key=*/1, /*is_revoked=*/true);
  torus.start(kNode);
  ASSERT_TRUE(torus.run(1s, [&] { return torus[kNode].disk.used() > 0; }));
  for (const uint32_t neighbour : {1, 3, 5, 7}) torus[neighbour].is_paused = true;
  torus.run(15s);
  for (Member& member : torus.members) member.is_paused = false;
  EXPECT_TRUE(torus.run(5s, [&] { return torus[kNode].holds(first_id()); }));
}

}  // namespace
}  // namespace toruscast::blobs
