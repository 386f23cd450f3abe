#include "daemon/standby.h"

#include <utility>

#include "base/time.h"

namespace toruscast {
namespace {

// The follower looks this often, so a call that hangs holds the loop up for at most twice as long.
constexpr Duration kLookEvery = 5ms;

}  // namespace

void Standby::run(std::function<bool()> loop) {
  loop_ = std::move(loop);
  lead_and_follow(/*leads=*/true);
  if (second_.joinable()) second_.join();
}

bool Standby::attempt(const std::function<void()>& call) {
  std::unique_lock lock(mutex_);
  if (attempts_ == 0) second_ = std::thread([this] { lead_and_follow(/*leads=*/false); });
  const uint64_t number = under_way_ = ++attempts_;
  const bool was_dozing = std::exchange(dozing_, false);
  lock.unlock();
  if (was_dozing) wake_.notify_one();

  call();

  lock.lock();
  if (under_way_ != number) return false;
  under_way_ = 0;
  return true;
}

void Standby::lead_and_follow(bool leads) {
  while (std::exchange(leads, false) || wait_to_take_over()) {
    if (!loop_()) continue;
    const std::lock_guard lock(mutex_);
    finished_ = true;
    wake_.notify_one();
  }
}

// False once the loop has finished.
bool Standby::wait_to_take_over() {
  std::unique_lock lock(mutex_);
  while (true) {
    const uint64_t seen = attempts_;
    if (wake_.wait_for(lock, kLookEvery, [this] { return finished_; })) return false;
    if (attempts_ != seen) continue;
    if (std::exchange(under_way_, 0) != 0) return true;
    dozing_ = true;
    wake_.wait(lock, [this] { return !dozing_ || finished_; });
  }
}

}  // namespace toruscast
