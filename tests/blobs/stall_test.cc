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

// Three rows of a flat torus have missed four orders. No node there has more than one neighbour
// that has them, and those in the middle have none. The first order alone takes over 10 s.
struct ReturningRows : testing::TestWithParam<bool> {
  ReturningRows() {
    for (const uint32_t node : away) torus.kill(node);
    for (uint32_t seed = 0; seed < kMaxRepairs; ++seed) {
      const Value value(seed == 0 ? 16 * MiB : MiB, seed);
      const BlobId& id = ids.emplace_back(BlobId{Source(0), value.ref});
      torus.log_message(id, std::nullopt, /*is_revoked=*/GetParam());
      for (Member& member : torus.members)
        if (member.is_up) (member.disk.files[id] = value.files).is_committed = true;
    }
    for (uint32_t node = 0; node < torus.members.size(); ++node) {
      if (torus[node].is_up) torus.kill(node);
      torus.start(node);
    }
  }

  Torus torus{"3x6", {}, {.bytes_per_s = MiB}};
  const std::vector<uint32_t> away{6, 7, 8, 9, 10, 11, 12, 13, 14};
  std::vector<BlobId> ids;
};

TEST_P(ReturningRows, NeitherStallNorGiveUpAnOrderThatWaitsBehindAnOlderOne) {
  size_t stalls = 0;
  EXPECT_TRUE(torus.run(1min, [&] {
    for (const uint32_t node : away)
      stalls += std::ranges::count(torus[node].store->blobs() | std::views::values, true,
                                   &Blob::is_stalled);
    return std::ranges::all_of(ids, [&](const BlobId& id) { return torus.all_hold(id); });
  }));
  EXPECT_EQ(stalls, 0);
}

INSTANTIATE_TEST_SUITE_P(Revoked, ReturningRows, testing::Bool());

TEST(Refusal, EndsForAllValuesOnceTheDiskHasRoomForThem) {
  Torus torus("3x3", {}, {.bytes_per_s = MiB});
  torus[kNode].disk.capacity = 0;
  for (uint32_t seed = 0; seed < kValues; ++seed) ASSERT_EQ(torus.publish(0, Value(MiB, seed)), "");
  const auto refused = [&] {
    return std::ranges::count_if(torus[kNode].store->blobs() | std::views::values,
                                 [](const Blob& blob) { return !blob.refusal.empty(); });
  };
  torus.run(5s);
  ASSERT_EQ(refused(), kValues);
  torus[kNode].disk.capacity = 1024 * MiB;
  torus.run(3s);
  EXPECT_EQ(refused(), 0);
  EXPECT_TRUE(torus.run(1min, [&] { return torus[kNode].store->pending().empty(); }));
}

}  // namespace
}  // namespace toruscast::blobs
