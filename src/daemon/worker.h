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
  // Like start(), but the caller then runs it on its own thread, with run_held().
  void hold(std::unique_ptr<Commit> commit);
  void run_held();
  // From start() until collect().
  bool busy() const { return commit_ != nullptr; }
  // The commit has run, and has woken the loop. collect() will not wait.
  bool done() const { return done_; }
  // Whether its end wakes the loop from a rest.
  void set_urgent(bool urgent) { loop_.set_urgent(finished_.get(), urgent); }
  // Waits for the commit, and gives it back if it ran without error.
  Result<std::unique_ptr<Commit>> collect();
  // The recent mean of how long they have taken to run.
  Duration typical_time() const { return typical_time_; }

 private:
  void work();
  void run(Commit& commit);

  EventLoop& loop_;
  Fd finished_;  // an eventfd
  std::unique_ptr<Commit> commit_;
  bool done_ = false;
  Duration typical_time_{};

  std::mutex mutex_;
  std::condition_variable wake_;
  Commit* waiting_ = nullptr;
  Result<> outcome_;
  Duration took_{};
  bool closing_ = false;

  std::thread thread_;
};

}  // namespace toruscast
