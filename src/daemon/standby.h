#pragma once

#include <functional>
#include <mutex>
#include <thread>

#include "base/fd.h"
#include "base/time.h"

namespace toruscast {

// Lets the event loop's thread make a call that may block. If it does, a second thread takes the
// loop over, and the first stands by once its call returns. This is the leader/followers pattern.
// Only one thread runs the loop at any time.
class Standby {
 public:
  Standby();

  // Runs `loop` until it returns true. It must return false as soon as attempt() does, and is then
  // already running from its start on the other thread.
  void run(std::function<bool()> loop);

  // From within the loop. `call` must share nothing with the loop that is not synchronized. False
  // if this thread has lost the loop. That is so at once if the call is known to block, and
  // otherwise if it takes several milliseconds.
  bool attempt(const std::function<void()>& call, bool will_block = false);

 private:
  void lead_and_follow(bool leads);
  bool wait_to_take_over();
  void set_alarm(Duration after);

  std::function<bool()> loop_;
  std::thread second_;  // from the first attempt on
  Fd alarm_;            // a timerfd, on which the follower sleeps

  std::mutex mutex_;
  Time alarm_at_;
  Time last_attempt_;
  Time attempt_before_the_last_;
  uint64_t attempts_ = 0;
  uint64_t under_way_ = 0;  // the number of the attempt that the loop is waiting for, or 0
  bool finished_ = false;
};

}  // namespace toruscast
