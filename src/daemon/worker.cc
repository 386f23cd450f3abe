#include "daemon/worker.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

namespace toruscast {

Worker::Worker(EventLoop& loop) : loop_(loop), finished_(::eventfd(0, EFD_CLOEXEC)) {
  INVARIANT(finished_.get() >= 0);
  loop_.watch(finished_.get(), EPOLLIN, [this](uint32_t) { await_end(); });
  thread_ = std::thread([this] { work(); });
}

Worker::~Worker() {
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  wake_.notify_one();
  thread_.join();
  loop_.forget(finished_.get());
}

void Worker::start(Job job) {
  INVARIANT(!busy());
  job_ = std::move(job);
  state_ = State::kRunning;
  {
    const std::lock_guard lock(mutex_);
    started_ = true;
  }
  wake_.notify_one();
}

bool Worker::ends_within(std::chrono::milliseconds patience) const {
  pollfd finished{.fd = finished_.get(), .events = POLLIN};
  return done() || ::poll(&finished, 1, static_cast<int>(patience.count())) > 0;
}

Result<> Worker::collect() {
  if (!done()) await_end();
  state_ = State::kIdle;
  const std::lock_guard lock(mutex_);
  return std::move(outcome_);
}

void Worker::await_end() {
  INVARIANT(state_ == State::kRunning);
  eventfd_t count = 0;
  while (::eventfd_read(finished_.get(), &count) != 0) INVARIANT(errno == EINTR);
  state_ = State::kDone;
}

void Worker::work() {
  while (true) {
    std::unique_lock lock(mutex_);
    wake_.wait(lock, [this] { return started_ || closing_; });
    if (closing_) return;
    started_ = false;
    lock.unlock();
    run();
    ::eventfd_write(finished_.get(), 1);
  }
}

void Worker::run() {
  Result<> outcome = job_();
  const std::lock_guard lock(mutex_);
  outcome_ = std::move(outcome);
}

}  // namespace toruscast
