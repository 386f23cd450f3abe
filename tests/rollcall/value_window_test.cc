#include "rollcall/value_window.h"

#include <gtest/gtest.h>

#include "base/limits.h"

namespace toruscast::rollcall {
namespace {

constexpr size_t kNodes = 10;
constexpr size_t kFew = 2;
constexpr uint64_t kValueBytes = 10 * MiB;

class Values : public testing::Test {
 protected:
  Values() { window_.set_share({3 * kValueBytes, 100}); }

  // Offers a value every 100 ms for 100 s, and returns how many went. The first `stuck` nodes say
  // that they have none.
  uint64_t send(size_t stuck, size_t entry_bytes = 0) {
    const Seq before = sent_;
    for (int tick = 0; tick < 1000; ++tick) {
      window_.note_entries(entry_bytes);
      most_taken_ = std::max(most_taken_, window_.pay(100ms).own);
      if (window_.may_send(kFew)) window_.note_value(++sent_, kValueBytes);
      for (NodeId node; node.value < kNodes; ++node)
        window_.note_position(node, node.value < stuck ? Seq() : sent_, /*is_back=*/false);
    }
    return sent_ - before;
  }

  ValueWindow window_{kNodes, {.guaranteed_bytes_per_s = MiB / 4.0, .site_bytes_per_s = MiB}};
  Seq sent_;
  Duration most_taken_{};
};

TEST_F(Values, GoAtAnyRateWhileAllNodesKeepUp) { EXPECT_EQ(send(0), 1000); }

TEST_F(Values, AFewNodesHoldThemToTheDeclaredRateAndLeaveHalfOfItToEntries) {
  send(kFew);
  EXPECT_EQ(send(kFew), 10);
  EXPECT_EQ(window_.laggards(), (std::vector{NodeId(0), NodeId(1)}));
  EXPECT_EQ(send(kFew, /*entry_bytes=*/MiB), 5);
  EXPECT_EQ(most_taken_, 50ms);
}

TEST_F(Values, ThatTheLogsMayOvertakeGetTheWholeDeclaredRateUntilTheyArePaidFor) {
  window_.note_offset(0, MiB);
  window_.note_other_value(kValueBytes);
  window_.note_offset(0, MiB);
  window_.note_offset(MiB, MiB);
  EXPECT_EQ(window_.pay(1s).all, 500ms);
  for (int second = 1; second < 10; ++second) {
    window_.note_offset(MiB + 1, MiB);
    EXPECT_EQ(window_.pay(1s).all, 1s);
  }
  window_.note_offset(MiB + 1, MiB);
  EXPECT_EQ(window_.pay(1s).all, 0s);
}

TEST_F(Values, MoreNodesHoldThemToTheGuaranteedRate) {
  send(kFew + 1);
  EXPECT_EQ(send(kFew + 1) + send(kFew + 1), 5);
}

TEST_F(Values, ThatAreUnderWayCountBeyondTheHeadroom) {
  window_.set_share({kValueBytes, 100, /*headroom_bytes=*/kValueBytes});
  window_.set_under_way(2 * kValueBytes);
  EXPECT_TRUE(window_.may_send(kFew));
  window_.set_under_way(2 * kValueBytes + 1);
  EXPECT_FALSE(window_.may_send(kFew));
}

TEST_F(Values, NodesThatAreBackFromAnOutageMayGoOnLackingWhatTheyMissed) {
  send(kFew + 1);
  for (NodeId node; node.value <= kFew; ++node)
    window_.note_position(node, Seq(), /*is_back=*/true);
  EXPECT_TRUE(window_.may_send(kFew));
}

}  // namespace
}  // namespace toruscast::rollcall
