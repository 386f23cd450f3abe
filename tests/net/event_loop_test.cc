#include "net/event_loop.h"

#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "base/fd.h"

namespace toruscast {
namespace {

TEST(EventLoop, SleepsUntilItsDeadlineAndNotAtAllForOneThatIsPast) {
  EventLoop loop;
  const Time deadline = std::chrono::steady_clock::now() + 2500us;
  loop.poll(deadline);
  EXPECT_GE(std::chrono::steady_clock::now(), deadline);
  loop.poll(Time::min());
}

TEST(EventLoop, OnePollServesEveryReadyDescriptorHoweverManyThereAre) {
  EventLoop loop;
  std::vector<Fd> ready;
  size_t runs = 0;
  while (ready.size() < 300) {
    loop.watch(ready.emplace_back(eventfd(1, 0)).get(), EPOLLIN, [&](uint32_t) { ++runs; });
  }
  loop.poll(Time::max());
  EXPECT_EQ(runs, ready.size());
}

TEST(EventLoop, AForgottenDescriptorsEventDoesNotReachItsNextUser) {
  EventLoop loop;
  Fd ready[] = {Fd(eventfd(1, 0)), Fd(eventfd(1, 0))};
  int runs = 0;
  for (const Fd& fd : ready) {
    loop.watch(fd.get(), EPOLLIN, [&](uint32_t) {
      for (const Fd& each : ready) {
        loop.forget(each.get());
        loop.watch(each.get(), EPOLLPRI, [](uint32_t) { FAIL(); });
      }
      ++runs;
    });
  }
  loop.poll(Time::max());
  EXPECT_EQ(runs, 1);
}

}  // namespace
}  // namespace toruscast
