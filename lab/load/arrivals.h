#pragma once

#include <algorithm>
#include <vector>

#include "lab/scenario/clock.h"

namespace toruscast::lab {

// When one node first had each message on disk. Four bytes each: there are nodes x messages.
class Arrivals {
 public:
  explicit Arrivals(size_t messages) : micros_(messages, kNone) {}

  void note(size_t message, RunTime at) {
    if (micros_[message] != kNone) return;
    micros_[message] = std::clamp<int64_t>(at.count(), 0, kNone - 1);
  }
  RunTime at(size_t message) const {
    return micros_[message] == kNone ? kNever : RunTime(micros_[message]);
  }

 private:
  static constexpr uint32_t kNone = UINT32_MAX;
  std::vector<uint32_t> micros_;
};

}  // namespace toruscast::lab
