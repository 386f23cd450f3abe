#include "daemon/standby.h"

#include <sys/timerfd.h>

#include <utility>

#include "base/result.h"

namespace toruscast {
namespace {

// A call may take this long, and one that hangs holds the loop up for at most twice as long. The
// alarm is put off only that often, and while calls keep coming it never wakes the follower.
constexpr Duration kPatience = 3ms;
// In place of the number of an attempt whose thread will not come back to the loop.
constexpr uint64_t kGivenUp = UINT64_MAX;

}  // namespace

Standby::Standby() : alarm_(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)) { INVARIANT(alarm_); }

void Standby::run(std::function<bool()> loop) {
  loop_ = std::move(loop);
  lead_and_follow(/*leads=*/true);
  if (second_.joinable()) second_.join();
}

bool Standby::attempt(const std::function<void()>& call, bool will_block) {
  const Time now = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  if (attempts_ == 0) second_ = std::thread([this] { lead_and_follow(/*leads=*/false); });
  const uint64_t number = under_way_ = ++attempts_;
  // A long turn may end one commit and begin the next, so two calls in a row are still rare.
  const bool is_rare =
      now - std::exchange(attempt_before_the_last_, last_attempt_) > 2 * kPatience ||
      now - last_attempt_ > kPatience;
  last_attempt_ = now;
  if (will_block) {
    under_way_ = kGivenUp;
    set_alarm(1ns);
  } else if (alarm_at_ < now + kPatience) {
    set_alarm(2 * kPatience);
  }
  lock.unlock();

  call();

  lock.lock();
  if (under_way_ != number) return false;
  under_way_ = 0;
  if (is_rare) set_alarm(0s);  // or it would probably ring before the next call puts it off
  return true;
}

// Zero turns it off.
void Standby::set_alarm(Duration after) {
  alarm_at_ = std::chrono::steady_clock::now() + after;
  const itimerspec once{.it_value = {0, after / 1ns}};
  INVARIANT(::timerfd_settime(alarm_.get(), 0, &once, nullptr) == 0);
}

void Standby::lead_and_follow(bool leads) {
  while (std::exchange(leads, false) || wait_to_take_over()) {
    if (!loop_()) continue;
    const std::lock_guard lock(mutex_);
    finished_ = true;
    return set_alarm(1ns);
  }
}

// False once the loop has finished.
bool Standby::wait_to_take_over() {
  while (true) {
    uint64_t rings = 0;
    if (::read(alarm_.get(), &rings, sizeof rings) < 0) continue;  // a signal
    const std::lock_guard lock(mutex_);
    if (finished_) return false;
    if (std::chrono::steady_clock::now() >= alarm_at_ && std::exchange(under_way_, 0) != 0)
      return true;
  }
}

}  // namespace toruscast
