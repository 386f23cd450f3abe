#include "broadcast/arrival_times.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

TEST(ArrivalTimes, ItDatesTheEntriesOfABurstAndThoseOfTheQuietTimeAfterIt) {
  const Time start{1h};
  ArrivalTimes arrivals;
  std::vector<Time> truth{start};
  for (Time now = start; now < start + 48s; now += 10ms) {
    if (now < start + 8s || (now - start) % 1s == 0s) truth.push_back(now);
    arrivals.track(Index(1), Index(truth.size() - 1), now);
  }
  for (Index index(1); index.value < truth.size(); ++index)
    EXPECT_LE(std::chrono::abs(arrivals.of(index) - truth[index.value]), 48s / 16) << index.value;
}

TEST(ArrivalTimes, AHeadThatFallsIsDatedAnew) {
  ArrivalTimes arrivals;
  arrivals.track(Index(1), Index(100), Time(1s));
  arrivals.track(Index(1), Index(5), Time(2s));
  arrivals.track(Index(1), Index(6), Time(3s));
  EXPECT_EQ(arrivals.of(Index(6)), Time(3s));
}

}  // namespace
}  // namespace toruscast
