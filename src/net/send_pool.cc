#include "net/send_pool.h"

namespace toruscast {

// Once the rate has been exceeded, all large batches go to the threads for this long.
constexpr Duration kOverloadLasts = 100ms;

SendPool::SendPool(size_t bytes_per_s, size_t burst_bytes)
    : main_thread_kib_(Duration(1s) * KiB / bytes_per_s, burst_bytes / KiB) {}

SendPool::~SendPool() {
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  wake_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

bool SendPool::wants(size_t batch_bytes, Time now) {
  if (batch_bytes < kLeastBatchBytes) return false;
  if (main_thread_kib_.available_at() <= now) {
    main_thread_kib_.spend(batch_bytes / KiB, now);
  } else {
    overloaded_until_ = now + kOverloadLasts;
    start_threads();
  }
  return now < overloaded_until_ && !threads_.empty();
}

void SendPool::start_threads() {
  try {
    while (threads_.size() < kThreads) threads_.emplace_back([this] { work(); });
  } catch (const std::system_error&) {
    // No thread is to be had, so the main thread goes on writing.
  }
}

std::future<void> SendPool::submit(std::packaged_task<void()> task) {
  std::future<void> done = task.get_future();
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  wake_.notify_one();
  return done;
}

void SendPool::work() {
  while (true) {
    std::unique_lock lock(mutex_);
    wake_.wait(lock, [this] { return closing_ || !tasks_.empty(); });
    if (tasks_.empty()) return;
    std::packaged_task<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace toruscast
