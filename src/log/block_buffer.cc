#include "log/block_buffer.h"

#include <sys/mman.h>

#include "log/disk.h"

namespace toruscast {

BlockBuffer BlockBuffer::huge() {
  BlockBuffer buffer;
  buffer.is_huge_ = true;
  buffer.take(1)[0] = 0;
  return buffer;
}

std::span<uint8_t> BlockBuffer::take(size_t size) {
  const size_t unit = is_huge_ ? kHugePageBytes : kBlockBytes;
  const size_t needed = (std::max(size, size_t{1}) + unit - 1) / unit * unit;
  // What a burst needed is given back after it.
  if (capacity_ < needed || capacity_ > std::max(needed, kHugePageBytes)) {
    bytes_.reset();
    bytes_.reset(static_cast<uint8_t*>(std::aligned_alloc(unit, needed)));
    INVARIANT(bytes_ != nullptr);
    capacity_ = needed;
    if (unit == kHugePageBytes) ::madvise(bytes_.get(), needed, MADV_HUGEPAGE);  // only a hint
  }
  return {bytes_.get(), size};
}

}  // namespace toruscast
