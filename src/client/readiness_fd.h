// The descriptor that a program polls for a subscriber.
#pragma once

#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <system_error>

#include "base/fd.h"
#include "toruscast/client.h"

namespace toruscast::client {

// It follows the connection, except while the subscriber waits for a large value. The daemon says
// nothing on the connection when that has come, so a timer then stands in for it.
class ReadinessFd {
 public:
  explicit ReadinessFd(int connection) : connection_(connection) {
    if (!epoll_ || !timer_)
      throw Error("cannot make a descriptor to poll: " + std::generic_category().message(errno));
    watch(EPOLL_CTL_ADD, timer_.get(), EPOLLIN);
    watch(EPOLL_CTL_ADD, connection_, EPOLLIN);
  }

  int get() const { return epoll_.get(); }

  // Call it whenever next() has timed out.
  void rearm(bool waits_for_value) {
    if (!std::exchange(waits_for_value_, waits_for_value) && !waits_for_value) return;
    const itimerspec timeout{.it_value = {.tv_nsec = waits_for_value ? kAskAgainAfterNs : 0}};
    ::timerfd_settime(timer_.get(), 0, &timeout, nullptr);
    // Later messages are of no use until then.
    watch(EPOLL_CTL_MOD, connection_, waits_for_value ? 0 : uint32_t{EPOLLIN});
  }

 private:
  static constexpr long kAskAgainAfterNs = 100'000'000;

  void watch(int operation, int fd, uint32_t events) {
    epoll_event event{.events = events};
    ::epoll_ctl(epoll_.get(), operation, fd, &event);
  }

  Fd epoll_{::epoll_create1(EPOLL_CLOEXEC)};
  Fd timer_{::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)};
  int connection_;
  bool waits_for_value_ = false;
};

}  // namespace toruscast::client
