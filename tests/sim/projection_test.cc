#include "lab/sim/projection.h"

#include <gtest/gtest.h>

namespace toruscast::lab {
namespace {

std::vector<Duration> times_on(std::string_view shape, Duration pace, Duration hop) {
  return project({*Shape::parse(shape), pace, hop, 10us, 10}).value();
}

TEST(Projection, FollowsTheDistanceToTheFarthestNode) {
  for (Duration time : times_on("6x6x6", 0us, 3ms)) {
    EXPECT_GE(time, 9 * 2ms);
    EXPECT_LE(time, 12 * 4ms);
  }
}

TEST(Projection, ChargesEachHopUpToOnePace) {
  for (Duration time : times_on("6x6x6", 10ms, 3us)) {
    EXPECT_GE(time, 2 * 10ms);
    EXPECT_LE(time, 15 * 10ms);
  }
}

}  // namespace
}  // namespace toruscast::lab
