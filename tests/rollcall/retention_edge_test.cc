#include "pressure_rig.h"

namespace toruscast::rollcall::retention_edge_test {
namespace {

constexpr uint64_t kDeclared = 250'000;
constexpr size_t kSlow = 10;

// One node takes four times the declared rate, and the publisher offers three times what that
// takes.
class SlowUnderSurplus : public PressureRig {
 protected:
  SlowUnderSurplus() : PressureRig(kDeclared) {}
  void SetUp() override {
    start_with_window(5 * MiB);
    retain_bytes_ = 16 * MiB;
    offered_bytes_per_s_ = 12 * kDeclared;
  }
};

TEST_F(SlowUnderSurplus, ANodeThatHasSkippedIsWaitedForUntilItIsClearOfTheEdge) {
  run_for(1s);
  set(kSlow, 1, 0, /*is_silent=*/true);
  run_for(30s);
  ASSERT_GT(lag_bytes(kSlow), 2 * retain_bytes_);
  // Its neighbours keep a little more than the controller does.
  nodes_[kSlow].decided = double(admitted_) - 1.1 * retain_bytes_ / kMessageBytes;
  set(kSlow, 1, 4 * kDeclared);
  EXPECT_GT(run_for(30s), 2 * kDeclared);
  EXPECT_LT(worst_lag_s_[kSlow] * 4 * kDeclared, 1.2 * retain_bytes_);
  EXPECT_LT(lag_bytes(kSlow), 0.7 * retain_bytes_);
}

}  // namespace
}  // namespace toruscast::rollcall::retention_edge_test
