#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/fd.h"
#include "base/result.h"
#include "net/event_loop.h"

namespace toruscast {

// Runs jobs on a thread of its own, one at a time, so that a node relays meanwhile. Everything here
// is called from the loop's thread. What a job uses must last until it is collected, or else
// outlast the worker.
class Worker {
 public:
  using Job = std::function<Result<>()>;

  explicit Worker(EventLoop& loop);
  ~Worker();

  void start(Job job);

  // From start() until collect().
  bool busy() const { return state_ != State::kIdle; }
  // The job has run, and the loop knows. collect() will not wait.
  bool done() const { return state_ == State::kDone; }
  // Whether its end wakes the loop from a rest.
  void set_urgent(bool urgent) { loop_.set_urgent(finished_.get(), urgent); }
  // Whether the job that has been started ends within this time.
  bool ends_within(std::chrono::milliseconds patience) const;
  // Waits for the job, and gives its outcome.
  Result<> collect();

 private:
  enum class State { kIdle, kRunning, kDone };

  void work();
  void run();
  void await_end();

  EventLoop& loop_;
  Fd finished_;  // an eventfd
  State state_ = State::kIdle;
  Job job_;

  std::mutex mutex_;
  std::condition_variable wake_;
  bool started_ = false;  // and not yet taken up by the thread
  Result<> outcome_;
  bool closing_ = false;

  std::thread thread_;
};

}  // namespace toruscast
