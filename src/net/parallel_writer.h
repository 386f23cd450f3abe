#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "base/rate_limit.h"
#include "net/channel.h"

namespace toruscast {

// Encrypts and sends large batches on several links at once, for a controller that sends more than
// one thread can. It is a fork and a join: each channel is written by one thread, and no other
// thread touches a channel once write() has returned.
class ParallelWriter {
 public:
  static constexpr size_t kHelperThreads = 2;
  // A smaller batch takes less time to write than a thread takes to wake.
  static constexpr size_t kLargeBatchBytes = 64 * KiB;

  ParallelWriter();
  ~ParallelWriter();

  // Notes the channel for the next write(), if it has a large batch and its socket has room.
  void offer(Channel& channel);
  // Writes the channels that were noted, if that is worth the threads. Either way each channel's
  // flush() must follow, and does what is left.
  void write(Time now);

  size_t threads() const { return helpers_.size(); }

 private:
  bool is_overloaded(size_t bytes, Time now);
  void start_helpers();
  void help();
  void write_unclaimed(std::unique_lock<std::mutex>& lock);

  std::vector<Channel*> offered_;
  size_t offered_bytes_ = 0;
  RateLimit one_thread_;  // Helpers work only once the batches have exceeded this,
  Time busy_until_;  // and then until this time.

  std::mutex mutex_;
  std::condition_variable work_ready_, work_done_;
  std::vector<Channel*> unclaimed_;
  size_t unfinished_ = 0;
  bool closing_ = false;

  std::vector<std::thread> helpers_;
};

}  // namespace toruscast
