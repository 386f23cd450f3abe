#pragma once

#include <cstdlib>
#include <memory>

#include "base/bytes.h"

namespace toruscast {

// Memory that a file can be written from. By default it is as small as it can be.
class BlockBuffer {
 public:
  static constexpr size_t kHugePageBytes = 2 * MiB;

  // In huge pages, which the disk takes as one piece instead of one for each 4 KiB. It touches the
  // first of them, which can take milliseconds.
  static BlockBuffer huge();

  // Not cleared, and valid until the next call.
  std::span<uint8_t> take(size_t size);

 private:
  std::unique_ptr<uint8_t, decltype(&std::free)> bytes_{nullptr, std::free};
  size_t capacity_ = 0;
  bool is_huge_ = false;
};

}  // namespace toruscast
