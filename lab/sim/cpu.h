// What a simulated node's work costs, and the cores on which it waits to be done.
#pragma once

#include "lab/sim/clock.h"

namespace toruscast::lab {

// A number of frames and their total size.
struct FrameCount {
  uint64_t frames = 0;
  uint64_t bytes = 0;

  FrameCount operator-(const FrameCount& earlier) const {
    return {frames - earlier.frames, bytes - earlier.bytes};
  }
};

// Frames and bytes are paid for at both ends: when they are sent, and when they are read.
struct CpuCosts {
  Duration step{};
  Duration frame{};
  Duration kib{};  // for each 1,024 bytes

  bool operator==(const CpuCosts&) const = default;
  Duration of(FrameCount traffic) const {
    return frame * static_cast<int64_t>(traffic.frames) +
           kib * static_cast<int64_t>(traffic.bytes) / 1024;
  }
};

// Roughly what a daemon pays on one core of a current server. See docs/development/testing.md.
constexpr CpuCosts kDaemonCosts{.step = 30us, .frame = 1us, .kib = 1500ns};

// The cores of one computer, which one or more nodes share. Work is done in the order in which it
// was asked for, and is never preempted.
class Cpu {
 public:
  // A fraction of a core is one core that is that much slower.
  explicit Cpu(double cores) {
    const size_t whole = std::max<size_t>(1, static_cast<size_t>(cores));
    free_at_.resize(whole);
    slowdown_ = whole / cores;
  }

  // Returns when the work will have been done.
  Time run(Time now, Duration work) {
    Time& core = *std::ranges::min_element(free_at_);
    return core = std::max(core, now) + std::chrono::duration_cast<Duration>(work * slowdown_);
  }

 private:
  std::vector<Time> free_at_;  // by core
  double slowdown_;
};

}  // namespace toruscast::lab
