#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/result.h"

namespace toruscast {

// Calls `work` with 0 to count - 1, from `width` threads. Begins no more calls after an error.
inline Result<> in_parallel(size_t count, size_t width,
                            const std::function<Result<>(size_t)>& work) {
  std::atomic<size_t> next = 0;
  std::mutex mutex;
  Result<> outcome;
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(width, count)) {
    threads.emplace_back([&] {
      for (size_t i = next++; i < count; i = next++) {
        if (Result<> done = work(i); !done) {
          next = count;
          std::lock_guard lock(mutex);
          if (outcome) outcome = done;
        }
      }
    });
  }
  threads.clear();
  return outcome;
}

}  // namespace toruscast
