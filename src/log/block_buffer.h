#pragma once

#include <cstdlib>
#include <memory>

#include "base/bytes.h"

namespace toruscast {

// Memory that a file can be written from. A busy log's is a huge page, which the disk takes as one
// piece instead of one for each 4 KiB. A quiet log's stays small.
class BlockBuffer {
 public:
  static constexpr size_t kHugePageBytes = 2 * MiB;
  static constexpr uint64_t kBusy = 4 * MiB;  // having taken this much

  explicit BlockBuffer(uint64_t taken_bytes = 0) : taken_bytes_(taken_bytes) {}

  // Not cleared, and valid until the next call.
  std::span<uint8_t> take(size_t size);

 private:
  std::unique_ptr<uint8_t, decltype(&std::free)> bytes_{nullptr, std::free};
  size_t capacity_ = 0;
  uint64_t taken_bytes_;
};

}  // namespace toruscast
