// The descriptor that a program polls for a subscriber.
#pragma once

#include <sys/epoll.h>

#include <system_error>

#include "base/fd.h"
#include "toruscast/client.h"

namespace toruscast::client {

// It follows the subscription's connection, or the one on which a large value is being opened.
// Later messages are of no use until that has come.
class ReadinessFd {
 public:
  ReadinessFd() {
    if (!epoll_)
      throw Error("cannot make a descriptor to poll: " + std::generic_category().message(errno));
  }

  int get() const { return epoll_.get(); }

  // Turn it away from a connection before that is closed.
  void follow(int connection) {
    if (followed_ == connection) return;
    ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, followed_, nullptr);
    followed_ = connection;
    epoll_event event{.events = EPOLLIN};
    ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, connection, &event);
  }

 private:
  Fd epoll_{::epoll_create1(EPOLL_CLOEXEC)};
  int followed_ = -1;
};

}  // namespace toruscast::client
