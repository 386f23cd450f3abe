#include "broadcast/head_tracker.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

struct HorizonTest : testing::Test {
  void say(std::initializer_list<uint8_t> trees, uint64_t floor, uint64_t head,
           uint8_t hearsay = 0) {
    for (uint8_t tree : trees) {
      horizon.hear(Tree{tree}, {Source{}, Index{floor}, Index{head}, hearsay});
    }
  }
  bool caught_up_at(uint64_t next) {
    horizon.update(Index{next}, now);
    horizon.update(Index{next}, now += 2s);
    return horizon.caught_up();
  }

  HeadTracker horizon{Settings{.shape = *Shape::parse("4x4x4"), .fault_budget = 2}};
  Time now;
};

TEST_F(HorizonTest, ANodeIsNotCaughtUpUntilItHasHeardAMajority) {
  say({0, 1, 2}, 1, 0);
  EXPECT_FALSE(caught_up_at(1));
  say({3}, 1, 0);
  EXPECT_TRUE(caught_up_at(1));
}

TEST_F(HorizonTest, TwoLiarsCanNeitherRaiseNorLowerTheHead) {
  say({0, 1, 2, 3}, 1, 50);
  say({4, 5}, 1, 1'000'000);
  EXPECT_TRUE(caught_up_at(51));
  say({4, 5}, 1, 0);
  EXPECT_FALSE(caught_up_at(50));
}

TEST_F(HorizonTest, ItTakesThreeTreesOfOneSpareToShowThatMoreHasBeenLogged) {
  say({0, 1, 2, 3, 4, 5}, 1, 50);
  const HeadClaim more{Index{90}};
  for (Family spare{1}; spare.value < kMaxFamilies; ++spare) {
    horizon.hear(spare, Tree{spare.value}, more);
    horizon.hear(spare, Tree{5}, more);
  }
  EXPECT_TRUE(caught_up_at(51));
  horizon.hear(Family{1}, Tree{0}, more);
  EXPECT_FALSE(caught_up_at(51));
  EXPECT_EQ(horizon.pass_on(Family{1}, Tree{0}, Index{50}), more);
  EXPECT_EQ(horizon.pass_on(Family{1}, Tree{4}, Index{50}).head, Index{50});
  horizon.hear(Family{1}, Tree{0}, HeadClaim{});
  EXPECT_TRUE(caught_up_at(51));
}

TEST_F(HorizonTest, TwoLiarsCannotPutAnEntryOutOfReach) {
  say({0, 1, 2, 3}, 1, 50);
  say({4, 5}, 40, 50);
  EXPECT_EQ(horizon.first_within_reach(), Index{1});
  say({3}, 20, 50);
  EXPECT_EQ(horizon.first_within_reach(), Index{20});
}

TEST_F(HorizonTest, ANodeThatIsFarBehindDoesNotRefreshAnEndOnTheWordOfTreesThatNameMore) {
  say({0, 1, 2, 3}, 1, 50);
  say({4, 5}, 1, 50, /*hearsay=*/7);
  EXPECT_FALSE(caught_up_at(10));
  EXPECT_EQ(horizon.pass_on(Tree{5}, {}, Index{1}).hearsay, 1);
  say({0, 1}, 1, 51);
  EXPECT_FALSE(caught_up_at(10));
  EXPECT_EQ(horizon.pass_on(Tree{5}, {}, Index{1}).hearsay, 7);
}

TEST_F(HorizonTest, APatchedTreeIsHearsayAndHearsayRunsOut) {
  say({0, 1, 2, 3}, 1, 50);
  EXPECT_EQ(horizon.pass_on(Tree{5}, {}, Index{1}).hearsay, 1);
  say({3}, 1, 50, HeadTracker::kUnknown - 1);
  EXPECT_EQ(horizon.pass_on(Tree{5}, {}, Index{1}).hearsay, HeadTracker::kUnknown);
}

}  // namespace
}  // namespace toruscast
