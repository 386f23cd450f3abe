#include "daemon/worker.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

namespace toruscast {

Worker::Worker(EventLoop& loop) : loop_(loop), finished_(::eventfd(0, EFD_CLOEXEC)) {
  INVARIANT(finished_.get() >= 0);
  loop_.watch(finished_.get(), EPOLLIN, [this](uint32_t) { done_ = true; });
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

void Worker::hold(std::unique_ptr<Commit> commit) {
  INVARIANT(!busy());
  commit_ = std::move(commit);
}

void Worker::run_held() { run(*commit_); }

void Worker::start(std::unique_ptr<Commit> commit) {
  hold(std::move(commit));
  {
    const std::lock_guard lock(mutex_);
    waiting_ = commit_.get();
  }
  wake_.notify_one();
}

Result<std::unique_ptr<Commit>> Worker::collect() {
  INVARIANT(busy());
  eventfd_t count = 0;
  while (::eventfd_read(finished_.get(), &count) != 0) INVARIANT(errno == EINTR);
  done_ = false;
  std::unique_ptr<Commit> commit = std::move(commit_);
  const std::lock_guard lock(mutex_);
  typical_time_ += (took_ - typical_time_) / 16;
  TRY(outcome_);
  return commit;
}

void Worker::work() {
  while (true) {
    std::unique_lock lock(mutex_);
    wake_.wait(lock, [this] { return waiting_ != nullptr || closing_; });
    if (closing_) return;
    Commit& commit = *std::exchange(waiting_, nullptr);
    lock.unlock();
    run(commit);
  }
}

void Worker::run(Commit& commit) {
  const Time start = std::chrono::steady_clock::now();
  Result<> outcome = commit.run();
  {
    const std::lock_guard lock(mutex_);
    outcome_ = std::move(outcome);
    took_ = std::chrono::steady_clock::now() - start;
  }
  ::eventfd_write(finished_.get(), 1);
}

}  // namespace toruscast
