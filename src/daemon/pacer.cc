#include "daemon/pacer.h"

#include <algorithm>
#include <ctime>
#include <utility>

namespace toruscast {
namespace {

constexpr int kSharesOfACore = 4;
constexpr Duration kLongestInterval = 2ms;
constexpr int kSavedTurns = 32;
// Turns differ in cost. The interval follows their mean, or the longest would make the tail.
constexpr int kSmoothing = 8;

}  // namespace

void Pacer::spend(Time now, Duration cpu_time) {
  const Duration earned = (cpu_time - std::exchange(cpu_time_, cpu_time)) * kSharesOfACore;
  interval_ = fixed_interval_.value_or(
      std::min(kLongestInterval, interval_ + (earned - interval_) / kSmoothing));
  spent_until_ = std::max(spent_until_, now) + interval_;
}

Time Pacer::next() const {
  return spent_until_ - kSavedTurns * fixed_interval_.value_or(kLongestInterval);
}

Duration process_cpu_time() {
  timespec used{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return 1s * used.tv_sec + 1ns * used.tv_nsec;
}

}  // namespace toruscast
