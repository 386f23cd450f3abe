#include "daemon/standby.h"

#include <gtest/gtest.h>

#include <future>

namespace toruscast {
namespace {

// Each call hangs until the loop has gone on without it, so the threads swap places each time.
TEST(Standby, TakesTheLoopOverFromEachCallThatHangs) {
  Standby standby;
  std::array<std::promise<void>, 3> taken_over;
  std::vector<std::thread::id> leaders;
  standby.run([&] {
    const size_t round = leaders.size();
    leaders.push_back(std::this_thread::get_id());
    if (round > 0) taken_over[round - 1].set_value();
    if (round == taken_over.size()) return true;
    EXPECT_FALSE(standby.attempt([&] { taken_over[round].get_future().wait(); }));
    return false;
  });
  ASSERT_EQ(leaders.size(), 4u);
  EXPECT_NE(leaders[0], leaders[1]);
  EXPECT_EQ(leaders[0], leaders[2]);
  EXPECT_EQ(leaders[1], leaders[3]);
}

TEST(Standby, WakesAfterAQuietSpell) {
  Standby standby;
  std::promise<void> taken_over;
  std::atomic<bool> is_hanging = false;
  standby.run([&] {
    if (is_hanging) return taken_over.set_value(), true;
    if (!standby.attempt([] {})) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(30));
    is_hanging = true;
    EXPECT_FALSE(standby.attempt([&] { taken_over.get_future().wait(); }));
    return false;
  });
}

// A call that returns at once races with the other thread for the loop that it has given up.
TEST(Standby, GivesTheLoopUpForACallThatIsKnownToBlock) {
  Standby standby;
  std::atomic<int> inside = 0;
  int calls = 0;
  standby.run([&] {
    EXPECT_EQ(++inside, 1);
    const auto length = std::chrono::microseconds(++calls % 2 * 200);
    --inside;
    if (calls == 1000) return true;
    EXPECT_FALSE(standby.attempt([=] { std::this_thread::sleep_for(length); }, true));
    return false;
  });
  EXPECT_EQ(calls, 1000);
}

// The calls take about as long as the follower waits, so that the two often race.
TEST(Standby, NeverLetsBothThreadsRunTheLoop) {
  Standby standby;
  std::atomic<int> inside = 0;
  int calls = 0;
  standby.run([&] {
    while (true) {
      EXPECT_EQ(++inside, 1);
      const auto length = std::chrono::microseconds(++calls * 997 % 12'000);
      std::this_thread::sleep_for(std::chrono::microseconds(500));
      --inside;
      if (calls == 100) return true;
      if (!standby.attempt([=] { std::this_thread::sleep_for(length); })) return false;
    }
  });
  EXPECT_EQ(calls, 100);
}

}  // namespace
}  // namespace toruscast
