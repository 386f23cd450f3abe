#pragma once

#include "base/parallel.h"

namespace toruscast::lab {

// The lab's jobs mostly wait for a disk or a node, so even a small machine gains from a few
// threads.
inline Result<> in_parallel(size_t count, const std::function<Result<>(size_t)>& work) {
  return toruscast::in_parallel(count, std::max(8u, std::thread::hardware_concurrency()), work);
}

}  // namespace toruscast::lab
