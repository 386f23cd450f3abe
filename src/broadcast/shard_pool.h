// Memory for the shards of undecided copies.
#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"

namespace toruscast {

// Most shards are dropped within a few turns. So they are packed into a few blocks, and the first
// block that is empty is filled next, which keeps the same memory in the caches. A shard that stays
// pins its block. When all are pinned, shards go to the heap, so the pool never grows.
class ShardPool {
 public:
  static constexpr size_t kBlockBytes = 32 * KiB;
  static constexpr size_t kBlocks = 8;
  static constexpr size_t kMostBytes = kBlocks * kBlockBytes;

  struct Release {
    void operator()(const uint8_t* shard) const;
  };
  // It must not outlive the pool.
  using Handle = std::unique_ptr<const uint8_t, Release>;

  ShardPool() = default;
  ShardPool(const ShardPool&) = delete;

  // A copy of these bytes, or null if there are none.
  Handle keep(ByteSpan shard);

 private:
  struct Block {
    std::unique_ptr<uint8_t[]> bytes;  // null until it is first needed
    uint32_t used_bytes = 0;
    uint32_t shards = 0;
  };

  Block* block_with_room(size_t bytes);

  std::array<Block, kBlocks> blocks_;
  Block* filling_ = blocks_.data();
};

}  // namespace toruscast
