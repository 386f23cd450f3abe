#pragma once

#include <functional>
#include <memory>

#include "base/time.h"
#include "base/working_set.h"

namespace toruscast {

// Level-triggered epoll, on one thread.
class EventLoop {
 public:
  using Handler = std::function<void(uint32_t epoll_events)>;

  EventLoop();
  ~EventLoop();

  void watch(int fd, uint32_t epoll_events, Handler handler);
  void change(int fd, uint32_t epoll_events);
  // Before the descriptor is closed. A handler may forget any descriptor, its own too.
  void forget(int fd);

  // Sleeps until a descriptor is ready or until `deadline`, and runs the handlers once.
  void poll(Time deadline);

  // The same, but only for input on the descriptors that are marked urgent. The others wake nobody.
  // Returns how many were ready, which is none if the time ran out first.
  size_t poll_urgent(Duration time);
  void set_urgent(int fd, bool urgent);

  // Waits for the time alone.
  void sleep(Duration time);

  // This is prefetched after each of those waits that was long enough to let the caches go cold.
  // An urgent event uses too little of it for that to pay.
  WorkingSet& working_set();
  // The second adds what the loop has for one descriptor that it watches.
  void add_to(WorkingSet& set) const;
  void add_to(WorkingSet& set, int fd) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace toruscast
