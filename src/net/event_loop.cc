#include "net/event_loop.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>
#include <thread>
#include <vector>

#include "base/fd.h"
#include "base/result.h"

namespace toruscast {
namespace {

using std::chrono::steady_clock;

// In less time than this, other programs push little out of the caches.
constexpr Duration kLeastColdWait = 200us;

}  // namespace

struct EventLoop::Parts {
  struct Watch {
    std::unique_ptr<Handler> handler;
    // Tells this use of the descriptor from an earlier one whose event is still to be run.
    uint32_t generation = 0;
    uint32_t events = 0;
    bool urgent = false;
  };

  void control(int operation, int fd, uint32_t epoll_events) {
    watches[fd].events = epoll_events;
    epoll_event event{epoll_events, {.u64 = uint64_t{watches[fd].generation} << 32 | fd}};
    INVARIANT(epoll_ctl(epoll.get(), operation, fd, &event) == 0);
  }

  int wait(Duration time) {
    ready.resize(std::max(ready.size(), watches.size()));
    if (has_fine_timeouts) {
      const timespec timeout{time / 1s, time % 1s / 1ns};
      const long count =
          syscall(SYS_epoll_pwait2, epoll.get(), ready.data(), ready.size(), &timeout, nullptr, 0);
      if (count >= 0 || errno == EINTR) return count;
      has_fine_timeouts = false;  // a kernel before 5.11, or a container's filter
    }
    // Rounded up, because waking early would be a busy loop.
    return epoll_wait(epoll.get(), ready.data(), ready.size(), (time + 1ms - 1ns) / 1ms);
  }

  void warm_caches(Time waited_since) const {
    if (steady_clock::now() - waited_since >= kLeastColdWait) working_set.prefetch();
  }

  void run_handlers(int count) {
    for (int i = 0; i < count; ++i) {
      const epoll_event event = ready[i];
      const Watch& watch = watches[static_cast<uint32_t>(event.data.u64)];
      if (watch.generation == event.data.u64 >> 32) (*watch.handler)(event.events);
    }
    // A handler's destructor may forget more, so not clear().
    std::exchange(forgotten, {});
  }

  WorkingSet working_set;
  Fd epoll{epoll_create1(EPOLL_CLOEXEC)};
  bool has_fine_timeouts = true;
  std::vector<Watch> watches;  // by descriptor
  // Kept to the end of the turn, since one of them may be running.
  std::vector<std::unique_ptr<Handler>> forgotten;
  std::vector<pollfd> urgent;
  // One for each descriptor, so that a crowd of busy clients cannot make a link miss a turn.
  std::vector<epoll_event> ready{1};
};

EventLoop::EventLoop() : parts_(std::make_unique<Parts>()) { INVARIANT(parts_->epoll); }

EventLoop::~EventLoop() = default;

void EventLoop::watch(int fd, uint32_t epoll_events, Handler handler) {
  if (parts_->watches.size() <= static_cast<size_t>(fd)) parts_->watches.resize(fd + 1);
  parts_->watches[fd].handler = std::make_unique<Handler>(std::move(handler));
  parts_->control(EPOLL_CTL_ADD, fd, epoll_events);
}

void EventLoop::change(int fd, uint32_t epoll_events) {
  parts_->control(EPOLL_CTL_MOD, fd, epoll_events);
}

void EventLoop::forget(int fd) {
  if (static_cast<size_t>(fd) >= parts_->watches.size() || !parts_->watches[fd].handler) return;
  parts_->control(EPOLL_CTL_DEL, fd, 0);
  set_urgent(fd, false);
  ++parts_->watches[fd].generation;
  parts_->forgotten.push_back(std::move(parts_->watches[fd].handler));
}

void EventLoop::poll(Time deadline) {
  const Time now = steady_clock::now();
  const int count = parts_->wait(std::clamp(deadline, now, now + 24h) - now);
  if (deadline > now) parts_->warm_caches(now);
  parts_->run_handlers(count);
}

void EventLoop::sleep(Duration time) {
  std::this_thread::sleep_for(time);
  if (time >= kLeastColdWait) parts_->working_set.prefetch();
}

WorkingSet& EventLoop::working_set() { return parts_->working_set; }

void EventLoop::set_urgent(int fd, bool urgent) {
  if (std::exchange(parts_->watches[fd].urgent, urgent) == urgent) return;
  std::erase_if(parts_->urgent, [fd](const pollfd& each) { return each.fd == fd; });
  if (urgent) parts_->urgent.push_back({fd});
}

void EventLoop::add_to(WorkingSet& set) const {
  set.add_all(parts_, parts_->urgent);
  set.add(parts_->ready.front());
}

void EventLoop::add_to(WorkingSet& set, int fd) const {
  set.add_all(parts_->watches[fd], parts_->watches[fd].handler);
}

// The set changes all the time, which costs ppoll nothing and would cost epoll a system call.
size_t EventLoop::poll_urgent(Duration time) {
  static_assert(EPOLLIN == POLLIN && EPOLLOUT == POLLOUT && EPOLLHUP == POLLHUP &&
                EPOLLERR == POLLERR);
  std::vector<pollfd>& urgent = parts_->urgent;
  for (pollfd& each : urgent)
    each.events = static_cast<short>(parts_->watches[each.fd].events & EPOLLIN);
  const timespec timeout{time / 1s, time % 1s / 1ns};
  const Time began = steady_clock::now();
  if (::ppoll(urgent.data(), urgent.size(), &timeout, nullptr) <= 0) {
    parts_->warm_caches(began);
    return 0;
  }

  parts_->ready.resize(std::max(parts_->ready.size(), urgent.size()));
  size_t count = 0;
  for (const auto& [fd, wanted, happened] : urgent) {
    if (happened == 0) continue;
    parts_->ready[count++] = {static_cast<uint16_t>(happened),
                              {.u64 = uint64_t{parts_->watches[fd].generation} << 32 | fd}};
  }
  parts_->run_handlers(static_cast<int>(count));
  return count;
}

}  // namespace toruscast
