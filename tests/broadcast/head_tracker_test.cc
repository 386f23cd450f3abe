#include "broadcast/head_tracker.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

struct HeadTrackerTest : testing::Test {
  void say(std::initializer_list<uint8_t> trees, uint64_t floor, uint64_t head,
           bool is_second_hand = false) {
    for (uint8_t tree : trees) {
      heads.hear(Tree{tree}, {Source{}, Index{floor}, Index{head}, is_second_hand});
    }
  }

  HeadTracker heads{Settings{.shape = *Shape::parse("4x4x4"), .fault_budget = 2}};
};

TEST_F(HeadTrackerTest, TwoLiarsCanNeitherRaiseNorLowerTheHead) {
  say({0, 1, 2, 3}, 1, 50);
  say({4, 5}, 1, 1'000'000);
  EXPECT_EQ(heads.head(), Index{50});
  say({4, 5}, 1, 0);
  EXPECT_EQ(heads.head(), Index{50});
}

TEST_F(HeadTrackerTest, TwoLiarsCannotPutAnEntryOutOfReach) {
  say({0, 1, 2, 3}, 1, 50);
  say({4, 5}, 40, 50);
  EXPECT_EQ(heads.first_within_reach(), Index{1});
  say({3}, 20, 50);
  EXPECT_EQ(heads.first_within_reach(), Index{20});
}

TEST_F(HeadTrackerTest, ATreeThatGoesQuietNoLongerCountsAndPassesNothingOn) {
  say({0, 1, 2}, 20, 50);
  heads.forget(Tree{0});
  EXPECT_EQ(heads.head(), Index{0});
  EXPECT_EQ(heads.first_within_reach(), Index{0});
  const RangeAdvert own{.floor = Index{1}, .head = Index{7}};
  EXPECT_EQ(heads.pass_on(Tree{0}, own, Index{8}).head, Index{7});
  EXPECT_EQ(heads.pass_on(Tree{1}, own, Index{8}).head, Index{50});
}

TEST_F(HeadTrackerTest, ASecondHandHeadStaysSoAndConfirmsNothing) {
  say({1}, 1, 50);
  say({2}, 1, 50, /*is_second_hand=*/true);
  EXPECT_EQ(heads.head_without(Tree{0}, 2), Index{0});
  EXPECT_TRUE(heads.pass_on(Tree{2}, {}, Index{1}).is_second_hand);
  say({3}, 1, 40);
  EXPECT_EQ(heads.head_without(Tree{0}, 2), Index{40});
}

}  // namespace
}  // namespace toruscast
