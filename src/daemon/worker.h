#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/fd.h"
#include "log/log.h"
#include "net/event_loop.h"

namespace toruscast {

// Runs commits, chores or signing on a thread of its own, one at a time, so that a node relays
// meanwhile. Everything here is called from the loop's thread.
class Worker {
 public:
  explicit Worker(EventLoop& loop);
  ~Worker();

  void start(std::unique_ptr<Commit> commit);
  // From start() until collect().
  bool busy() const { return commit_ != nullptr; }
  // The commit has run, and has woken the loop. collect() will not wait.
  bool done() const { return done_; }
  // Sleeps until done(), and says so, or until `deadline`, or until `other` has finished its job.
  bool wait(Time deadline, const Worker* other = nullptr);
  // Waits for the commit, and gives it back if it ran without error.
  Result<std::unique_ptr<Commit>> collect();

 private:
  void work();

  EventLoop& loop_;
  Fd finished_;  // an eventfd
  std::unique_ptr<Commit> commit_;
  bool done_ = false;

  std::mutex mutex_;
  std::condition_variable wake_;
  Commit* waiting_ = nullptr;
  Result<> outcome_;
  bool closing_ = false;

  std::thread thread_;
};

}  // namespace toruscast
