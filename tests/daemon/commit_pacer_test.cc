#include "daemon/commit_pacer.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

constexpr Time kNow(1h);

// Of a disk whose first commit took `least`, and all later ones `usual`.
CommitPacer pacer_after(Duration least, Duration usual, int commits = 200) {
  CommitPacer pacer;
  pacer.note_duration(least);
  for (int i = 0; i < commits; ++i) pacer.note_duration(usual);
  return pacer;
}

Duration wait_after(int commits_at_once, CommitPacer pacer) {
  for (int i = 0; i < commits_at_once; ++i) pacer.note_begin(kNow);
  return pacer.next() - kNow;
}

TEST(CommitPacer, SpacesCommitsThatQueue) {
  EXPECT_NEAR(wait_after(2, pacer_after(200us, 500us)) / 1us, 1200, 100);
}

TEST(CommitPacer, LeavesASlowDiskAndALogInMemoryAlone) {
  EXPECT_EQ(wait_after(2, pacer_after(1ms, 1ms)), 0ms);
  EXPECT_EQ(wait_after(2, pacer_after(10us, 90us)), 0ms);
}

TEST(CommitPacer, LetsALoneEntryBeStagedAndLoggedWithoutAWait) {
  EXPECT_EQ(wait_after(1, pacer_after(200us, 500us)), 0ms);
}

TEST(CommitPacer, NeitherAHungDiskNorManyUrgentCommitsCauseALongWait) {
  EXPECT_EQ(wait_after(1000, pacer_after(200us, 10s)), 3ms);
}

TEST(CommitPacer, GetsUsedToADiskThatHasBecomeSlower) {
  EXPECT_LT(wait_after(2, pacer_after(200us, 1ms, 30'000)), 100us);
}

}  // namespace
}  // namespace toruscast
