// A run's own time, which is zero when the load starts.
#pragma once

#include <atomic>
#include <cmath>
#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "base/time.h"

namespace toruscast::lab {

using RunTime = std::chrono::microseconds;
constexpr RunTime kNever = RunTime::max();

inline RunTime from_seconds(double seconds) { return RunTime(std::llround(seconds * 1e6)); }
inline double to_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

struct Interval {
  RunTime from{};
  RunTime until = kNever;

  bool contains(RunTime time) const { return from <= time && time < until; }
  bool overlaps(const Interval& other) const { return from <= other.until && other.from < until; }
};

class RunClock {
 public:
  // Until this is called, now() is negative.
  void start_in(Duration delay) { start_at(std::chrono::steady_clock::now() + delay); }
  // Call it again to follow another machine's clock.
  void start_at(Time zero) {
    wall_zero_ = std::chrono::system_clock::now() + (zero - std::chrono::steady_clock::now());
    zero_ = zero;
  }

  RunTime now() const {
    return std::chrono::floor<RunTime>(std::chrono::steady_clock::now() - zero_.load());
  }
  Time steady(RunTime time) const { return zero_.load() + time; }
  uint64_t unix_ns(RunTime time) const {
    return (wall_zero_.load() + time).time_since_epoch() / 1ns;
  }
  RunTime from_unix_ns(uint64_t ns) const {
    return std::chrono::floor<RunTime>(WallTime(std::chrono::nanoseconds(ns)) - wall_zero_.load());
  }

  // False if it was told to stop first.
  bool sleep_until(RunTime time, std::stop_token stop) const {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_until(lock, stop, steady(time), [] { return false; });
    return !stop.stop_requested();
  }

 private:
  std::atomic<Time> zero_ = std::chrono::steady_clock::now() + 1000h;
  std::atomic<WallTime> wall_zero_;
};

}  // namespace toruscast::lab
