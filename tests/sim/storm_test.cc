#include <gtest/gtest.h>

#include "lab/sim/campaigns.h"

namespace toruscast::lab {
namespace {

// Few enough for a sanitizer build. `toruscast-lab sim` runs the rest.
TEST(Storm, KeepsThePromisesAndReplaysExactly) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    const Outcome first = run_storm(seed);
    const Outcome again = run_storm(seed);
    EXPECT_EQ(first.violation, "") << "seed " << seed;
    EXPECT_GT(first.acknowledged, 0u) << "seed " << seed;
    EXPECT_EQ(first.frames, again.frames) << "seed " << seed;
    EXPECT_EQ(first.fingerprint, again.fingerprint) << "seed " << seed;
  }
}

}  // namespace
}  // namespace toruscast::lab
