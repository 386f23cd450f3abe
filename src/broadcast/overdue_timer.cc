#include "broadcast/overdue_timer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace toruscast {

// The timeout halves in kLongestTimeout, which just undoes one doubling in that time. Below the
// usual timeout it also takes entries to lower it, or a quiet source would forget its waits.
void OverdueTimer::watch(Index index, Duration usual, Duration shortest, Time now) {
  if (watched_ || has_fired_) return;
  usual = std::min(usual, kLongestTimeout);
  shortest = std::min(shortest, usual);
  if (timeout_ == 0s) timeout_ = usual;
  if (timeout_ > shortest) {
    const double halvings = std::chrono::duration<double>(now - since_) / kLongestTimeout;
    timeout_ = std::max(duration_cast<Duration>(timeout_ * std::exp2(-halvings)),
                        std::min(usual, timeout_ * 7 / 8));
  }
  timeout_ = std::max(shortest, timeout_);
  since_ = now;
  deadline_ = now + timeout_;
  watched_ = index;
}

void OverdueTimer::advance(Index next, bool was_needed, Time now) {
  if (std::exchange(has_fired_, false) && was_needed) timeout_ /= 2;
  if (!watched_ || *watched_ >= next) return;
  watched_.reset();
  // If it is past its deadline and has not fired, this node itself was held up.
  timeout_ = std::clamp(2 * std::min(now - since_, timeout_), timeout_, kLongestTimeout);
}

std::optional<Index> OverdueTimer::fire(Time now, Duration early) {
  if (now + early < deadline()) return std::nullopt;
  has_fired_ = true;
  timeout_ = std::min(2 * timeout_, kLongestTimeout);
  since_ = now;
  return std::exchange(watched_, std::nullopt);
}

}  // namespace toruscast
