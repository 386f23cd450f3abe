#pragma once

#include <functional>
#include <utility>

#include "base/time.h"

namespace toruscast::client {

// While one lives, this thread runs the chore whenever it waits for the daemon, and every few
// milliseconds during the wait. It is for work that a slow or paused daemon must not hold up. The
// chore may end the wait by throwing.
class WhileWaiting {
 public:
  explicit WhileWaiting(std::function<void()> chore)
      : chore_(std::move(chore)), before_(std::exchange(current(), this)) {}
  WhileWaiting(const WhileWaiting&) = delete;
  WhileWaiting& operator=(const WhileWaiting&) = delete;
  ~WhileWaiting() { current() = before_; }

  // Runs the chore, unless it is running already. Returns how soon to call this again.
  static Duration run_chore() {
    WhileWaiting* const active = std::exchange(current(), nullptr);
    if (!active) return 1h;
    try {
      active->chore_();
    } catch (...) {
      current() = active;
      throw;
    }
    current() = active;
    return 20ms;
  }

 private:
  static WhileWaiting*& current() {
    thread_local WhileWaiting* innermost = nullptr;
    return innermost;
  }

  std::function<void()> chore_;
  WhileWaiting* before_;
};

}  // namespace toruscast::client
