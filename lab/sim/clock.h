// Simulated time, and all that is due in it.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "base/time.h"

namespace toruscast::lab {

class Clock {
 public:
  explicit Clock(bool tracing) : tracing_(tracing) {}

  Time now() const { return now_; }
  WallTime wall() const { return WallTime(std::chrono::seconds(1'700'000'000)) + (now_ - kStart); }
  double seconds() const { return std::chrono::duration<double>(now_ - kStart).count(); }

  // Actions that are due at the same time run in the order in which they were given.
  void at(Time when, std::function<void()> action) {
    events_.push_back({std::max(when, now_), ++given_, std::move(action)});
    std::push_heap(events_.begin(), events_.end());
  }
  void after(Duration delay, std::function<void()> action) { at(now_ + delay, std::move(action)); }

  // Runs the next action. If none is due by `limit`, moves there and returns false.
  bool advance(Time limit) {
    if (events_.empty() || events_.front().when > limit) {
      now_ = limit;
      return false;
    }
    std::pop_heap(events_.begin(), events_.end());
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.when;
    event.action();
    return true;
  }

  void stop_tracing() { tracing_ = false; }
  bool tracing() const { return tracing_; }
  template <class... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (!tracing_) return;
    fmt::print("{:10.6f} {}\n", seconds(), fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  static constexpr Time kStart = Time(1h);

  struct Event {
    Time when;
    uint64_t order;
    std::function<void()> action;
    bool operator<(const Event& other) const {
      return std::tie(when, order) > std::tie(other.when, other.order);
    }
  };

  bool tracing_;
  Time now_ = kStart;
  uint64_t given_ = 0;
  std::vector<Event> events_;
};

}  // namespace toruscast::lab
