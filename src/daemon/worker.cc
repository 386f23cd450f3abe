#include "daemon/worker.h"

#include <poll.h>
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

void Worker::start(std::unique_ptr<Commit> commit) {
  INVARIANT(!busy());
  commit_ = std::move(commit);
  {
    const std::lock_guard lock(mutex_);
    waiting_ = commit_.get();
  }
  wake_.notify_one();
}

bool Worker::wait(Time deadline, const Worker* other) {
  const Duration time = deadline - std::chrono::steady_clock::now();
  if (time <= 0s) return false;
  const timespec timeout{time / 1s, time % 1s / 1ns};
  pollfd finished[] = {{finished_.get(), POLLIN}, {other ? other->finished_.get() : -1, POLLIN}};
  return done_ = ::ppoll(finished, std::size(finished), &timeout, nullptr) > 0 &&
                 finished[0].revents != 0;
}

Result<std::unique_ptr<Commit>> Worker::collect() {
  INVARIANT(busy());
  eventfd_t count = 0;
  while (::eventfd_read(finished_.get(), &count) != 0) INVARIANT(errno == EINTR);
  done_ = false;
  std::unique_ptr<Commit> commit = std::move(commit_);
  const std::lock_guard lock(mutex_);
  TRY(outcome_);
  return commit;
}

void Worker::work() {
  while (true) {
    std::unique_lock lock(mutex_);
    wake_.wait(lock, [this] { return waiting_ != nullptr || closing_; });
    if (closing_) return;
    // The lock is wanted again only after the signal, so holding it keeps nobody waiting.
    outcome_ = std::exchange(waiting_, nullptr)->run();
    lock.unlock();
    ::eventfd_write(finished_.get(), 1);
  }
}

}  // namespace toruscast
