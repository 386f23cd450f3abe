#include "daemon/core_wait.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <filesystem>
#include <thread>

namespace toruscast {
namespace {

Duration thread_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return 1s * time.tv_sec + 1ns * time.tv_nsec;
}

// This thread never sleeps, so it waits for at least as long as its rival has their one core.
void wait_behind_a_rival() {
  cpu_set_t one{};
  CPU_SET(::sched_getcpu(), &one);
  ASSERT_EQ(::sched_setaffinity(0, sizeof one, &one), 0);
  std::atomic<bool> has_rival_ended = false;
  const std::jthread rival([&] {
    while (thread_time() < 40ms) continue;
    has_rival_ended = true;
  });
  while (!has_rival_ended) continue;

  const Time asked_at = std::chrono::steady_clock::now();
  const CoreWaits waits = take_core_waits();
  EXPECT_GE(waits.time, 20ms);
  EXPECT_GT(waits.count, 0);
  const Duration since = take_core_waits().time;
  EXPECT_LE(since, std::chrono::steady_clock::now() - asked_at + 1ms);
}

TEST(CoreWait, IsCountedOnceForAThreadThatSharesItsCore) {
  if (!std::filesystem::exists("/proc/thread-self/schedstat"))
    GTEST_SKIP() << "this kernel keeps no account of waits";
  std::thread(wait_behind_a_rival).join();
}

}  // namespace
}  // namespace toruscast
