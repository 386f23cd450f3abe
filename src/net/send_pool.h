#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "base/rate_limit.h"

namespace toruscast {

// Threads that encrypt and send large batches, for a controller that sends more than its main
// thread can. They start when they are first needed, which on most nodes is never.
class SendPool {
 public:
  static constexpr size_t kThreads = 3;
  // A smaller batch takes less time to write than to hand over.
  static constexpr size_t kLeastBatchBytes = 64 * KiB;

  // The main thread keeps batches up to this rate, and a burst of this size. A relay sends under
  // 100 MB a second at the design's peak, and 320 in a storm of the largest messages.
  explicit SendPool(size_t bytes_per_s = 400'000'000, size_t burst_bytes = 16 * MiB);
  ~SendPool();

  // Counts a batch, and says whether to submit it, or else to write it on the caller's thread.
  bool wants(size_t batch_bytes, Time now);
  std::future<void> submit(std::packaged_task<void()> task);

  size_t threads() const { return threads_.size(); }

 private:
  void start_threads();
  void work();

  RateLimit main_thread_kib_;
  Time overloaded_until_;
  std::vector<std::thread> threads_;

  std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<std::packaged_task<void()>> tasks_;  // at most one for each channel
  bool closing_ = false;
};

}  // namespace toruscast
