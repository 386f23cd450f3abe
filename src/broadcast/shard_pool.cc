#include "broadcast/shard_pool.h"

#include <algorithm>
#include <cstring>

namespace toruscast {
namespace {

// Each shard follows the address of its block, which is null on the heap.
constexpr size_t kHeaderBytes = sizeof(void*);

}  // namespace

ShardPool::Block* ShardPool::block_with_room(size_t bytes) {
  if (bytes > kBlockBytes) return nullptr;
  if (filling_->shards > 0 && filling_->used_bytes + bytes <= kBlockBytes) return filling_;
  const auto empty = std::ranges::find(blocks_, 0U, &Block::shards);
  if (empty == blocks_.end()) return nullptr;
  if (!empty->bytes) empty->bytes = std::make_unique_for_overwrite<uint8_t[]>(kBlockBytes);
  empty->used_bytes = 0;
  return filling_ = &*empty;
}

ShardPool::Handle ShardPool::keep(ByteSpan shard) {
  if (shard.empty()) return nullptr;
  const size_t bytes = kHeaderBytes + shard.size();
  Block* block = block_with_room(bytes);
  uint8_t* header = block != nullptr ? &block->bytes[block->used_bytes] : new uint8_t[bytes];
  if (block != nullptr) {
    block->used_bytes += bytes;
    ++block->shards;
  }
  std::memcpy(header, &block, kHeaderBytes);
  copy_bytes(shard, header + kHeaderBytes);
  return Handle(header + kHeaderBytes);
}

void ShardPool::Release::operator()(const uint8_t* shard) const {
  const uint8_t* header = shard - kHeaderBytes;
  Block* block = nullptr;
  std::memcpy(&block, header, kHeaderBytes);
  if (block != nullptr) {
    --block->shards;
  } else {
    delete[] header;
  }
}

}  // namespace toruscast
