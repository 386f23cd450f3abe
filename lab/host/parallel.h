#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/result.h"

namespace toruscast::lab {

// Calls `work` with 0 to count - 1, from several threads. Begins no more calls after an error.
inline Result<> in_parallel(size_t count, const std::function<Result<>(size_t)>& work) {
  // These jobs mostly wait for a disk or a node, so even a small machine gains from a few threads.
  const size_t width = std::min<size_t>(count, std::max(8u, std::thread::hardware_concurrency()));
  std::atomic<size_t> next = 0;
  std::mutex mutex;
  Result<> outcome;
  std::vector<std::jthread> threads;
  while (threads.size() < width) {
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

}  // namespace toruscast::lab
