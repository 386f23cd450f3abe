#include "lab/appliers/apply_storm.h"

#include <gtest/gtest.h>

#include "lab/appliers/trial_storm.h"

namespace toruscast::lab {
namespace {

// Its thread, its sockets and its folder are real, and none of them may show in a run.
TEST(ApplyStorm, ReplaysExactly) {
  const Outcome first = run_apply_storm(1);
  const Outcome again = run_apply_storm(1);
  EXPECT_EQ(first.violation, "");
  EXPECT_GT(first.orders_run, 0);
  EXPECT_EQ(again.orders_run, first.orders_run);
  EXPECT_EQ(again.fingerprint, first.fingerprint);
}

TEST(TrialStorm, ReplaysExactly) {
  const Outcome first = run_trial_storm(2);
  EXPECT_EQ(first.violation, "");
  EXPECT_GT(first.orders_run, 0);
  EXPECT_EQ(run_trial_storm(2).fingerprint, first.fingerprint);
}

}  // namespace
}  // namespace toruscast::lab
